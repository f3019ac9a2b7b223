package io.starling.index.queries;

import io.starling.index.objects.Past;
import io.starling.index.objects.RegionObjects;
import io.starling.index.store.SearchBudget;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/** The changes since the snapshots from which areas start. Many come at once, from a few snapshots. */
final class Pasts {
    private static final int MOST = 8;
    private static final int ENTRY_NANOS = 10;

    private final RegionObjects fleet;

    /** The one that was used last is at the end. */
    private final Long2ObjectLinkedOpenHashMap<Past> bySnapshot = new Long2ObjectLinkedOpenHashMap<>(0);

    Pasts(RegionObjects fleet) {
        this.fleet = fleet;
    }

    /** Returns null if the region has forgotten that snapshot. */
    @Nullable
    Past since(long snapshot, SearchBudget budget) {
        if (!fleet.remembers(snapshot)) {
            return null;
        }
        Past past = bySnapshot.getAndMoveToLast(snapshot);
        if (past == null) {
            past = fleet.past(snapshot);
            bySnapshot.put(snapshot, past);
            if (bySnapshot.size() > MOST) {
                bySnapshot.removeFirst();
            }
        }
        budget.spend((long) ENTRY_NANOS * past.update());
        return past;
    }

    void dropForgotten() {
        if (!bySnapshot.isEmpty()) {
            bySnapshot.keySet().removeIf((long snapshot) -> !fleet.remembers(snapshot));
        }
    }
}
