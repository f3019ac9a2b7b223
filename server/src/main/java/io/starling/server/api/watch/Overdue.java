package io.starling.server.api.watch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.starling.server.api.json.ByteBuilder;

/** Marks lines stale that have turned late after they were made. Their length stays, since they may be framed already. */
final class Overdue {
    /** No string can hold it, since its quotes would be escaped. */
    private static final byte[] FRESH = ByteBuilder.ascii(",\"stale\":false");

    private static final byte[] STALE = ByteBuilder.ascii(",\"stale\":true ");

    private Overdue() {}

    static void mark(ByteBuf lines) {
        ByteBuf fresh = Unpooled.wrappedBuffer(FRESH);
        ByteBuf rest = lines.duplicate();
        for (int at = ByteBufUtil.indexOf(fresh, rest); at >= 0; at = ByteBufUtil.indexOf(fresh, rest)) {
            rest.setBytes(at, STALE).readerIndex(at + STALE.length);
        }
    }
}
