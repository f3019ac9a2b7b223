package io.starling.verify.drive;

import io.grpc.stub.ClientCallStreamObserver;
import io.starling.api.v1.Query;
import io.starling.api.v1.Watch;
import io.starling.api.v1.WatchFrame;
import io.starling.api.v1.WatchOp;
import io.starling.api.v1.WatchRequest;
import io.starling.verify.history.Event;
import io.starling.verify.history.Event.Kind;
import org.jspecify.annotations.Nullable;

/** A stream of standing queries at one gateway: the whole fleet, some that stay, and some that keep being replaced. */
final class GatewayWatch {
    private static final int QUERIES = 8;
    private static final int RESTLESS = 4;

    /** The sending side of a stream. */
    interface Link {
        void send(WatchRequest request);

        void cancel();
    }

    private final Gateway gateway;
    private final boolean overWebSocket;
    private final String source;
    private final Loop loop;
    private final Inputs inputs;
    private @Nullable Link stream;
    private int generation;
    private long heardMicros;
    private long pings;
    private long versions;

    GatewayWatch(Gateway gateway, Inputs inputs, boolean overWebSocket) {
        this.overWebSocket = overWebSocket;
        source = gateway.address + (overWebSocket ? Event.WEB_SOCKET : "");
        this.gateway = gateway;
        this.loop = gateway.loop;
        this.inputs = inputs;
    }

    void tick() {
        if (stream != null && loop.nowMicros() - heardMicros > Gateway.PATIENCE_SECONDS * 1_000_000) {
            drop();
            if (!overWebSocket) {
                gateway.channel.enterIdle(); // The connection may be dead without a reset.
            }
        }
        var request = WatchRequest.newBuilder();
        if (stream == null) {
            stream = open();
            request.addOps(watch("fleet", inputs.fleet(), true));
            for (int i = 0; i < QUERIES; i++) {
                request.addOps(watch("q" + i, inputs.query(), inputs.chance(0.5)));
            }
        } else if (!overWebSocket && inputs.chance(0.02)) {
            request.addOps(watch("crowd", inputs.crowd(), inputs.chance(0.3)));
        } else if (inputs.chance(0.3)) {
            String name = "q" + inputs.random.nextInt(RESTLESS);
            if (inputs.chance(0.3)) {
                request.addOps(WatchOp.newBuilder().setUnwatch(name));
            }
            request.addOps(watch(name, inputs.query(), inputs.chance(0.5)));
        }
        WatchRequest built =
                request.addOps(WatchOp.newBuilder().setPing(++pings)).build();
        long now = loop.nowMicros();
        loop.record(Event.of(Kind.WATCH_SENT, source, now, now, built, WatchFrame.getDefaultInstance()));
        stream.send(built);
    }

    private Link open() {
        int mine = generation;
        var strangers = new Strangers(inputs.tag);
        heardMicros = loop.nowMicros();
        loop.note(Kind.WATCH_OPEN, source, "");
        var frames = new Replies<WatchFrame>(
                frame -> {
                    if (mine == generation) {
                        heardMicros = loop.nowMicros();
                        loop.record(Event.of(
                                Kind.WATCH_FRAME,
                                source,
                                heardMicros,
                                heardMicros,
                                WatchRequest.getDefaultInstance(),
                                strangers.removeFrom(frame)));
                    }
                },
                status -> {
                    if (mine == generation) {
                        drop();
                    }
                });
        return overWebSocket ? new SocketWatch(gateway, frames) : call(frames);
    }

    private Link call(Replies<WatchFrame> frames) {
        gateway.channel.resetConnectBackoff();
        var call = (ClientCallStreamObserver<WatchRequest>) gateway.stub.watch(frames);
        return new Link() {
            @Override
            public void send(WatchRequest request) {
                call.onNext(request);
            }

            @Override
            public void cancel() {
                call.cancel("Given up", null);
            }
        };
    }

    void drop() {
        generation++;
        if (stream != null) {
            stream.cancel();
            stream = null;
        }
    }

    /** A line does not say which snapshot its members reported at, so it can be judged only if they are current. */
    private WatchOp watch(String name, Query query, boolean moves) {
        return WatchOp.newBuilder()
                .setWatch(Watch.newBuilder()
                        .setName(name)
                        .setVersion(++versions)
                        .setQuery(query)
                        .setMoves(moves || overWebSocket))
                .build();
    }
}
