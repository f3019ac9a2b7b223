package io.starling.server.api.standby;

import io.netty.buffer.ByteBuf;
import io.starling.server.api.intake.Connection;
import io.starling.server.api.json.ByteBuilder;
import io.starling.server.api.standby.KeptWrites.Form;

/** Cuts a body of live writes into whole lines or gRPC messages, and has those kept. Only its caller's loop may call. */
final class PassedBody {
    /** Before each message: whether it is compressed, and its length. */
    private static final int PREFIX_BYTES = 1 + Integer.BYTES;

    private final String space;
    private final Form form;
    private final Connection caller;
    private final KeptWrites kept;
    private final ByteBuilder begun = new ByteBuilder();
    private boolean unreadable;
    private long prefix;
    private int prefixBytes;
    private long restBytes;

    PassedBody(String space, Form form, Connection caller, KeptWrites kept) {
        this.space = space;
        this.form = form;
        this.caller = caller;
        this.kept = kept;
    }

    void take(ByteBuf bytes) {
        if (form == Form.MESSAGE) {
            takeMessages(bytes);
            return;
        }
        int lastEnd = bytes.indexOf(bytes.writerIndex(), bytes.readerIndex(), (byte) '\n');
        if (lastEnd >= 0) {
            gather(bytes, lastEnd + 1 - bytes.readerIndex());
            cut();
        }
        gather(bytes, bytes.readableBytes());
    }

    /** The last line needs no line end. */
    void end() {
        if (form == Form.LINES) {
            cut();
        }
        forget();
    }

    /** Its connection is over. If the gateway had held that up, or this node had stalled for long, more of it has arrived than was read. */
    void onCutOff() {
        if (!caller.isReading() || caller.hasLostBytes()) {
            kept.writers.open(space, caller.earliestNanos()).fail();
        }
        forget();
    }

    private void takeMessages(ByteBuf bytes) {
        while (bytes.isReadable()) {
            if (prefixBytes < PREFIX_BYTES) {
                prefix = prefix << Byte.SIZE | bytes.readUnsignedByte();
                prefixBytes++;
                restBytes = Integer.toUnsignedLong((int) prefix);
                unreadable = prefix != restBytes;
            } else {
                int count = (int) Math.min(restBytes, bytes.readableBytes());
                restBytes -= count;
                gather(bytes, count);
            }
            if (prefixBytes == PREFIX_BYTES && restBytes == 0) {
                cut();
                prefix = 0;
                prefixBytes = 0;
            }
        }
    }

    private void gather(ByteBuf bytes, int count) {
        unreadable = unreadable || (count > 0 && !kept.memory.take(count));
        if (unreadable) {
            bytes.skipBytes(count);
        } else {
            int from = begun.size();
            begun.extend(count);
            bytes.readBytes(begun.array(), from, count);
        }
    }

    private void cut() {
        if (unreadable) {
            kept.keepUnread(space, caller);
        } else if (begun.size() > 0) {
            kept.keep(space, caller, form, begun.toArray());
        }
        forget();
    }

    private void forget() {
        kept.memory.give(begun.size());
        begun.clear(0);
        unreadable = false;
    }
}
