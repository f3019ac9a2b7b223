package io.starling.server.api.exchange;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.starling.model.Limits;
import java.io.ByteArrayOutputStream;
import java.util.function.Consumer;

/** Gathers a body that is one JSON object. */
public final class WholeBody implements Body {
    /** A growing array may be twice its contents, and is copied once more at the end. */
    static final int COPIES = 3;

    /** So much is allowed to every request, so that small ones go on while large ones have used up the budget. */
    public static final int FREE_BYTES = 4 << 10;

    private final Exchange exchange;
    private final Consumer<byte[]> reader;
    private ByteArrayOutputStream gathered = new ByteArrayOutputStream();

    public WholeBody(Exchange exchange, Consumer<byte[]> reader) {
        this.exchange = exchange;
        this.reader = reader;
        long length = HttpUtil.getContentLength(exchange.request, 0L);
        checkLength(length);
        exchange.setBodyAwaited(true);
        // One that cannot fit is refused before any of it is gathered.
        if (length > FREE_BYTES) {
            if (!exchange.memory.take(COPIES * length)) {
                throw Refusal.unavailable(exchange.memory.refusal());
            }
            exchange.memory.give(COPIES * length);
        }
    }

    @Override
    public void chunk(byte[] bytes) {
        int length = gathered.size() + bytes.length;
        checkLength(length);
        if (!exchange.memory.add((long) COPIES * bytes.length) && length > FREE_BYTES) {
            throw Refusal.unavailable(exchange.memory.refusal());
        }
        gathered.writeBytes(bytes);
    }

    @Override
    public long begunBytes() {
        return gathered.size();
    }

    @Override
    public void end() {
        exchange.setBodyAwaited(false);
        byte[] whole = gathered.toByteArray();
        gathered = new ByteArrayOutputStream();
        exchange.parse(whole.length, () -> reader.accept(whole));
    }

    private static void checkLength(long bytes) {
        if (bytes > Limits.MESSAGE_BYTES) {
            throw new Refusal(
                    HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
                    "the body is over the limit of " + Limits.MESSAGE_BYTES + " bytes");
        }
    }
}
