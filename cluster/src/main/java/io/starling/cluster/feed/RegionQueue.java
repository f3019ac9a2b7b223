package io.starling.cluster.feed;

import io.starling.cluster.wire.FeedRows;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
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
    private long bytes;

    RegionQueue(Box box, RegionSink sink) {
        this.box = box;
        this.sink = sink;
        scratch.idBytes = new byte[255];
    }

    void add(FeedRows rows) {
        ByteBuffer buffer = rows.getRows().asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        pieces.add(new Piece(rows.getSnapshot(), rows.getContentsOf(), buffer));
        loaded |= rows.getContentsOf();
        bytes += buffer.remaining();
    }

    long bytes() {
        return bytes;
    }

    /** Whether every shard's contents have gone to the sink. */
    boolean filled() {
        return applied == Masks.ALL;
    }

    /**
     * Applies the rows up to the snapshot in their order of arrival, which is right for each shard and so for each
     * object. Returns false if it stopped early, having applied about {@code contentsBytes} of contents.
     */
    boolean applyThrough(long snapshot, int contentsBytes) {
        if (pieces.isEmpty()) {
            return true;
        }
        sink.begin();
        long budget = contentsBytes;
        boolean finished = true;
        int kept = 0;
        for (Piece piece : pieces) {
            if (finished && piece.snapshot <= snapshot) {
                ByteBuffer in = piece.rows;
                int from = in.position();
                long stop = piece.contentsOf == 0 ? in.limit() : Math.min(in.limit(), from + budget);
                while (in.position() < stop) {
                    Rows.apply(in, piece.snapshot, scratch, sink);
                }
                bytes -= in.position() - from;
                budget -= piece.contentsOf == 0 ? 0 : in.position() - from;
                finished = !in.hasRemaining();
                if (finished) {
                    applied |= piece.contentsOf;
                    continue;
                }
            }
            pieces.set(kept++, piece);
        }
        pieces.subList(kept, pieces.size()).clear();
        sink.end();
        return finished;
    }

    private record Piece(long snapshot, long contentsOf, ByteBuffer rows) {}
}
