package io.starling.index.labels;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Brings the label sets of a batch into the cache together. */
public final class LabelFetcher {
    private final LabelTable table;
    private final IntArrayList sets = new IntArrayList();

    public LabelFetcher(LabelTable table) {
        this.table = table;
    }

    public void add(int labelsOfObject) {
        sets.add(Math.max(0, labelsOfObject));
    }

    public void fetch() {
        table.fetch(sets.elements(), sets.size());
        sets.clear();
    }

    /** In place of {@link #fetch}, for sets that are about to be released. */
    public void fetchForRelease() {
        table.fetchForRelease(sets.elements(), sets.size());
        sets.clear();
    }
}
