package io.starling.cli.fences;

import io.starling.api.v1.FenceEvent;
import io.starling.server.api.json.ByteBuilder;
import io.starling.server.api.json.FenceJson;
import java.io.IOException;
import java.util.List;

/** Where a forwarder delivers events. */
public interface Sink extends AutoCloseable {
    /** Returns once the receiver has all of them. After an {@link IOException} it may have some, and gets all again. */
    void deliver(List<FenceEvent> events) throws IOException, InterruptedException;

    /** Each delivery may change it, also one that fails. */
    default int mostAtOnce() {
        return Integer.MAX_VALUE;
    }

    @Override
    default void close() {}

    /** Adds the event's line, as {@code /v1/events} has it. */
    static ByteBuilder addLine(FenceEvent event, ByteBuilder out) {
        byte[] encoded = event.toByteArray();
        new FenceJson().event(encoded, 0, encoded.length, ByteBuilder.ascii(event.getCursor()), out);
        return out;
    }
}
