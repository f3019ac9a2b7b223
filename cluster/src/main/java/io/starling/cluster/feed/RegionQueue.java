package io.starling.cluster.feed;

import io.starling.api.Bytes;
import io.starling.cluster.env.Masks;
import io.starling.cluster.wire.FeedRows;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import java.util.ArrayList;
import java.util.List;

/** The rows that have arrived for one region and wait for their snapshot. */
final class RegionQueue {
    final Box box;
    final RegionSink sink;

    /** The shards whose contents have arrived. */
    long loaded;

    boolean ready;

    private final List<Piece> pieces = new ArrayList<>();
    private final ObjectState scratch = new ObjectState();
    private long applied;
    private long contentsSnapshot;
    private long bytes;

    RegionQueue(Box box, RegionSink sink) {
        this.box = box;
        this.sink = sink;
    }

    void add(FeedRows rows) {
        pieces.add(new Piece(rows));
        loaded |= rows.getContentsOf();
        if (rows.getContentsOf() != 0) {
            contentsSnapshot = Math.max(contentsSnapshot, rows.getSnapshot());
        }
        bytes += rows.getRows().size();
    }

    long bytes() {
        return bytes;
    }

    /** Whether every shard's contents have gone to the sink, and nothing later than the snapshot has. */
    boolean filledBy(long snapshot) {
        return applied == Masks.ALL && contentsSnapshot <= snapshot;
    }

    /** Contents may run ahead of the host's position, so that a host which waits for a failover uses that time. */
    boolean load(long position, long contentsBytes) {
        return applyThrough(Math.max(position, contentsSnapshot), contentsBytes);
    }

    /**
     * Applies the rows up to the snapshot in their order of arrival, which is right for each shard and so for each
     * object. Returns false if it stopped early, having applied about {@code contentsBytes} of contents.
     */
    boolean applyThrough(long snapshot, long contentsBytes) {
        if (pieces.isEmpty()) {
            return true;
        }
        sink.begin();
        long budget = contentsBytes;
        boolean finished = true;
        int kept = 0;
        for (Piece piece : pieces) {
            if (finished && piece.snapshot <= snapshot) {
                int done = apply(piece, piece.contentsOf == 0 ? Long.MAX_VALUE : budget);
                bytes -= done;
                budget -= piece.contentsOf == 0 ? 0 : done;
                finished = piece.at == piece.rows.to();
                if (finished) {
                    if (piece.contentsOf != 0) {
                        applied |= piece.contentsOf;
                        sink.filled(Long.bitCount(applied));
                    }
                    continue;
                }
            }
            pieces.set(kept++, piece);
        }
        pieces.subList(kept, pieces.size()).clear();
        sink.end();
        return finished;
    }

    /** Applies rows until it has had enough bytes, and returns how many. */
    private int apply(Piece piece, long enoughBytes) {
        int from = piece.at;
        int stop = from + (int) Math.min(piece.rows.to() - from, enoughBytes);
        int at = from;
        while (at < stop) {
            at = Rows.apply(piece.rows.array(), at, piece.snapshot, scratch, sink);
        }
        piece.at = at;
        return at - from;
    }

    private static final class Piece {
        final long snapshot;
        final long contentsOf;
        final Bytes rows;
        int at;

        Piece(FeedRows from) {
            snapshot = from.getSnapshot();
            contentsOf = from.getContentsOf();
            rows = Bytes.of(from.getRows());
            at = rows.from();
        }
    }
}
