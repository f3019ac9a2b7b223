package io.starling.cli.backup;

import com.google.common.collect.Maps;
import io.starling.api.v1.Space;
import io.starling.client.StarlingClient;
import io.starling.model.SpaceRules;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** Gives a space the limits of its backup, unless its own are newer. */
public final class RestoredLimits {
    enum Choice {
        TAKE,
        KEEP,
        /** Both clusters have set them, and the backup's did so later. */
        DISPUTED
    }

    private record Decision(Choice choice, Space present, Space saved) {}

    private RestoredLimits() {}

    /** Comes before any data, so that a restore which fails leaves no limit looser than both the space's and the file's. */
    public static void prepare(StarlingClient admin, Collection<SavedSpace> all, BackupFile.Summary backup) {
        for (Decision each : decide(admin, all, backup)) {
            if (each.choice == Choice.TAKE) {
                admin.spaces().put(meanwhile(each.present, each.saved)).join();
            }
        }
    }

    /** The same for a space that is absent. */
    public static void make(StarlingClient admin, SavedSpace saved) {
        Space bare = Space.newBuilder().setName(saved.space.getName()).build();
        admin.spaces()
                .put(SpaceRules.hasHadLimits(saved.space) ? meanwhile(bare, saved.space) : bare)
                .join();
    }

    /** The file's limits with the higher of the rates. They keep the present time, so {@link #put} still replaces them. */
    private static Space meanwhile(Space present, Space saved) {
        var limits = SpaceRules.limitsOf(saved).toBuilder()
                .setRestoredFrom(Math.max(1, present.getLimitsChanged()))
                .clearWritesPerSecond();
        if (present.hasWritesPerSecond() && saved.hasWritesPerSecond()) {
            limits.setWritesPerSecond(Math.max(present.getWritesPerSecond(), saved.getWritesPerSecond()));
        }
        return limits.build();
    }

    /** Returns the spaces that keep limits which may be outdated. */
    public static List<String> put(StarlingClient admin, Collection<SavedSpace> all, BackupFile.Summary backup) {
        List<String> disputed = new ArrayList<>();
        for (Decision each : decide(admin, all, backup)) {
            if (each.choice == Choice.TAKE) {
                admin.spaces().put(each.saved).join();
            } else if (each.choice == Choice.DISPUTED) {
                disputed.add(each.present.getName());
            }
        }
        return disputed;
    }

    private static List<Decision> decide(StarlingClient admin, Collection<SavedSpace> all, BackupFile.Summary backup) {
        var target = new Target(admin.status().join());
        Map<String, Space> spaces = Maps.uniqueIndex(admin.spaces().list().join(), Space::getName);
        List<Decision> decisions = new ArrayList<>();
        for (SavedSpace saved : all) {
            Space present = spaces.get(saved.space.getName());
            if (present == null || (target.cluster == backup.cluster() && present.getMade() <= backup.snapshot())) {
                continue;
            }
            long changed = saved.space.getLimitsChanged() != 0 ? saved.space.getLimitsChanged() : backup.snapshot();
            Space limits = SpaceRules.limitsOf(saved.space).toBuilder()
                    .setRestoredFrom(changed)
                    .build();
            decisions.add(new Decision(choose(present, saved.space, changed), present, limits));
        }
        return decisions;
    }

    /** Takes the snapshot by which the backup's were set. */
    static Choice choose(Space present, Space saved, long changed) {
        boolean isDefault = present.getName().equals(SpaceRules.DEFAULT);
        if (changed <= present.getLimitsChanged()
                || (isDefault && !SpaceRules.hasHadLimits(present) && !SpaceRules.hasHadLimits(saved))) {
            return Choice.KEEP;
        } else if (present.getLimitsRestored() || !SpaceRules.hasHadLimits(present)) {
            return Choice.TAKE;
        }
        return saved.getLimitsChanged() == 0 || SpaceRules.limitsOf(present).equals(SpaceRules.limitsOf(saved))
                ? Choice.KEEP
                : Choice.DISPUTED;
    }
}
