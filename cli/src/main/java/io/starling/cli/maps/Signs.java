package io.starling.cli.maps;

import com.google.common.base.Splitter;
import io.starling.cli.maps.Extract.Way;
import io.starling.cli.maps.StockRules.Verdict;
import io.starling.roads.Profile;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What tags allow a traveller: which ways in which direction, which barriers, and which turns. */
final class Signs {
    private static final Set<String> ALONG = Set.of("yes", "true", "1");
    private static final Set<String> AGAINST = Set.of("-1", "reverse");
    private static final Set<String> BOTH = Set.of("no", "false", "0", "alternating");
    private static final String REVERSIBLE = "reversible";

    /** Older keys for what {@code restriction:conditional} says. */
    private static final Set<String> TIMES = Set.of("hour_on", "day_on", "date_on");

    private static final List<String> CYCLEWAYS =
            List.of("cycleway", "cycleway:left", "cycleway:right", "cycleway:both");
    private static final Pattern SIDED_ACCESS = Pattern.compile(Access.KEY + ":(forward|backward)");
    private static final Pattern STREET = Pattern.compile(
            "(motorway|trunk|primary|secondary|tertiary)(_link)?|unclassified|residential|living_street|road");
    private static final Pattern RESTRICTION =
            Pattern.compile("(no|only)_(left_turn|right_turn|straight_on|u_turn)|no_entry|no_exit");

    final Profile profile;

    /** The traveller's names in tags, of which an earlier one overrules a later. */
    private final List<String> modes;

    private final StockRules stock;

    Signs(Profile profile, Extract extract) {
        this.profile = profile;
        modes = switch (profile) {
            case CAR -> List.of("motorcar", "motor_vehicle", "vehicle", "access");
            case BIKE -> List.of("bicycle", "vehicle", "access");
            case FOOT -> List.of("foot", "access");
        };
        stock = new StockRules(profile, extract.relations());
    }

    /** Takes some place on the way. */
    Verdict judge(Way way, long place) {
        Map<String, String> tags = Access.atOpenHours(way.tags());
        Map<String, String> along = withoutDirections(tags, false);
        Map<String, String> against = withoutDirections(tags, true);
        Verdict forward = stock.judge(way.id(), along, place);
        Verdict backward = against.equals(along) ? forward : stock.judge(way.id(), against, place);
        return new Verdict(
                forward.forwardPace() != 0 && goes(tags, false) ? forward.forwardPace() : 0,
                backward.backwardPace() != 0 && goes(tags, true) ? backward.backwardPace() : 0,
                forward.letsStop());
    }

    boolean blocks(Map<String, String> barrier) {
        return !barrier.isEmpty() && stock.blocks(Access.atOpenHours(barrier));
    }

    static boolean isGate(Map<String, String> barrier) {
        return barrier.getOrDefault("barrier", "").endsWith("gate");
    }

    /** As against a driveway, a track or a path. */
    static boolean isStreet(Way way) {
        return STREET.matcher(way.tags().getOrDefault("highway", "")).matches();
    }

    /** Such as {@code no_left_turn}, or empty unless the relation binds this traveller at all hours. */
    String restriction(Map<String, String> tags) {
        if (!Collections.disjoint(tags.keySet(), TIMES)) {
            return "";
        }
        String type = tags.getOrDefault("type", "");
        List<String> excepted = Splitter.onPattern("[;,]").trimResults().splitToList(tags.getOrDefault("except", ""));
        // Whoever is not in a car may get off and push, so only a sign that names them counts.
        List<String> names = profile == Profile.CAR ? modes : modes.subList(0, 1);
        boolean general = (profile == Profile.CAR && type.equals("restriction"))
                || names.stream().anyMatch(mode -> type.equals("restriction:" + mode));
        return Stream.concat(
                        names.stream().map(mode -> tags.getOrDefault("restriction:" + mode, "")),
                        Stream.of(
                                general && Collections.disjoint(excepted, modes)
                                        ? tags.getOrDefault("restriction", "")
                                        : ""))
                .filter(value -> !value.isEmpty())
                .findFirst()
                .filter(value -> RESTRICTION.matcher(value).matches())
                .orElse("");
    }

    /** What opens this one direction then opens the way. */
    private Map<String, String> withoutDirections(Map<String, String> tags, boolean backwards) {
        Map<String, String> rest = new HashMap<>(tags);
        tags.forEach((key, value) -> {
            boolean sided = key.endsWith("ward") && SIDED_ACCESS.matcher(key).matches();
            if (sided || key.contains("oneway") || key.equals("junction")) {
                rest.remove(key);
            }
            if (sided && key.endsWith(side(backwards)) && Access.opens(value)) {
                rest.put(key.substring(0, key.indexOf(':')), value);
            }
        });
        return rest;
    }

    private boolean goes(Map<String, String> tags, boolean backwards) {
        // Access for the traveller overrules that for a wider class in one direction, but not a one-way street.
        boolean isAdmitted = false;
        for (String mode : modes) {
            String access = isAdmitted ? "" : tags.getOrDefault(mode + side(backwards), "");
            isAdmitted |= Access.opens(tags.getOrDefault(mode, ""));
            String oneWay = tags.getOrDefault("oneway:" + mode, "");
            if (Access.opens(access) || Access.closes(access)) {
                return Access.opens(access);
            } else if (isKnown(oneWay)) {
                return allows(oneWay, backwards);
            } else if (mode.equals("bicycle") && hasOwnLane(tags, backwards)) {
                return true;
            }
        }
        String highway = tags.getOrDefault("highway", "");
        String oneWay = tags.getOrDefault("oneway", "");
        if (profile == Profile.FOOT) {
            return !highway.equals("steps") || !isKnown(oneWay) || allows(oneWay, backwards);
        } else if (isKnown(oneWay)) {
            return allows(oneWay, backwards);
        }
        String junction = tags.getOrDefault("junction", "");
        return !backwards
                || !(highway.equals("motorway") || junction.equals("roundabout") || junction.equals("circular"));
    }

    private static boolean hasOwnLane(Map<String, String> tags, boolean backwards) {
        return CYCLEWAYS.stream()
                .anyMatch(key -> tags.getOrDefault(key, "").startsWith("opposite")
                        || (!tags.getOrDefault(key, "").matches("no|none|separate")
                                && allows(tags.getOrDefault(key + ":oneway", ""), backwards)
                                // On a street that runs against its way, mappers also mean the street's direction by
                                // that.
                                && !ALONG.contains(tags.getOrDefault(key + ":oneway", ""))));
    }

    private static boolean isKnown(String oneWay) {
        return allows(oneWay, false) || allows(oneWay, true) || oneWay.equals(REVERSIBLE);
    }

    private static boolean allows(String oneWay, boolean backwards) {
        return BOTH.contains(oneWay) || (backwards ? AGAINST : ALONG).contains(oneWay);
    }

    private static String side(boolean backwards) {
        return backwards ? ":backward" : ":forward";
    }
}
