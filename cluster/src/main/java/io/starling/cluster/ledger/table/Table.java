package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import io.starling.api.v1.StoredObject;
import io.starling.cluster.env.Shards;
import io.starling.cluster.feed.ShardWatcher;
import io.starling.model.ObjectState;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** All that one shard holds. Every copy gives an id the same slot, since slots are public as part of a key. */
public final class Table implements ShardWatcher.Contents {
    /** How long after its removal or expiry an object's sequence number and tags are kept, at least. */
    public static final long TOMBSTONE_MICROS = TimeUnit.DAYS.toMicros(30);

    private static final int CLAIMS_FREED_AT_ONCE = 256;

    final Pages pages = new Pages();
    final IdIndex index;
    final LabelSets labelSets = new LabelSets();
    final Claims claims;
    final BitSet freeSlots = new BitSet();
    int slots;
    int ids;
    int sweepSlot;
    long applied;
    long snapshot;

    private final int shard;

    /** The seed has no effect that can be seen from outside. */
    public Table(int shard, long hashSeed) {
        this.shard = shard;
        this.index = new IdIndex(pages, hashSeed);
        this.claims = new Claims(hashSeed);
    }

    /** The number of the log's entries that have been applied. */
    public long applied() {
        return applied;
    }

    /** The snapshot that applied the last entry, or 0. */
    public long snapshot() {
        return snapshot;
    }

    public int ids() {
        return ids;
    }

    /** Roughly the size of an image. */
    public long bytes() {
        return (long) slots * Pages.RECORD_BYTES + claims.bytes();
    }

    /** The object, if it is present at this snapshot, which is no earlier than {@link #snapshot}. */
    public Optional<StoredObject> present(byte[] id, long atSnapshot) {
        int slot = index.find(id, 0, id.length);
        return slot != IdIndex.ABSENT && pages.isPresent(slot, atSnapshot)
                ? Optional.of(pages.stored(slot, labels(slot)))
                : Optional.empty();
    }

    /** Frees some of the claims that have expired by this committed snapshot. */
    public void freeClaims(long committedSnapshot) {
        claims.free(committedSnapshot, CLAIMS_FREED_AT_ONCE);
    }

    /** Copies the table, at about the speed of memory. */
    public TableImage image() {
        return image(null);
    }

    /** The same, in the memory of an image that nothing reads any more. */
    public TableImage image(@Nullable TableImage spent) {
        return new TableImage(this, spent);
    }

    @Override
    public int slots() {
        return slots;
    }

    @Override
    public int lonE7(int slot, long atSnapshot) {
        return pages.isPresent(slot, atSnapshot) ? pages.getInt(slot, Pages.LON) : ABSENT;
    }

    @Override
    public int latE7(int slot) {
        return pages.getInt(slot, Pages.LAT);
    }

    @Override
    public void readReport(int slot, ObjectState into) {
        into.key = key(slot);
        pages.readReport(slot, into);
    }

    @Override
    public void readIdAndLabels(int slot, ObjectState into) {
        into.idBytes = pages.idBytes(slot);
        into.idOffset = pages.idOffset(slot);
        into.idLength = pages.idLength(slot);
        into.labels = labels(slot);
    }

    int key(int slot) {
        return slot * Shards.COUNT + shard;
    }

    /** Gives a new id the lowest free slot. */
    int add(byte[] id, int offset, int length) {
        int slot = freeSlots.nextSetBit(0);
        if (slot < 0) {
            slot = slots++;
        } else {
            freeSlots.clear(slot);
        }
        pages.occupy(slot, id, offset, length);
        index.add(slot);
        ids++;
        return slot;
    }

    ByteString labels(int slot) {
        return labelSets.labels(pages.getInt(slot, Pages.LABELS));
    }

    /** Returns whether that changed them. */
    boolean setLabels(int slot, ByteString labels) {
        int before = pages.getInt(slot, Pages.LABELS);
        int after = labelSets.hold(labels);
        labelSets.release(before);
        pages.setInt(slot, Pages.LABELS, after);
        return after != before;
    }

    /** Looks at the next slots in turn, and frees those whose object has long been gone and has no marks. */
    void sweep(int count) {
        for (int i = Math.min(count, slots); i > 0; i--) {
            sweepSlot = sweepSlot + 1 < slots ? sweepSlot + 1 : 0;
            int labels = pages.getInt(sweepSlot, Pages.LABELS);
            if (isLongGone(sweepSlot) && labelSets.marks(labels).isEmpty()) {
                labelSets.release(labels);
                index.remove(sweepSlot);
                pages.free(sweepSlot);
                freeSlots.set(sweepSlot);
                ids--;
            }
        }
    }

    private boolean isLongGone(int slot) {
        return switch (pages.state(slot)) {
            case Pages.UNREPORTED -> true;
            case Pages.REMOVED -> pages.getLong(slot, Pages.REPORTED) < snapshot - TOMBSTONE_MICROS;
            case Pages.PLACED -> pages.getLong(slot, Pages.EXPIRES) < snapshot - TOMBSTONE_MICROS;
            default -> false;
        };
    }
}
