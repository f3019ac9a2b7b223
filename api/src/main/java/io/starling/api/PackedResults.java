package io.starling.api;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Result;
import io.starling.api.v1.WatchFrame;

/** A cursor over the results in {@code WatchFrame.packed}, which starts before the first. */
public final class PackedResults {
    /** The room that {@link #writeHead} needs. */
    public static final int MOST_HEAD_BYTES = 16;

    private final Cursor in = new Cursor();
    private long head;
    private int start;
    private int changeAt;

    /** Writes what comes before a result's change, and returns where that goes. */
    public static int writeHead(byte[] out, int at, int number, boolean more, int changeBytes) {
        return Varints.putWord(out, Varints.putWord(out, at, 2L * number + (more ? 1 : 0)), changeBytes);
    }

    /** Returns the frame as a gateway would send it on a packed stream, but for lean moves. */
    public static WatchFrame pack(WatchFrame.Builder frame) {
        ByteString.Output packed = ByteString.newOutput();
        byte[] head = new byte[MOST_HEAD_BYTES];
        for (Result result : frame.getResultsList()) {
            ChangeBuffer change = ChangeBuffer.of(result.getChange(), frame.getSnapshot());
            packed.write(head, 0, writeHead(head, 0, result.getNumber(), result.getMore(), change.size()));
            packed.write(change.array(), 0, change.size());
        }
        return frame.clone().clearResults().setPacked(packed.toByteString()).build();
    }

    public PackedResults open(byte[] bytes, int from, int to) {
        in.open(bytes, from, to);
        return this;
    }

    public boolean hasNext() {
        return in.hasMore();
    }

    public boolean next() {
        if (!in.hasMore()) {
            return false;
        }
        start = in.position();
        head = in.varint();
        changeAt = in.skip(in.varint());
        return true;
    }

    public int number() {
        return (int) (head >>> 1);
    }

    /** As {@code Result.more}. */
    public boolean more() {
        return (head & 1) != 0;
    }

    /** Where the result starts, with its head. */
    public int start() {
        return start;
    }

    public int changeAt() {
        return changeAt;
    }

    public int end() {
        return in.position();
    }
}
