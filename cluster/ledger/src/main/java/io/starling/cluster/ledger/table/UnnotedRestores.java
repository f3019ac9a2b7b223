package io.starling.cluster.ledger.table;

import io.starling.cluster.env.Level;
import io.starling.cluster.rows.Row;
import io.starling.cluster.rows.RowRule;
import io.starling.cluster.wire.ImageHead;
import io.starling.cluster.wire.Step;
import java.util.Map;
import java.util.TreeMap;

/**
 * Until when a table may have taken in backups without a {@link Provenance}: below level 6, through its own of a lost time, or from a command that names none. Their
 * data look like the cluster's own.
 */
final class UnnotedRestores {
    private boolean noting;
    private long until;
    private final Map<Integer, Long> bySpace = new TreeMap<>();

    private boolean wasBelowSix;

    /**
     * Fences can have come from a backup without any object. Only exports go by this, since a copy that loads a checkpoint just before
     * the migration cannot know it.
     */
    private long fencesUntil;

    /** Below level 8, a quiet table stays in doubt until its next entry. */
    void onStep(Step next, boolean hasIds, boolean hasFences) {
        if (wasBelowSix && hasFences && next.getLevel() >= Level.EIGHT) {
            fencesUntil = next.getSnapshot();
        }
        wasBelowSix = next.getLevel() < Level.SIX;
        if (!noting && hasIds && next.getLevel() >= Level.EIGHT) {
            noting = true;
            until = next.getSnapshot();
        }
    }

    /** Comes before each entry. */
    void begin(Row row, Table table) {
        if (!noting && row.follows(RowRule.BACKUPS_JOIN)) {
            noting = true;
            until = table.ids > 0 ? table.snapshot : 0;
        }
    }

    void add(Row row, int space, long snapshot) {
        if (row.follows(RowRule.UNNOTED_BY_SPACE)) {
            bySpace.put(space, snapshot);
        } else {
            until = snapshot;
        }
    }

    /** 0 if the space has taken in none. */
    long until(int space) {
        return Math.max(until, bySpace.getOrDefault(space, 0L));
    }

    /** What holds for all spaces. */
    long until() {
        return until;
    }

    /** The same for an image. All ids are in doubt while its table has had no row of level 6. */
    static long until(ImageHead head) {
        return Math.max(
                head.getUnnotedFencesUntil(),
                head.hasUnnotedUntil() || head.getSlots() == 0 ? head.getUnnotedUntil() : head.getSnapshot());
    }

    ImageHead.Builder addTo(ImageHead.Builder head) {
        bySpace.forEach((space, snapshot) ->
                head.addUnnotedSpacesBuilder().setSpace(space).setUntil(snapshot));
        head.setUnnotedFencesUntil(fencesUntil);
        return noting ? head.setUnnotedUntil(until) : head;
    }

    void load(ImageHead head) {
        noting = head.hasUnnotedUntil();
        until = head.getUnnotedUntil();
        fencesUntil = head.getUnnotedFencesUntil();
        head.getUnnotedSpacesList().forEach(each -> bySpace.put(each.getSpace(), each.getUntil()));
    }
}
