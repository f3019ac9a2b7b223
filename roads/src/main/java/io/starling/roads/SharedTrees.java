package io.starling.roads;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The large trees on one map that a node's regions have grown, so that the parts of one query need not each grow the same. A tree
 * that has been offered never changes again: whoever needs more grows a {@linkplain Tree#copy copy}. Any thread may use it.
 */
public final class SharedTrees {
    private record Key(boolean timed, int most, long rider) {}

    private final Map<Key, Tree> trees = new ConcurrentHashMap<>();

    SharedTrees() {}

    /** The most grown one for this rider, or null. */
    public @Nullable Tree find(Metric metric, long rider) {
        return trees.isEmpty() ? null : trees.get(new Key(metric.timed, metric.most, rider));
    }

    /** The caller must {@link #withdraw} it when it lets go of it, so that no tree is kept that nobody pays for. */
    public void offer(Tree tree) {
        trees.merge(keyOf(tree), tree, (old, offered) -> offered.isBeyond(old) ? offered : old);
    }

    public void withdraw(Tree tree) {
        trees.remove(keyOf(tree), tree);
    }

    private static Key keyOf(Tree tree) {
        return new Key(tree.metric.timed, tree.metric.most, tree.rider());
    }
}
