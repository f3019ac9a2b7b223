package io.starling.cluster.feed;

import io.starling.model.ObjectState;

/** Hears what the ledger applies to each of its copies, primary or not. It runs on the ledger's thread. */
public interface ShardWatcher {
    /** The node has a copy of the shard, or has replaced it. It is exact at this snapshot, and changes follow. */
    void opened(int shard, Contents contents, long snapshot);

    void closed(int shard);

    /**
     * An object is present after a write: it got a report, or new labels while it was present. Id and labels are set.
     *
     * @param wasPresent whether it had a place just before, which had not expired at this snapshot
     */
    void placed(long snapshot, ObjectState now, boolean labelsChanged, boolean wasPresent, int oldLonE7, int oldLatE7);

    /** An object that had a place, expired or not, was removed. */
    void removed(long snapshot, int key, int oldLonE7, int oldLatE7);

    /** Every change of the shard up to this committed snapshot has been told. */
    void reached(int shard, long snapshot);

    /** The ledger has applied what it can for now. It calls this after each cut at least. */
    void flush();

    /** A shard's table, as of its last applied change. */
    interface Contents {
        /** One more than the highest slot in use. */
        int slots();

        /** Fills in the key, the place and the expiry alone, and returns false if the slot has no place. */
        boolean readPlace(int slot, ObjectState into);

        /** Fills in everything for a slot that has a place, and at least the id for one that had a place lately. */
        void read(int slot, ObjectState into);
    }
}
