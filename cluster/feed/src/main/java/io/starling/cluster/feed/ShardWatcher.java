package io.starling.cluster.feed;

import io.starling.cluster.shards.Shards;
import io.starling.model.ObjectState;

/**
 * Hears what the ledger applies to each of its copies. The changes of different shards may be told at once, on the
 * threads of {@code Env.inParallel}. All else happens on the ledger's own.
 */
public interface ShardWatcher {
    /** The node has a copy of the shard, or has replaced it. It is exact at this snapshot, and changes follow. */
    void opened(int shard, Contents contents, long snapshot);

    void closed(int shard);

    /**
     * An object is present after a write: it got a report, or new labels or fields while it was present.
     *
     * @param wasPresent whether it had a place just before, which had not expired at the write's snapshot
     */
    void placed(int key, boolean labelsChanged, boolean wasPresent, int oldLonE7, int oldLatE7);

    /** Present objects got reports that left their labels. The array has three ints for each: its slot and its old place. */
    default void moved(int shard, int[] moves, int count) {
        for (int at = 0; at < 3 * count; at += 3) {
            placed(moves[at] * Shards.COUNT + shard, false, true, moves[at + 1], moves[at + 2]);
        }
    }

    /** An object that had a place, expired or not, was removed. */
    void removed(int key, int oldLonE7, int oldLatE7);

    /**
     * The shard's table is exactly that of this committed snapshot. Any changes told since the last call applied at this
     * very snapshot.
     */
    void reached(int shard, long snapshot);

    /** The changes of the shard that follow are told on the thread with this number. */
    default void onThread(int shard, int thread) {}

    /** Whether anybody waits for the shard's changes. */
    default boolean isFeeding(int shard) {
        return false;
    }

    /** The ledger has applied what it can for now. It calls this after each cut at least. */
    void flush();

    /** A shard's table, as of its last applied change. */
    interface Contents {
        /** No place has this longitude. */
        int ABSENT = Integer.MIN_VALUE;

        /** One more than the highest slot in use. */
        int slots();

        /** The longitude of the slot's object, or {@link #ABSENT} if it is not present at this snapshot. */
        int lonE7(int slot, long snapshot);

        int latE7(int slot);

        /** Fills in all but the id and the labels, for a slot that has a place. */
        void readReport(int slot, ObjectState into);

        void readIdAndLabels(int slot, ObjectState into);
    }
}
