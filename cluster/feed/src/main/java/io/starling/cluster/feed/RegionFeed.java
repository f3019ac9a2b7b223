package io.starling.cluster.feed;

import io.starling.api.Bytes;
import io.starling.api.rows.Legend;
import io.starling.api.rows.RunReader;
import io.starling.cluster.feed.Piece.Kind;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.FeedRows;
import io.starling.model.Invariant;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import org.jspecify.annotations.Nullable;

/**
 * The rows that have arrived for one region and wait for their snapshot. Regions may apply theirs on different threads.
 *
 * <p>A region gets all changes in its box from the start, and the contents apart from those, run by run. Both apply in the
 * order of their snapshots. A change of a slot that has not been loaded is passed over, since the slot's run will have it.
 */
public final class RegionFeed {
    /** Some 25,000 rows: milliseconds as a rule, and under a second if each brings the longest labels. */
    private static final int SLICE_WEIGHT = 1 << 20;

    private static final Bytes NO_ROWS = new Bytes(new byte[0], 0, 0);

    final Box box;

    /** Messages that were routed by an earlier amendment lack its rows. */
    final long firstAmendment;

    final Loaded received = new Loaded();
    private final Loaded applied = new Loaded();
    private final long[] through;

    /** By shard, the earliest snapshot that further contents may have, and the snapshot of the first that it has got. */
    private final long[] floors = new long[Shards.COUNT];

    private final long[] firstContents = new long[Shards.COUNT];
    private final float[] shares = new float[Shards.COUNT];
    private final RowQueue queue = new RowQueue();
    private final RunReader reader = new RunReader(Rows.BLOCK_ROWS, Integer.MAX_VALUE);
    private final Rows block = new Rows();
    private final ObjectState object = new ObjectState();

    /** It can be exact at no snapshot before this one. */
    private long ahead;

    /** How far {@link #load} may go. */
    private long loadTo;

    /** The first snapshot at which it was exact, or 0. */
    private long filledAt;

    private long contentsBytes;
    private boolean awaited;
    private boolean lost;

    /** @param through by shard, the snapshot up to which the host has the changes */
    RegionFeed(Box box, long firstAmendment, long[] through) {
        this.box = box;
        this.firstAmendment = firstAmendment;
        this.through = through;
        System.arraycopy(through, 0, floors, 0, floors.length);
    }

    /** Whether it has broken for good. */
    public boolean isLost() {
        return lost;
    }

    /** Says whether its box has no other region to answer for it. */
    public void setAwaited(boolean byQueries) {
        awaited = byQueries;
    }

    /** Whether it can be made exact at this snapshot, which {@link FeedReader#next} has given. */
    public boolean isFilledBy(long snapshot) {
        return !lost && filledAt != 0 && filledAt <= snapshot;
    }

    /** Whether {@link #load} has anything to do. */
    public boolean canLoad() {
        return nextThrough(loadTo) != null;
    }

    /** Applies about so many bytes to a region that is not exact now: it is not filled yet, or its host passes over snapshots. */
    public void load(long enoughBytes, RegionSink sink) {
        apply(loadTo, enoughBytes, sink);
    }

    /** The share of the ledger's slots that has been applied. */
    public double loadedShare() {
        double sum = 0;
        for (float share : shares) {
            sum += share;
        }
        return sum / Shards.COUNT;
    }

    /** Whether {@link #reach} would have more than a slice of rows to apply. */
    public boolean isFarFrom(long snapshot) {
        return isFilledBy(snapshot) && queue.exceeds(SLICE_WEIGHT, snapshot);
    }

    /** Applies a slice of them. The region is then exact at no snapshot, until it has reached this one. */
    public void approach(long snapshot, RegionSink sink) {
        apply(snapshot, SLICE_WEIGHT, sink);
    }

    /** Makes the region exact at a snapshot that {@link FeedReader#next} has given. */
    public void reach(long snapshot, RegionSink sink) {
        apply(snapshot, Long.MAX_VALUE, sink);
        Invariant.check(
                isFilledBy(snapshot) && applied.whole() == Masks.ALL, "A region that lacks objects cannot be exact");
    }

    /** The rows that wait. */
    public long bytes() {
        return queue.bytes();
    }

    long contentsBytes() {
        return contentsBytes;
    }

    boolean hasMoreThan(long bytes, long snapshot) {
        return nextThrough(snapshot) != null && queue.exceeds(bytes, snapshot);
    }

    boolean wasFilled() {
        return filledAt != 0;
    }

    /** One that loads a shard anew holds up all regions of its host. */
    boolean isPressing() {
        return awaited || wasFilled();
    }

    boolean lacksAnyOf(long shards) {
        return (shards & ~received.whole()) != 0;
    }

    long ahead() {
        return ahead;
    }

    void loadUpTo(long snapshot) {
        loadTo = snapshot;
    }

    /** The host goes to this snapshot next. */
    void onNext(long snapshot) {
        if (filledAt == 0 && (received.whole() & applied.whole()) == Masks.ALL && ahead <= snapshot) {
            filledAt = snapshot;
        }
        loadTo = wasFilled() ? 0 : loadTo;
    }

    void addChanges(long snapshot, long shards, @Nullable Legend moves, Bytes rows) {
        if (shards != 0) {
            queue.add(Kind.CHANGES, snapshot, shards, rows).moves = moves;
        }
    }

    /**
     * A run that comes too late, or after one that was lost, is ordered again. One that overlaps those before it counts only as
     * their sequel: their slots may have had later changes, and a gap that spoils them must spoil it too.
     */
    void addContents(FeedRows run) {
        int shard = run.getShard();
        boolean first = !Masks.has(received.begun(), shard);
        int firstLacked = received.nextSlot(shard);
        if (run.getSnapshot() >= floors[shard] && received.advance(shard, run.getFirstSlot(), run.getNextSlot())) {

            Piece piece = queue.add(Kind.CONTENTS, run.getSnapshot(), Masks.of(shard), Bytes.of(run.getRows()));
            piece.firstSlot = firstLacked;
            piece.endSlot = run.getNextSlot();
            piece.share = run.getShare();
            contentsBytes += piece.size();
            floors[shard] = run.getSnapshot();
            firstContents[shard] = first ? run.getSnapshot() : firstContents[shard];
            ahead = Math.max(ahead, run.getSnapshot());
        }
    }

    /** It has missed changes of these shards up to the snapshot, so earlier contents are of no use. */
    void onGap(long shards, long snapshot) {
        long spoilt = 0;
        for (long rest = shards; rest != 0; rest &= rest - 1) {
            int shard = Long.numberOfTrailingZeros(rest);
            floors[shard] = Math.max(floors[shard], snapshot);
            spoilt |= firstContents[shard] < snapshot ? Masks.of(shard) & received.begun() : 0;
        }
        if (spoilt != 0) {
            received.forget(spoilt);
            queue.add(Kind.GAP, snapshot, spoilt, NO_ROWS);
            ahead = Math.max(ahead, snapshot);
        }
    }

    void lose() {
        lost = true;
        while (queue.firstThrough(Long.MAX_VALUE) != null) {
            queue.removeFirst();
        }
    }

    /** Contents that have overtaken their shard's changes wait for those. */
    private @Nullable Piece nextThrough(long snapshot) {
        Piece piece = queue.firstThrough(snapshot);
        return piece != null && piece.kind == Kind.CONTENTS && Progress.least(piece.shards, through) < piece.snapshot
                ? null
                : piece;
    }

    private void apply(long snapshot, long enoughBytes, RegionSink sink) {
        long left = enoughBytes;
        for (Piece piece = nextThrough(snapshot); piece != null && left > 0; piece = nextThrough(snapshot)) {
            if (piece.kind == Kind.GAP) {
                drop(piece.shards, sink);
                left -= SLICE_WEIGHT;
            } else if (piece.kind == Kind.CONTENTS && !piece.begun) {
                beginContents(piece);
            }
            if (piece.hasRows()) {
                left -= piece.weight();
                applyBlock(piece, sink);
                left += piece.weight();
            }
            if (!piece.hasRows()) {
                finish(piece);
            }
        }
        // They would keep their buffers from the collector.
        object.idBytes = NO_ROWS.array();
        object.labels = null;
    }

    private void drop(long shards, RegionSink sink) {
        applied.forget(shards);
        Masks.forEach(shards, shard -> shares[shard] = 0);
        sink.removeIf(key -> Masks.has(shards, key % Shards.COUNT));
    }

    private void beginContents(Piece run) {
        run.begun = true;
        if (!applied.advance(Long.numberOfTrailingZeros(run.shards), run.firstSlot, run.endSlot)) {
            run.skipRows(); // A gap has spoilt the runs before it.
        }
    }

    private void finish(Piece piece) {
        if (piece.kind == Kind.CONTENTS) {
            contentsBytes -= piece.size();
            shares[Long.numberOfTrailingZeros(piece.shards)] = piece.share;
        }
        queue.removeFirst();
    }

    private void applyBlock(Piece piece, RegionSink sink) {
        piece.readBlock(reader, block.sheet);
        block.findColumns();
        long open = piece.kind == Kind.CHANGES ? piece.shards & applied.whole() : 0;
        boolean named = block.sheet.uses(Rows.LABELS);
        object.idLength = 0;
        object.labels = null;
        for (int row = 0; row < block.sheet.rows(); row++) {
            int key = block.key(row);
            if (!Masks.has(open, key % Shards.COUNT) && !takes(piece, key)) {
                continue;
            }
            if (block.isLeave(row)) {
                sink.remove(key);
            } else {
                block.readReport(row, piece.snapshot, object);
                if (named) {
                    piece.readNames(block.sheet, row, object);
                }
                sink.put(object);
            }
        }
    }

    private boolean takes(Piece piece, int key) {
        int shard = key % Shards.COUNT;
        if (piece.kind == Kind.CONTENTS) {
            return key / Shards.COUNT >= piece.firstSlot;
        } else if (!Masks.has(piece.shards, shard)) {
            return false;
        } else if (key / Shards.COUNT < applied.nextSlot(shard)) {
            return true;
        }
        floors[shard] = Math.max(floors[shard], piece.snapshot);
        return false;
    }
}
