package io.starling.server.api.exchange;

import com.google.common.primitives.Bytes;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.starling.model.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Gathers a body that is one JSON object. */
public final class WholeBody implements Body {
    /** The chunks, the whole, and what is parsed from it. */
    static final int COPIES = 3;

    /** So much is allowed to every request, so that small ones go on while large ones have used up the budget. */
    public static final int FREE_BYTES = 4 << 10;

    private final Exchange exchange;
    private final Consumer<byte[]> reader;
    private final List<byte[]> chunks = new ArrayList<>(1);
    private int length;

    public WholeBody(Exchange exchange, Consumer<byte[]> reader) {
        this.exchange = exchange;
        this.reader = reader;
        long announced = HttpUtil.getContentLength(exchange.request, 0L);
        checkLength(announced);
        exchange.setBodyAwaited(true);
        // One that cannot fit is refused before any of it is gathered.
        if (announced > FREE_BYTES) {
            if (!exchange.memory.take(COPIES * announced)) {
                throw Refusal.unavailable(exchange.memory.refusal());
            }
            exchange.memory.give(COPIES * announced);
        }
    }

    @Override
    public void chunk(byte[] bytes) {
        length += bytes.length;
        checkLength(length);
        if (!exchange.memory.add((long) COPIES * bytes.length) && length > FREE_BYTES) {
            throw Refusal.unavailable(exchange.memory.refusal());
        }
        chunks.add(bytes);
    }

    @Override
    public long begunBytes() {
        return length;
    }

    @Override
    public void end() {
        exchange.setBodyAwaited(false);
        exchange.parse(length, () -> {
            byte[] whole = Bytes.concat(chunks.toArray(byte[][]::new));
            chunks.clear();
            reader.accept(whole);
        });
    }

    private static void checkLength(long bytes) {
        if (bytes > Limits.MESSAGE_BYTES) {
            throw new Refusal(
                    HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
                    "the body is over the limit of " + Limits.MESSAGE_BYTES + " bytes");
        }
    }
}
