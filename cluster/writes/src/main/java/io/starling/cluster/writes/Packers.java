package io.starling.cluster.writes;

import io.starling.cluster.env.Env;
import io.starling.cluster.port.Writes;
import io.starling.cluster.rows.Handles;
import io.starling.cluster.rows.Row;
import io.starling.cluster.wire.CutNotice;
import java.util.List;

/** Packs requests on their callers' threads, with buffers that are used again. */
final class Packers {
    /** A smaller request takes no spare rows, since it could hold far more memory than it is charged. */
    private static final int LEAST_WRITES_FOR_SPARES = 32;

    /** For the check of {@link Handles}. */
    final long seed;

    private final Spares<Packer> packers;
    private final Spares<RequestRows> spareRows;
    private volatile CutNotice newestCut;

    Packers(Env env) {
        seed = env.random().nextLong();
        packers = new Spares<>(() -> new Packer(seed), Packer::capacity, env.room());
        spareRows = new Spares<>(RequestRows::new, RequestRows::capacity, env.room());
        newestCut = CutNotice.newBuilder().setSnapshot(env.wallMicros()).build();
    }

    /** Fix times are judged by the newest cut, so this must come before the lease lets any request in. */
    void onNotice(CutNotice notice) {
        newestCut = notice;
    }

    /**
     * A piece ends with the write that reaches either.
     *
     * @param rows in which a dear one counts as {@link Row#REPORTS_PER_DEAR_ROW}
     * @param bytes as in {@link SortedRows#bytes}
     */
    record Bounds(int rows, int bytes) {
        static final Bounds NONE = new Bounds(Integer.MAX_VALUE, Integer.MAX_VALUE);
    }

    /**
     * Returns the valid writes of a live request. A node that refuses may have had no cut for long.
     *
     * @param time the snapshot time, or 0. Then no fix time counts as too far from it.
     */
    SortedRows packRefused(Writes request, long time) {
        CutNotice cut = newestCut.toBuilder()
                .setSnapshot(time == 0 ? Long.MAX_VALUE / 2 : time)
                .build();
        Packer packer = packers.take();
        SortedRows rows = packer.pack(
                        request, time != 0, cut, Bounds.NONE, blank(request), new EncodedReply(request, () -> 0))
                .get(0);
        packers.give(packer);
        return rows;
    }

    /** The same for the ledger, cut in order into pieces. A piece of invalid writes has no rows. */
    List<SortedRows> pack(Writes writes, Request request) {
        Packer packer = packers.take();
        List<SortedRows> pieces =
                packer.pack(writes, request.isLive(), newestCut, Piece.BOUNDS, blank(writes), request.outcomes);
        packer.succession.link(pieces, request.turn, request.ledgerRefusals);
        packers.give(packer);
        return pieces;
    }

    private RequestRows blank(Writes request) {
        return request.count() < LEAST_WRITES_FOR_SPARES ? new RequestRows() : spareRows.take();
    }

    /** Takes a piece back, once. */
    void recycle(SortedRows piece) {
        if (piece.request.release() && piece.request.sheet.rows() >= LEAST_WRITES_FOR_SPARES) {
            spareRows.give(piece.request);
        }
    }
}
