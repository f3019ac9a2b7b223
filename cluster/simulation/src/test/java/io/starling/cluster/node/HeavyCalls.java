package io.starling.cluster.node;

import com.google.protobuf.ByteString;
import io.starling.api.v1.DeleteSpaceRequest;
import io.starling.api.v1.EventsRequest;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.FencesAtRequest;
import io.starling.api.v1.Forwarder;
import io.starling.api.v1.Query;
import io.starling.api.v1.Space;
import io.starling.api.v1.VouchRequest;
import io.starling.api.v1.WatchRequest;
import io.starling.api.v1.Watermark;
import io.starling.api.v1.WriteRequest;
import io.starling.client.Queries;
import io.starling.client.Writes;
import io.starling.cluster.port.FencePort;
import io.starling.cluster.port.MapPort;
import io.starling.cluster.port.Ports;
import io.starling.cluster.port.QueryPort;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.WritePort;
import io.starling.model.Limits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A heavy call for each way into a node's actors, with the HTTP operations and gRPC methods that go that way. */
final class HeavyCalls {
    static final int CARS = 10_000;
    static final int FENCES = 3_000;
    static final int SPACES = 1_000;

    /** These have no input whose size a caller chooses, or reach no actor. */
    static final List<String> LIGHT =
            List.of("init", "drain", "Init", "Recover", "Drain", "Upgrade", "ready", "metrics");

    private static final int LONG_WATCHES = 50;
    private static final Query CITY = Queries.circle(13, 52, 30_000).build();

    /**
     * @param routes their names, with spaces between
     * @param standing what is watched from before the calls until after them
     */
    record Way(String routes, int callers, Call call, List<Query> standing) {
        Way(String routes, int callers, Call call) {
            this(routes, callers, call, List.of());
        }

        @Override
        public String toString() {
            return routes;
        }
    }

    interface Call {
        void make(Ports ports, Caller caller);
    }

    /** It takes any outcome, and reads nothing of it. */
    static final class Caller implements QueryPort.Subscriber {
        private final List<Runnable> closers = new ArrayList<>();
        private boolean gone;
        private boolean heard;

        boolean hasHeard() {
            return heard;
        }

        void hangUp() {
            gone = true;
            closers.forEach(Runnable::run);
            closers.clear();
        }

        void hear(Object outcome) {
            heard = true;
        }

        <T> Reply<T> reply() {
            return new Reply<>() {
                @Override
                public void done(T value) {
                    hear(value);
                }

                @Override
                public void unavailable(String reason) {
                    hear(reason);
                }

                @Override
                public boolean isAbandoned() {
                    return gone;
                }
            };
        }

        void watch(Ports ports, List<Query> queries) {
            var request = WatchRequest.newBuilder().setPacked(true);
            queries.forEach(query -> request.addOpsBuilder()
                    .getWatchBuilder()
                    .setName("q" + request.getOpsCount())
                    .setQuery(query));
            QueryPort.Stream stream = ports.queries().open(this);
            closers.add(stream::close);
            stream.submit(request.build());
        }

        @Override
        public void frame(ByteString frame) {
            hear(frame);
        }

        @Override
        public long backlogBytes() {
            return 0;
        }

        @Override
        public void ended(String reason) {
            hear(reason);
        }
    }

    private HeavyCalls() {}

    static List<Way> all() {
        WriteRequest reports = reports();
        WriteRequest named = reports.toBuilder().setWaitingMs(1).build();
        WriteRequest word =
                WriteRequest.newBuilder().setSender(1).setHoldingMs(1).build();
        List<FenceOp> puts = puts();
        List<Query> nearest = nearest(Limits.BATCH_QUERIES, 10);
        List<Query> centred = Stream.concat(
                        IntStream.range(0, Limits.CENTRED_QUERIES_IN_BATCH)
                                .mapToObj(car ->
                                        Queries.nearestTo("car-" + car, 100).build()),
                        Stream.of(outline(Limits.CORNERS)))
                .toList();
        var recall = VouchRequest.newBuilder()
                .addWatermarks(Watermark.newBuilder().setSource("s").setRecall(true))
                .build();
        var forwarder = Forwarder.newBuilder()
                .setName("f")
                .setChannel("c")
                .setVersion(1)
                .build();
        var crowded = FencesAtRequest.newBuilder().setLon(5).setLat(5).build();
        return List.of(
                new Way("write Write", 20, (at, caller) -> at.writes().write(reports, caller::hear)),
                new Way("nameWaiting", 20, (at, caller) -> at.writes().write(named, caller::hear)),
                new Way("tellWaiting", 300, (at, caller) -> at.writes().write(word, caller::hear)),
                new Way("getObject Get", 300, (at, caller) -> at.writes().get("car-1", caller.reply())),
                new Way(
                        "vouch Vouch retireSource RetireSource",
                        300,
                        (at, caller) -> at.writes().vouch(recall, caller.reply())),
                new Way("Export", 30, HeavyCalls::export),
                new Way("query Query", 100, (at, caller) -> at.queries().query(CITY, caller.reply())),
                new Way(
                        "Ask",
                        1,
                        (at, caller) -> nearest.forEach(each -> at.queries().query(each, caller.reply()))),
                new Way("queryAll", 10, (at, caller) -> at.queries().queryAll(nearest, caller.reply())),
                new Way("QueryAll", 2, (at, caller) -> at.queries().queryAll(centred, caller.reply())),
                new Way("watch watchOnWebSocket", 100, (at, caller) -> caller.watch(at, List.of(CITY))),
                new Way("steer Watch", 3, (at, caller) -> caller.watch(at, nearest)),
                new Way(
                        "listWatches ListWatches",
                        300,
                        (at, caller) -> at.queries().listWatches(Limits.LISTED_WATCHES, caller.reply()),
                        Collections.nCopies(LONG_WATCHES, longDefinition())),
                new Way(
                        "endWatch EndWatch",
                        300,
                        (at, caller) -> at.queries().endWatch("000000000000-1-1", caller.reply())),
                new Way(
                        "changeFences ChangeFences",
                        10,
                        (at, caller) -> at.fences().change(puts, caller::hear)),
                new Way(
                        "listFences ListFences",
                        300,
                        (at, caller) -> at.fences().list("", "", caller.reply())),
                new Way("getFence", 300, (at, caller) -> at.fences().list("", "city", caller.reply())),
                new Way("FencesAt", 300, (at, caller) -> at.fences().listAt(crowded, caller.reply())),
                new Way("members Members", 300, (at, caller) -> at.fences().members("city", caller.reply())),
                new Way("events Events", 300, HeavyCalls::events),
                new Way(
                        "saveForwarder SaveForwarder",
                        300,
                        (at, caller) -> at.fences().save(forwarder, caller::hear)),
                new Way(
                        "listForwarders ListForwarders",
                        300,
                        (at, caller) -> at.fences().forwarders(caller.reply())),
                new Way(
                        "listSpaces ListSpaces getSpace",
                        1_000,
                        (at, caller) -> at.spaces().list(caller.reply())),
                new Way(
                        "putSpace PutSpace",
                        300,
                        (at, caller) -> at.spaces()
                                .put(Space.newBuilder().setName("other").build(), caller.reply(), caller::hear)),
                new Way(
                        "deleteSpace DeleteSpace",
                        300,
                        (at, caller) -> at.spaces()
                                .delete(
                                        DeleteSpaceRequest.newBuilder()
                                                .setName("absent")
                                                .build(),
                                        caller.reply())),
                new Way("putMap PutMap", 30, HeavyCalls::putMap),
                new Way("listMaps ListMaps", 300, (at, caller) -> at.maps().list(caller.reply())),
                new Way("deleteMap DeleteMap", 300, (at, caller) -> at.maps().delete("m", 0, caller.reply())),
                new Way("status Status settled", 300, (at, caller) -> at.admin().status(caller.reply())));
    }

    static WriteRequest reports() {
        var request = WriteRequest.newBuilder();
        IntStream.range(0, CARS)
                .forEach(car ->
                        request.addWrites(Writes.update("car-" + car, 1, 13 + car % 100 * 1e-3, 52 + car * 1e-5)));
        return request.build();
    }

    /** One fence holds all cars, and the others lie around one place. */
    static List<FenceOp> puts() {
        return IntStream.range(0, FENCES)
                .mapToObj(number -> FenceOp.newBuilder()
                        .setPut(Fence.newBuilder()
                                .setName(number == 0 ? "city" : "zone-" + number)
                                .setVersion(1)
                                .setChannel("c")
                                .setCircle(
                                        number == 0
                                                ? CITY.getCircle()
                                                : Queries.circle(5, 5, 500).getCircle()))
                        .build())
                .toList();
    }

    private static Query longDefinition() {
        return Queries.circle(3, 3, 10)
                .addAllExclude(IntStream.range(0, Limits.EXCLUDES)
                        .mapToObj(Integer::toHexString)
                        .toList())
                .build();
    }

    private static List<Query> nearest(int count, int k) {
        return IntStream.range(0, count)
                .mapToObj(
                        number -> Queries.nearest(13 + number * 1e-5, 52.05, k).build())
                .toList();
    }

    private static Query outline(int corners) {
        double[] lonLat = IntStream.range(0, corners)
                .mapToDouble(corner -> 2 * Math.PI * (corner % (corners - 1)) / (corners - 1))
                .flatMap(turn -> DoubleStream.of(20 + Math.cos(turn), 40 + Math.sin(turn)))
                .toArray();
        return Queries.within(lonLat).setCount(true).build();
    }

    private static void export(Ports ports, Caller caller) {
        WritePort.Export export = ports.writes().export();
        caller.closers.add(export::close);
        export.next(caller.reply());
    }

    private static void events(Ports ports, Caller caller) {
        FencePort.Events events =
                ports.fences().events(EventsRequest.newBuilder().setChannel("c").build());
        caller.closers.add(events::close);
        events.next(new FencePort.EventsReply(caller.reply(), caller::hear));
    }

    private static void putMap(Ports ports, Caller caller) {
        MapPort.Upload upload = ports.maps().put("m", 0, caller.reply(), caller::hear);
        caller.closers.add(upload::close);
        upload.add(ByteString.copyFrom(new byte[1 << 20]), upload::end);
    }
}
