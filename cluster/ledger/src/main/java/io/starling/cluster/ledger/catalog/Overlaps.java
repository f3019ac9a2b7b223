package io.starling.cluster.ledger.catalog;

import io.starling.model.FenceRules;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/** Counts each space's fences in each cell of a {@link FenceGrid}. Outcomes rest on it, so those cells are part of the format. */
final class Overlaps {
    static final String REFUSAL = "A space has at most " + FenceRules.OVERLAPPING
            + " fences of a similar size around one place. Delete some of those first.";

    private final Long2IntOpenHashMap counts = new Long2IntOpenHashMap();

    /** A fence may always stay in the cells that it is in. */
    boolean allow(@Nullable Edition known, Edition next) {
        return cellsOf(next)
                .longStream()
                .allMatch(cell -> counts.get(cell) < FenceRules.OVERLAPPING
                        || cellsOf(known).contains(cell));
    }

    void replace(@Nullable Edition known, Edition next) {
        cellsOf(next).forEach((long cell) -> counts.addTo(cell, 1));
        cellsOf(known).forEach((long cell) -> {
            if (counts.addTo(cell, -1) == 1) {
                counts.remove(cell);
            }
        });
    }

    private static LongSet cellsOf(@Nullable Edition edition) {
        var cells = new LongArraySet();
        if (edition != null && edition.shape != null) {
            long space = (long) edition.space << Integer.SIZE;
            edition.shape.boxes().forEach(box -> FenceGrid.forEachCell(box, cell -> cells.add(space | cell)));
        }
        return cells;
    }
}
