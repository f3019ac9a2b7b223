package io.starling.verify.drive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.verify.history.Event;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Writes as JSON, each on a connection of its own. It learns when a write reached the gateway's machine, whether or not
 * the gateway has read it: the line is followed by more blanks than the socket's buffer holds, and those can be sent
 * only once the other kernel has acknowledged the line.
 */
final class HttpWrites implements Route {
    private static final int SOCKET_BYTES = 4 << 10;
    private static final byte[] BLANKS = " ".repeat(4 * SOCKET_BYTES).getBytes(UTF_8);
    private static final int BLANK_WRITES = 2;
    private static final String FILLER = "{}\n";

    private final class Open {
        final WriteRequest request;
        final long sent = loop.nowMicros();
        final boolean direct = cluster.isNode(gateway.address);
        final OptionalLong stamp = gateway.needsStamps(cluster) ? gateway.time() : OptionalLong.empty();
        volatile long reached = Long.MAX_VALUE;

        Open(List<Write> writes) {
            request = WriteRequest.newBuilder().addAllWrites(writes).build();
        }
    }

    private final Gateway gateway;
    private final Loop loop;
    private final Failover cluster;
    private final Executor threads;
    private final IntSupplier fillerLines;
    private final Set<Open> open = new LinkedHashSet<>();

    /** @param fillerLines how many bad lines go before the next write, to keep the gateway from reading it */
    HttpWrites(Gateway gateway, Failover cluster, Executor threads, IntSupplier fillerLines) {
        this.gateway = gateway;
        this.loop = gateway.loop;
        this.cluster = cluster;
        this.threads = threads;
        this.fillerLines = fillerLines;
    }

    @Override
    public void write(List<Write> writes, Consumer<Outcome> whenKnown) {
        var waiting = new Open(writes);
        open.add(waiting);
        Consumer<Outcome> tell = Route.once(loop, whenKnown);
        int filler = fillerLines.getAsInt();
        threads.execute(() -> {
            WriteReply reply = exchange(waiting, filler);
            loop.execute(() -> {
                record(waiting, reply);
                tell.accept(reply == null ? Outcome.UNKNOWN : reply.getOutcomes(writes.size() - 1));
            });
        });
    }

    @Override
    public void giveUp() {
        new ArrayList<>(open).forEach(waiting -> record(waiting, null));
    }

    private void record(Open waiting, @Nullable WriteReply reply) {
        if (!open.remove(waiting)) {
            return;
        }
        long now = loop.nowMicros();
        Event event = Event.of(
                Event.Kind.WRITE,
                gateway.address,
                waiting.sent,
                now,
                waiting.request,
                reply == null ? WriteReply.getDefaultInstance() : reply);
        loop.record(reply == null ? event.withNote("no reply") : event.reachedBy(Math.min(waiting.reached, now)));
    }

    /** Returns null unless every write got its line. */
    private @Nullable WriteReply exchange(Open waiting, int filler) {
        String lines =
                waiting.request.getWritesList().stream().map(JsonForms::line).collect(Collectors.joining());
        byte[] body = (FILLER.repeat(filler) + lines).getBytes(UTF_8);
        try (Socket socket = gateway.connect(SOCKET_BYTES)) {
            OutputStream out = socket.getOutputStream();
            out.write(gateway.head(
                            "/v1/write", body.length + BLANK_WRITES * BLANKS.length, !waiting.direct, waiting.stamp)
                    .getBytes(UTF_8));
            out.write(body);
            for (int i = 0; i < BLANK_WRITES; i++) {
                out.write(BLANKS);
            }
            if (waiting.direct) {
                waiting.reached = loop.nowMicros();
            }
            var reply = WriteReply.newBuilder();
            new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))
                    .lines()
                    .filter(line -> line.startsWith("{\"id\":\""))
                    .forEach(line -> JsonForms.addOutcome(JsonForms.parse(line), reply));
            return reply.getOutcomesCount() == waiting.request.getWritesCount() ? reply.build() : null;
        } catch (IOException | UncheckedIOException lost) {
            return null;
        }
    }
}
