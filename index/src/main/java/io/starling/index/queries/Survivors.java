package io.starling.index.queries;

import io.starling.index.objects.ObjectTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The few objects that are still young when most of a fleet has fallen silent. No grid tells where they are, so a search
 * with {@code maxAgeSeconds} would read all the others. One pass over the table lists them for all of a desk's searches.
 *
 * <p>The list lasts for one settle, in which neither the table nor the snapshot changes. It has every present object that is
 * young by its limit, and so by any shorter one. {@link Screening} has held all others, as a search would have.
 */
final class Survivors {
    /** A search that has turned away one object in so many for its age has them listed, unless they are more. */
    private static final int ONE_IN = 64;

    private static final int NANOS_PER_SLOT = 4;

    private final Settlement settlement;
    private final IntArrayList young = new IntArrayList(0);

    /** The limit by which they are listed, or 0 while they are not. */
    private long listedMicros;

    /** By this limit, and so by any longer one, they were too many to list. */
    private long manyMicros = Long.MAX_VALUE;

    Survivors(Settlement settlement) {
        this.settlement = settlement;
    }

    void forget() {
        listedMicros = 0;
        manyMicros = Long.MAX_VALUE;
    }

    /** Whether they are fewer than the objects that a search has turned away for their age so far. */
    boolean areFewerThan(int tooOld, long lifeMicros) {
        int few = settlement.fleet.table.slots() / ONE_IN;
        if (tooOld > few && lifeMicros > listedMicros && lifeMicros < manyMicros) {
            list(lifeMicros, few);
        }
        return lifeMicros <= listedMicros && young.size() <= tooOld;
    }

    /** Adds the slots of those whose labels the query accepts. They must be listed. */
    void collect(NearestQuery query, IntArrayList slots) {
        settlement.budget.spend((long) Settlement.OBJECT_NANOS * young.size());
        for (int i = 0; i < young.size(); i++) {
            int slot = young.getInt(i);
            if (query.filter.accepts(settlement.fleet.table.labels(slot), settlement.fleet.labels)) {
                slots.add(slot);
            }
        }
    }

    /** It gives up as soon as they are not few. */
    private void list(long lifeMicros, int most) {
        ObjectTable table = settlement.fleet.table;
        young.clear();
        int slot = 0;
        for (; slot < table.slots() && young.size() <= most; slot++) {
            if (table.isPresent(slot) && settlement.screening.isYoung(slot, lifeMicros)) {
                young.add(slot);
            }
        }
        settlement.budget.spend((long) NANOS_PER_SLOT * slot);
        listedMicros = young.size() <= most ? lifeMicros : 0;
        manyMicros = young.size() <= most ? manyMicros : lifeMicros;
    }
}
