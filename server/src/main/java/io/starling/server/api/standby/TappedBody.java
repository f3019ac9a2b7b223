package io.starling.server.api.standby;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.intake.Connection;
import io.starling.server.api.standby.KeptWrites.Form;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a body of live writes into whole lines or gRPC messages, and has those kept. While nobody keeps them, it holds only the one
 * that has begun. Only its caller's loop may call.
 */
final class TappedBody {
    /** Before each message: whether it is compressed, and its length. */
    private static final int PREFIX_BYTES = 1 + Integer.BYTES;

    final String space;
    final @Nullable String authorization;

    private final Form form;
    private final Connection caller;
    private final Budget.Account memory;
    private @Nullable ByteBuf begun;
    private boolean unreadable;
    private long prefix;
    private int prefixBytes;
    private long restBytes;

    TappedBody(String space, @Nullable String authorization, Form form, Connection caller, Budget.Account memory) {
        this.space = space;
        this.authorization = authorization;
        this.form = form;
        this.caller = caller;
        this.memory = memory;
    }

    /** @param kept gets the writes that are whole with these bytes */
    void take(ByteBuf bytes, @Nullable KeptWrites kept) {
        if (form == Form.MESSAGE) {
            takeMessages(bytes, kept);
            return;
        }
        int lastEnd = bytes.indexOf(bytes.writerIndex(), bytes.readerIndex(), (byte) '\n');
        if (lastEnd >= 0) {
            gather(bytes, lastEnd + 1 - bytes.readerIndex(), kept != null);
            cut(kept);
        }
        gather(bytes, bytes.readableBytes(), true);
    }

    /** The last line needs no line end. */
    void end(@Nullable KeptWrites kept) {
        cut(form == Form.LINES ? kept : null);
    }

    private void takeMessages(ByteBuf bytes, @Nullable KeptWrites kept) {
        while (bytes.isReadable()) {
            if (prefixBytes < PREFIX_BYTES) {
                prefix = prefix << Byte.SIZE | bytes.readUnsignedByte();
                prefixBytes++;
                restBytes = Integer.toUnsignedLong((int) prefix);
                unreadable = prefix != restBytes;
            } else {
                int count = (int) Math.min(restBytes, bytes.readableBytes());
                restBytes -= count;
                gather(bytes, count, kept != null || restBytes > 0);
            }
            if (prefixBytes == PREFIX_BYTES && restBytes == 0) {
                cut(kept);
                prefix = 0;
                prefixBytes = 0;
            }
        }
    }

    private void gather(ByteBuf bytes, int count, boolean isWanted) {
        boolean copies = isWanted && count > 0;
        unreadable = unreadable || (copies && !memory.take(count));
        if (unreadable || !copies) {
            bytes.skipBytes(count);
            return;
        }
        if (begun == null) {
            // Room for the next few frames too, so that a usual message is copied once.
            begun = caller.alloc().buffer(count + (int) Math.min(restBytes, 7L * count));
        }
        begun.writeBytes(bytes, count);
    }

    private void cut(@Nullable KeptWrites kept) {
        if (kept != null && unreadable) {
            kept.keepUnread(space, caller);
        } else if (kept != null && begun != null) {
            kept.keep(space, caller, form, ByteBufUtil.getBytes(begun));
        }
        if (begun != null) {
            memory.give(begun.readableBytes());
            begun.release();
            begun = null;
        }
        unreadable = false;
    }
}
