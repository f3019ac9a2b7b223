package io.starling.server.api.exchange;

import com.fasterxml.jackson.core.JsonGenerator;
import io.starling.server.api.json.Json;
import io.starling.server.api.json.ResultWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** Writes JSON and hands it on in pieces, so that a line of any length takes little memory. */
public final class LineOutput {
    public static final int PIECE_BYTES = 64 << 10;

    public interface Sink {
        void accept(byte[] piece) throws IOException;
    }

    public final JsonGenerator json;
    public final ResultWriter results;
    private final Sink sink;
    private ByteArrayOutputStream buffer = new ByteArrayOutputStream();

    public LineOutput(Sink sink) throws IOException {
        this.sink = sink;
        json = Json.generator(new OutputStream() {
            @Override
            public void write(int value) {
                buffer.write(value);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                buffer.write(bytes, offset, length);
                if (buffer.size() >= PIECE_BYTES) {
                    byte[] piece = buffer.toByteArray();
                    buffer.reset();
                    sink.accept(piece);
                }
            }
        });
        results = new ResultWriter(json);
    }

    /** Hands on all that has been written. */
    public void push() throws IOException {
        byte[] piece = rest();
        if (piece.length > 0) {
            sink.accept(piece);
        }
    }

    /** Hands on the rest, and gives the generator's buffers to the next output on this thread. */
    public void close() throws IOException {
        push();
        json.close();
    }

    /** Takes what the sink has not been given. */
    public byte[] rest() throws IOException {
        json.flush();
        byte[] rest = buffer.toByteArray();
        buffer = new ByteArrayOutputStream();
        return rest;
    }
}
