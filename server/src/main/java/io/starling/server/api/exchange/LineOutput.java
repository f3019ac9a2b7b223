package io.starling.server.api.exchange;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.util.concurrent.FastThreadLocal;
import io.starling.server.api.json.ByteBuilder;
import io.starling.server.api.json.Json;
import io.starling.server.api.json.ResultWriter;
import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Gathers JSON and hands it on in pieces, so that a line of any length takes little memory. It uses its thread's buffer, so
 * it must be finished before that thread makes another.
 */
public final class LineOutput {
    public static final int PIECE_BYTES = 64 << 10;

    private static final FastThreadLocal<ByteBuilder> BUFFER = new FastThreadLocal<>() {
        @Override
        protected ByteBuilder initialValue() {
            return new ByteBuilder();
        }
    };

    public interface Sink {
        /** The bytes are valid only during the call. */
        void accept(byte[] piece, int length) throws IOException;
    }

    private final Sink sink;
    private final ByteBuilder buffer = BUFFER.get().clear(4 * PIECE_BYTES);
    private @Nullable JsonGenerator json;

    public LineOutput(Sink sink) {
        this.sink = sink;
    }

    /** Where to write next. Ask again for each line or member, since that is when a full piece leaves. */
    public ByteBuilder next() throws IOException {
        if (buffer.size() >= PIECE_BYTES) {
            sink.accept(buffer.array(), buffer.size());
            buffer.clear();
        }
        return buffer;
    }

    /** For the last of what is written. */
    public ResultWriter results() throws IOException {
        if (json == null) {
            json = Json.generator(new OutputStream() {
                @Override
                public void write(int value) throws IOException {
                    next().add(value);
                }

                @Override
                public void write(byte[] bytes, int offset, int length) throws IOException {
                    next().add(bytes, offset, offset + length);
                }
            });
        }
        return new ResultWriter(json);
    }

    /** Hands on what is left, if anything is. */
    public void finish() throws IOException {
        finish((rest, length) -> {
            if (length > 0) {
                sink.accept(rest, length);
            }
        });
    }

    /** Gives what is left to another sink, even if that is nothing. */
    public void finish(Sink last) throws IOException {
        if (json != null) {
            json.close();
        }
        last.accept(buffer.array(), buffer.size());
    }
}
