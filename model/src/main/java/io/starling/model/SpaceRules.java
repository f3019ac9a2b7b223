package io.starling.model;

import io.starling.api.v1.DeleteSpaceRequest;
import io.starling.api.v1.Space;
import java.util.regex.Pattern;

/** What makes a space valid, whichever interface it came through. Each check throws {@link BadInput}. */
public final class SpaceRules {
    /** It always exists, and a caller who names no space is in it. */
    public static final String DEFAULT = "default";

    /** In one cluster. */
    public static final int SPACES = 4096;

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

    private SpaceRules() {}

    public static void check(Space space) {
        QueryRules.checkKnown("the space", space);
        checkName(space.getName());
        QueryRules.checkWhole("maxIds", space.getMaxIds());
        QueryRules.checkWhole("writesPerSecond", space.getWritesPerSecond());
        QueryRules.checkWhole("standingQueries", space.getStandingQueries());
        QueryRules.checkCall(space.getSeen(), space.getRequestId());
        if (space.hasUse() || space.getMade() != 0) {
            throw new BadInput("use and made are only for replies; leave them out");
        }
    }

    public static boolean hasHadLimits(Space space) {
        return space.getLimitsChanged() != 0
                || space.hasMaxIds()
                || space.hasWritesPerSecond()
                || space.hasStandingQueries();
    }

    /** Only its name and its limits. */
    public static Space limitsOf(Space space) {
        return space.toBuilder()
                .clearUse()
                .clearMade()
                .clearMadeAgain()
                .clearSeen()
                .clearRequestId()
                .clearLimitsChanged()
                .clearLimitsRestored()
                .clearRestoredFrom()
                .build();
    }

    public static boolean isName(String name) {
        return NAME.matcher(name).matches();
    }

    public static void checkName(String name) {
        checkName("a space's name", name);
    }

    static void checkName(String what, String name) {
        if (!isName(name)) {
            throw BadInput.of(
                    "%s has up to 64 letters, digits, dots, dashes and underscores,"
                            + " with a letter or digit first, but is %s",
                    what, BadInput.quote(name));
        }
    }

    public static void check(DeleteSpaceRequest request) {
        String name = request.getName();
        QueryRules.checkCall(request.getSeen(), request.getRequestId());
        checkName(name);
        if (name.equals(DEFAULT)) {
            throw new BadInput("the space default cannot be deleted; remove its objects instead");
        }
    }

    public static String unknown(String name) {
        return absent(name, "; an admin makes one with `starling spaces put`");
    }

    public static String madeAgain(String name) {
        return absent(name, " as this caller knew it; it has been deleted and made again");
    }

    /** By the first words, clients tell this refusal from a stranger's 404. */
    private static String absent(String name, String why) {
        return "there is no space " + BadInput.quote(name) + why;
    }
}
