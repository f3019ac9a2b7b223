package io.starling.cluster.region;

import io.starling.index.results.PartialSink;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Keeps what regions report on a helper's thread, until the host's own thread can pass it on. */
final class RecordedResults implements PartialSink {
    private static final byte PIECE_ENDED = 0;
    private static final byte UNFINISHED = 1;
    private static final byte COMPLETE = 2;
    private static final byte PUT_OFF = 3;
    private static final byte REFUSED = 4;
    private static final int HEADER_BYTES = 25;
    private static final int KEPT_BYTES = 2 << 20;

    private ByteBuffer records = allocate(0);

    @Override
    public void partial(long tag, int count, double lastMeters, boolean complete, byte[] change, int at, int length) {
        reserve(length).put(complete ? COMPLETE : UNFINISHED).putLong(tag);
        records.putInt(count).putDouble(lastMeters).putInt(length).put(change, at, length);
    }

    @Override
    public void pieceEnded(long tag) {
        reserve(0).put(PIECE_ENDED).putLong(tag);
    }

    @Override
    public void putOff(long tag) {
        reserve(0).put(PUT_OFF).putLong(tag);
    }

    @Override
    public void refused(long tag) {
        reserve(0).put(REFUSED).putLong(tag);
    }

    void moveTo(PartialSink sink) {
        ByteBuffer in = records.flip();
        while (in.hasRemaining()) {
            byte kind = in.get();
            long tag = in.getLong();
            switch (kind) {
                case PIECE_ENDED -> sink.pieceEnded(tag);
                case PUT_OFF -> sink.putOff(tag);
                case REFUSED -> sink.refused(tag);
                default -> movePartial(in, tag, kind == COMPLETE, sink);
            }
        }
        if (in.clear().capacity() > KEPT_BYTES) {
            records = allocate(0);
        }
    }

    private static void movePartial(ByteBuffer in, long tag, boolean complete, PartialSink sink) {
        int count = in.getInt();
        double lastMeters = in.getDouble();
        int length = in.getInt();
        sink.partial(tag, count, lastMeters, complete, in.array(), in.arrayOffset() + in.position(), length);
        in.position(in.position() + length);
    }

    private ByteBuffer reserve(int changeBytes) {
        if (records.remaining() < HEADER_BYTES + changeBytes) {
            records = allocate(2 * records.position() + HEADER_BYTES + changeBytes)
                    .put(records.flip());
        }
        return records;
    }

    private static ByteBuffer allocate(int bytes) {
        return ByteBuffer.allocate(bytes).order(ByteOrder.nativeOrder());
    }
}
