package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.starling.api.Members;
import io.starling.api.v1.Answer;
import io.starling.api.v1.Center;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.FencesAtRequest;
import io.starling.api.v1.ListedWatch;
import io.starling.api.v1.Member;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Progress;
import io.starling.api.v1.Query;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.WatchFrame;
import io.starling.api.v1.WatchList;
import io.starling.api.v1.WatchRequest;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import io.starling.client.Queries;
import io.starling.client.Writes;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.Encodings;
import io.starling.cluster.port.FencePort;
import io.starling.cluster.port.QueryPort;
import io.starling.cluster.port.Reply;
import io.starling.model.Centres;
import io.starling.model.geo.Degrees;
import io.starling.model.geo.Sphere;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

/** Objects as centres, the fences at a place and the list of watches, on whole nodes. */
class FurtherQuestionsTest {
    private static final int CARS = 400;

    private final SplittableRandom random = new SplittableRandom(1);

    /** Each car's reports, by their snapshots. */
    private final Map<String, TreeMap<Long, Write>> history = new TreeMap<>();

    private Disaster cluster;
    private long seq;

    private final class Listener implements QueryPort.Subscriber {
        final List<Receipt> receipts = new ArrayList<>();
        final Map<Integer, Members> results = new HashMap<>();
        final Map<Integer, Long> exactAt = new HashMap<>();
        final List<Query> queries;
        Progress progress = Progress.getDefaultInstance();
        boolean everStale;

        Listener(String node, boolean packed, List<Query> queries) {
            this.queries = queries;
            var request = WatchRequest.newBuilder().setPacked(packed);
            queries.forEach(query -> request.addOpsBuilder()
                    .getWatchBuilder()
                    .setName("q" + queries.indexOf(query))
                    .setQuery(query)
                    .setMoves(true));
            at(node).open(this).submit(request.build());
        }

        @Override
        public void frame(ByteString bytes) {
            WatchFrame frame = Encodings.parse(WatchFrame.parser(), ByteString.copyFrom(bytes.toByteArray()));
            receipts.addAll(frame.getReceiptsList());
            frame.getResultsList()
                    .forEach(result -> results.computeIfAbsent(result.getNumber(), number -> new Members())
                            .apply(result.getChange()));
            if (frame.hasProgress()) {
                progress = frame.getProgress();
                everStale |= progress.getStale() || progress.getExceptCount() > 0;
                results.keySet().stream()
                        .filter(number -> !progress.getExceptList().contains(number))
                        .forEach(number -> exactAt.put(number, progress.getSnapshot()));
            }
        }

        void check() {
            results.forEach((number, members) -> {
                Center centre = members.heading().getCenter();
                long snapshot = exactAt.get(number);
                assertThat(report(Centres.idOf(queries.get(number)), snapshot - 500_000)
                                .getSeq())
                        .isLessThanOrEqualTo(centre.getSeq());
                if (snapshot == progress.getSnapshot()) {
                    assertThat(members.ranked())
                            .extracting(Member::getId)
                            .isEqualTo(scan(queries.get(number), centre, snapshot));
                }
            });
        }

        @Override
        public long backlogBytes() {
            return 0;
        }

        @Override
        public String client() {
            return "dispatcher";
        }

        @Override
        public void ended(String reason) {}
    }

    @Test
    void aBatchIsExactForCentresThatNeverRest() {
        startWithCars();
        List<Query> queries = new ArrayList<>(centred(30));
        queries.add(Queries.circleAround("car-1", 150).setCount(true).build());
        List<List<Answer>> batches = new ArrayList<>();
        for (int step = 0; step < 300; step++) {
            drive(150);
            if (step % 20 == 0) {
                at("b").queryAll(
                                queries,
                                Reply.of(
                                        all -> batches.add(all.stream()
                                                .map(Answers::decoded)
                                                .toList()),
                                        Assertions::fail));
            }
            cluster.world.runFor(millis(4));
        }
        cluster.world.runFor(millis(500));
        assertThat(batches).hasSize(15);
        for (List<Answer> answers : batches) {
            for (int i = 0; i < queries.size(); i++) {
                Answer answer = answers.get(i);
                Query query = queries.get(i);
                assertThat(answer.getCenter().getSeq())
                        .isEqualTo(report(Centres.idOf(query), answers.get(0).getSnapshot())
                                .getSeq());
                List<String> expected = scan(query, answer.getCenter(), answer.getSnapshot());
                if (query.getCount()) {
                    assertThat(answer.getCount()).isEqualTo(expected.size());
                } else {
                    assertThat(answer.getMembersList().stream()
                                    .sorted(Members.RANK)
                                    .map(Member::getId))
                            .isEqualTo(expected);
                }
            }
        }
        assertThatThrownBy(() -> at("b").queryAll(centred(101), unheard())).hasMessageContaining("limit of 100");
    }

    @Test
    void watchesFollowTheirCentresAndAreStaleRatherThanTrail() {
        startWithCars();
        var listener = new Listener("b", false, centred(100));
        Runnable second = () -> {
            for (int step = 0; step < 20; step++) {
                drive(40);
                cluster.world.runFor(millis(50));
                listener.check();
            }
        };
        second.run();
        second.run();
        assertThat(listener.results).hasSize(100);
        assertThat(listener.everStale).isFalse();

        cluster.world.network().tap((from, to, message) -> message.getLedger().hasFollowReport() ? null : message);
        second.run();
        assertThat(listener.progress.getExceptList()).hasSize(100);

        cluster.world.network().tap((from, to, message) -> message);
        second.run();
        second.run();
        assertThat(listener.progress.getExceptList()).isEmpty();
    }

    @Test
    void theFencesAtAPlaceAreThoseThatAScanFinds() {
        cluster = new Disaster(1, 3);
        List<FenceOp> puts = new ArrayList<>();
        for (int i = 0; i < 3_000; i++) {
            var fence = Fence.newBuilder()
                    .setName("f" + (10_000 + i))
                    .setVersion(1)
                    .setChannel("c")
                    .setFilter(Queries.having("never"));
            double meters = i % 2 == 0 ? 900 : Math.pow(10, random.nextDouble(1, 6));
            fence.setCircle(Queries.circle(near(13), near(52), meters).getCircle());
            puts.add(FenceOp.newBuilder().setPut(fence).build());
        }
        FencePort fences = cluster.nodes.ports("a").fences();
        List<FenceResult> outcomes = new ArrayList<>();
        fences.change(puts, outcomes::addAll);
        cluster.world.runFor(millis(3_000));
        assertThat(outcomes).hasSameSizeAs(puts).allMatch(result -> result.getOutcome() == Outcome.APPLIED);
        for (int ask = 0; ask < 20; ask++) {
            var request = FencesAtRequest.newBuilder()
                    .setLon(near(13 + ask % 4 * 0.05))
                    .setLat(near(52));
            List<String> found = new ArrayList<>();
            for (boolean more = true; more; ) {
                FencePort.Page page = cluster.nodes
                        .<FencePort.Page>ask(reply -> fences.listAt(request.build(), reply))
                        .orElseThrow();
                page.fences().getFencesList().forEach(fence -> found.add(fence.getName()));
                more = page.more();
                request.setAfter(page.lastName());
            }
            assertThat(found)
                    .isEqualTo(puts.stream()
                            .map(FenceOp::getPut)
                            .filter(fence -> meters(
                                            fence.getCircle().getLon(),
                                            fence.getCircle().getLat(),
                                            request.getLon(),
                                            request.getLat())
                                    <= fence.getCircle().getMeters())
                            .map(Fence::getName)
                            .toList());
        }
    }

    @Test
    void theWatchesOfAllGatewaysAreListedByCostAndCanBeEnded() {
        startWithCars();
        Query.Builder area = Queries.within(12, 51, 14, 51, 14, 53, 12, 53, 12, 51);
        List<Query> cheap = List.of(
                Queries.nearest(13.5, 52.5, 1, area.getWithin())
                        .setFilter(Queries.having("none").setMaxAgeSeconds(9))
                        .build(),
                Queries.circleAround("nobody", 5).addExclude("x").build(),
                Queries.ids("nobody").build());
        var present = new Listener("a", false, cheap);
        var packed = new Listener("b", true, List.of(area.build()));
        for (int step = 0; step < 20; step++) {
            drive(100);
            cluster.world.runFor(millis(50));
        }
        assertThat(list(1).getTotal()).isEqualTo(4);
        assertThat(list(1).getWatchesList())
                .singleElement()
                .matches(dearest -> dearest.getGateway().equals("b") && dearest.getCores() > 0);
        List<ListedWatch> all = list(20).getWatchesList();
        assertThat(all)
                .allMatch(each ->
                        each.getCaller().equals("dispatcher") && each.getState().equals("fresh"));
        assertThat(all.subList(1, 4)).extracting(ListedWatch::getDefinition).containsExactlyInAnyOrderElementsOf(cheap);

        assertThat(List.of(end(all.get(0)), end(all.get(1)), end(all.get(1)))).containsExactly(true, true, false);
        cluster.world.runFor(millis(200));
        assertThat(present.receipts)
                .filteredOn(Receipt::getEnds)
                .extracting(Receipt::getName)
                .containsExactly(all.get(1).getName());
        assertThat(packed.receipts).filteredOn(Receipt::getEnds).hasSize(1);
        assertThat(list(20).getTotal()).isEqualTo(2);

        cluster.world
                .network()
                .tap((from, to, message) -> message.hasWatchPoll() && to.node().equals("a") ? null : message);
        assertThat(list(20).getUnansweredList()).containsExactly("a");
        assertThat(cluster.nodes.<Boolean>ask(
                        reply -> at("c").endWatch(all.get(2).getId(), reply)))
                .isEmpty();
    }

    private void startWithCars() {
        cluster = new Disaster(1, 3);
        drive(CARS);
        cluster.world.runFor(millis(1_000));
    }

    /** Each goes some 20 m from where it last was. */
    private void drive(int cars) {
        var request = WriteRequest.newBuilder();
        random.ints(0, CARS).distinct().limit(cars).forEach(car -> {
            Write last = history.containsKey("car-" + car) ? report("car-" + car, Long.MAX_VALUE) : null;
            request.addWrites(Writes.update(
                    "car-" + car,
                    ++seq,
                    last == null ? near(13) : last.getLon() + random.nextDouble(-2e-4, 2e-4),
                    last == null ? near(52) : last.getLat() + random.nextDouble(-2e-4, 2e-4)));
        });
        cluster.nodes.ports("a").writes().write(request.build(), reply -> {
            for (int i = 0; i < cars; i++) {
                assertThat(reply.getOutcomes(i)).isEqualTo(Outcome.APPLIED);
                history.computeIfAbsent(request.getWrites(i).getId(), id -> new TreeMap<>())
                        .merge(
                                reply.getSnapshots(i),
                                request.getWrites(i),
                                (one, other) -> one.getSeq() > other.getSeq() ? one : other);
            }
        });
    }

    private Write report(String id, long snapshot) {
        return history.get(id).floorEntry(snapshot).getValue();
    }

    /** The ids in order of distance. */
    private List<String> scan(Query query, Center centre, long snapshot) {
        ToDoubleFunction<Write> meters =
                car -> meters(centre.getLonE7() / 1e7, centre.getLatE7() / 1e7, car.getLon(), car.getLat());
        return history.keySet().stream()
                .filter(id -> !id.equals(Centres.idOf(query)))
                .map(id -> report(id, snapshot))
                .filter(car -> query.hasNearest()
                        || meters.applyAsDouble(car) <= query.getCircle().getMeters())
                .sorted(Comparator.comparingDouble(meters))
                .limit(query.hasNearest() ? query.getNearest().getK() : CARS)
                .map(Write::getId)
                .toList();
    }

    private static List<Query> centred(int count) {
        return IntStream.range(0, count)
                .mapToObj(car -> (car % 3 == 0
                                ? Queries.circleAround("car-" + car, 100)
                                : Queries.nearestTo("car-" + car, 1 + car % 20))
                        .build())
                .toList();
    }

    private static double meters(double lon, double lat, double otherLon, double otherLat) {
        return Sphere.meters(Degrees.toE7(lon), Degrees.toE7(lat), Degrees.toE7(otherLon), Degrees.toE7(otherLat));
    }

    private double near(double degrees) {
        return degrees + random.nextDouble(-0.003, 0.003);
    }

    private WatchList list(int limit) {
        return cluster.nodes
                .<WatchList>ask(reply -> at("c").listWatches(limit, reply))
                .orElseThrow();
    }

    private boolean end(ListedWatch watch) {
        return cluster.nodes
                .<Boolean>ask(reply -> at("c").endWatch(watch.getId(), reply))
                .orElseThrow();
    }

    private QueryPort at(String node) {
        return cluster.nodes.ports(node).queries();
    }

    private static <T> Reply<T> unheard() {
        return Reply.of(value -> Assertions.fail("answered"), Assertions::fail);
    }
}
