package io.starling.cluster.timeline;

import io.starling.cluster.env.Freshness;
import io.starling.model.geo.Box;
import io.starling.model.geo.Effort;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One space's spots, from all lists. They come in numbered batches, and lie in a few trees of which each is under half as large
 * as the one before. So a batch is cheap to add, and a reader can look at the newer ones alone.
 */
public final class Spots {
    /** The spots that could change one query's result. */
    public interface Shape {
        Box bounds();

        /** Takes one within the bounds. */
        boolean holds(Spot spot, Effort effort);

        /** Unless it is null, the shape holds just the spots with these ids. */
        @Nullable
        Set<String> ids();
    }

    /** That of all one-shot queries, which share its budget. */
    private final Touch shared = new Touch(Touch.STEPS);

    private long sharedNanos;

    final List<Spot> anywhere = new ArrayList<>();
    private final List<SpotTree> trees = new ArrayList<>();
    private long batch;
    private long endings;

    /** When the youngest was tried, of all that it has had. */
    private OptionalLong youngestNanos = OptionalLong.empty();

    /** That of the newest. */
    public long batch() {
        return batch;
    }

    /** It changes whenever a spot ends, or is forgotten. */
    public long endings() {
        return endings;
    }

    /** For the search of one more one-shot query. It may be spent already. */
    public Touch touchForOneShot(long nowNanos) {
        shared.earn(Touch.STEPS, Math.abs(nowNanos - sharedNanos), Touch.STEPS_PER_QUERY);
        sharedNanos = nowNanos;
        return shared;
    }

    /** Whether any spot has been tried before this time. */
    public boolean hasAnyBefore(long nanos) {
        for (SpotTree tree : trees) {
            if (tree.oldestNanos() - nanos < 0) {
                return true;
            }
        }
        return anywhere.stream().anyMatch(spot -> spot.triedNanos - nanos < 0);
    }

    /** Whether any spot may have been tried at this time or later. */
    public boolean hasAnySince(long nanos) {
        return youngestNanos.isPresent() && youngestNanos.getAsLong() - nanos >= 0;
    }

    /** Whether the box may hold a spot of a later batch than this. */
    public boolean reach(Box box, long afterBatch) {
        for (int at = trees.size() - 1; at >= 0 && trees.get(at).batch > afterBatch; at--) {
            if (trees.get(at).reaches(box)) {
                return true;
            }
        }
        return false;
    }

    /** Finds the shape's spots of later batches than this, and maybe of others, that count for the snapshot or a later one. */
    public void search(Shape shape, long afterBatch, long snapshot, long nowNanos, Touch touch) {
        touch.overdueNanos = nowNanos - Freshness.PROMISED_NANOS;
        touch.oldest = null;
        touch.until = 0;
        touch.from = snapshot;
        for (SpotTree tree : trees) {
            if (tree.batch > afterBatch) {
                tree.search(shape, touch);
            }
        }
    }

    void add(List<Spot> some) {
        List<Spot> merged = new ArrayList<>(some);
        while (!trees.isEmpty() && trees.get(trees.size() - 1).spots.length <= 2 * merged.size()) {
            merged.addAll(Arrays.asList(trees.remove(trees.size() - 1).spots));
        }
        trees.add(new SpotTree(merged, ++batch));
    }

    void onBegun(Spot spot) {
        if (!hasAnySince(spot.triedNanos)) {
            youngestNanos = OptionalLong.of(spot.triedNanos);
        }
    }

    void onEnded() {
        endings++;
    }

    /** Forgets those that count for no snapshot from this one on. Returns how many are left. */
    int sweep(long snapshot) {
        anywhere.removeIf(spot -> spot.until <= snapshot);
        int left = anywhere.size();
        for (int at = trees.size() - 1; at >= 0; at--) {
            SpotTree tree = trees.get(at);
            List<Spot> kept = Arrays.stream(tree.spots)
                    .filter(spot -> spot.until > snapshot)
                    .toList();
            left += kept.size();
            endings += tree.spots.length - kept.size();
            if (kept.isEmpty()) {
                trees.remove(at);
            } else if (kept.size() < tree.spots.length) {
                trees.set(at, new SpotTree(kept, tree.batch));
            }
        }
        return left;
    }
}
