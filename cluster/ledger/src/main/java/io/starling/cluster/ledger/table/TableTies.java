package io.starling.cluster.ledger.table;

import io.starling.cluster.rows.GrowthLimit;
import io.starling.cluster.wire.ImagePage;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/** The {@link Ties} of a table's objects, of which few have any. */
final class TableTies {
    /** Beyond this part of the table's ceiling, a new tie takes the place of its object's oldest. It is part of the disk format. */
    private static final int PARTS = 16;

    private Int2ObjectOpenHashMap<Ties> bySlot = new Int2ObjectOpenHashMap<>(0);
    private long weight;

    Ties of(int slot) {
        return bySlot.getOrDefault(slot, Ties.NONE);
    }

    /** Takes the row's {@link GrowthLimit}. */
    void add(int slot, Ties more, int limit) {
        Ties all = of(slot).with(more);
        boolean fits = weight + weightOfChange(slot, all) <= GrowthLimit.ceilingBytes(limit) / PARTS;
        set(slot, fits ? all : all.newest(Math.max(1, of(slot).versions().size())));
    }

    void set(int slot, Ties ties) {
        weight += weightOfChange(slot, ties);
        if (ties.equals(Ties.NONE)) {
            bySlot.remove(slot);
        } else {
            bySlot.put(slot, ties);
        }
    }

    long weight() {
        return weight;
    }

    private long weightOfChange(int slot, Ties ties) {
        return ties.weight() - of(slot).weight();
    }

    TableTies frozen() {
        var copy = new TableTies();
        copy.bySlot = bySlot.clone();
        return copy;
    }

    void save(int page, ImagePage.Builder into) {
        for (int slot = page * Pages.PAGE_SLOTS; slot < (page + 1) * Pages.PAGE_SLOTS && !bySlot.isEmpty(); slot++) {
            if (bySlot.containsKey(slot)) {
                into.putTies(slot, of(slot).stored());
            }
        }
    }

    void load(ImagePage page) {
        page.getTiesMap().forEach((slot, stored) -> set(slot, Ties.of(stored)));
    }
}
