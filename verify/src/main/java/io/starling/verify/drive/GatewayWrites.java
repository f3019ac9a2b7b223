package io.starling.verify.drive;

import io.grpc.Metadata;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.MetadataUtils;
import io.starling.api.WriteHeaders;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.verify.history.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A stream of writes to one gateway. A reply is recorded even when the writer has stopped waiting for it. */
final class GatewayWrites implements Route {
    /** A gateway rejects this by itself and at once, which shows that the request before it has arrived. */
    private static final Write NAMELESS = Write.getDefaultInstance();

    private static final long TOO_LATE_MILLIS = 10;

    private static final class Open {
        final WriteRequest request;
        final long sent;
        final Consumer<Outcome> whenKnown;
        long reached = Long.MAX_VALUE;

        Open(WriteRequest request, long sent, Consumer<Outcome> whenKnown) {
            this.request = request;
            this.sent = sent;
            this.whenKnown = whenKnown;
        }
    }

    private final Gateway gateway;
    private final Failover cluster;
    private final Loop loop;
    private final TreeMap<Long, Open> open = new TreeMap<>();
    private @Nullable ClientCallStreamObserver<WriteRequest> stream;
    private long numbers;
    private int generation;

    GatewayWrites(Gateway gateway, Failover cluster) {
        this.cluster = cluster;
        this.gateway = gateway;
        this.loop = gateway.loop;
    }

    @Override
    public void write(List<Write> writes, Consumer<Outcome> whenKnown) {
        var request = WriteRequest.newBuilder().addAllWrites(writes);
        if (gateway.needsStamps(cluster)) {
            request.setSent(gateway.time().orElse(0));
        }
        send(request, whenKnown);
    }

    /** Sends the writes past their deadline, so that the gateway refuses them. The first call only learns its clock. */
    void writeTooLate(List<Write> writes, Consumer<Outcome> whenKnown) {
        var request = WriteRequest.newBuilder().addAllWrites(writes).setSent(0);
        gateway.time()
                .ifPresent(now -> request.setSent(now - 2 * TOO_LATE_MILLIS).setDeadline(now - TOO_LATE_MILLIS));
        send(request, whenKnown);
    }

    private void send(WriteRequest.Builder draft, Consumer<Outcome> whenKnown) {
        if (!open.isEmpty()
                && loop.nowMicros() - open.firstEntry().getValue().sent > Gateway.PATIENCE_SECONDS * 1_000_000) {
            giveUp();
        }
        var request = draft.setNumber(++numbers).build();
        var waiting = new Open(request, loop.nowMicros(), Route.once(loop, whenKnown));
        open.put(request.getNumber(), waiting);
        var to = stream();
        to.onNext(request);
        to.onNext(WriteRequest.newBuilder()
                .setNumber(++numbers)
                .addWrites(NAMELESS)
                .build());
    }

    @Override
    public void giveUp() {
        generation++;
        if (stream != null) {
            stream.cancel("Given up", null);
            stream = null;
        }
        var lost = new ArrayList<>(open.values());
        open.clear();
        for (Open waiting : lost) {
            loop.record(event(waiting, WriteReply.getDefaultInstance()).withNote("no reply"));
            waiting.whenKnown.accept(Outcome.UNKNOWN);
        }
    }

    private ClientCallStreamObserver<WriteRequest> stream() {
        if (stream == null) {
            int mine = generation;
            var headers = new Metadata();
            headers.put(WriteHeaders.MAY_REPEAT, String.valueOf(!cluster.isNode(gateway.address)));
            stream = (ClientCallStreamObserver<WriteRequest>) gateway.stub
                    .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
                    .write(new Replies<WriteReply>(this::onReply, status -> {
                        if (mine == generation) {
                            giveUp();
                        }
                    }));
        }
        return stream;
    }

    private void onReply(WriteReply reply) {
        long now = loop.nowMicros();
        if (reply.getTime() != 0) {
            gateway.onTime(reply.getTime());
        }
        open.headMap(reply.getNumber(), true)
                .values()
                .forEach(earlier -> earlier.reached = Math.min(earlier.reached, now));
        Open waiting = open.remove(reply.getNumber());
        if (waiting != null) {
            loop.record(event(waiting, reply).reachedBy(waiting.reached));
            waiting.whenKnown.accept(reply.getOutcomes(waiting.request.getWritesCount() - 1));
        }
    }

    private Event event(Open waiting, WriteReply reply) {
        return Event.of(Event.Kind.WRITE, gateway.address, waiting.sent, loop.nowMicros(), waiting.request, reply);
    }
}
