package io.starling.cluster.tickets;

import static com.google.common.base.Preconditions.checkState;
import static io.starling.cluster.sim.World.millis;
import static io.starling.cluster.tickets.Senders.mark;
import static io.starling.cluster.tickets.Senders.request;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Answer;
import io.starling.api.v1.Circle;
import io.starling.api.v1.Filter;
import io.starling.api.v1.IdList;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;
import io.starling.api.v1.Tags;
import io.starling.api.v1.Write;
import io.starling.cluster.env.Address;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Encodings;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.Writes;
import io.starling.cluster.wire.Envelope;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A late write makes stale only the results that it could change. The car is at home, and the van in Tokyo. */
class LocalStalenessTest {
    private static final double HOME = 13;
    private static final double SHOP = 13.1;
    private static final double PARK = 13.2;
    private static final double TOKYO = 139;

    private final Senders senders = new Senders(3);
    private final Map<String, Query.Builder> queries = new TreeMap<>(Map.of(
            "home", circle(HOME),
            "shop", circle(SHOP).setCount(true),
            "park", circle(PARK),
            "towards the shop", circle(SHOP + 0.01).setAheadSeconds(30),
            "nearest to the park", nearest(PARK, 1),
            "nearest in Tokyo", nearest(TOKYO, 1),
            "three nearest in Tokyo", nearest(TOKYO, 3),
            "car", ids("car"),
            "van", ids("van")));

    private final Set<String> touchedByAMoveToTheShop =
            Set.of("home", "shop", "towards the shop", "nearest to the park", "three nearest in Tokyo", "car");

    LocalStalenessTest() {
        senders.call(senders.victim, request(at("car", 1, HOME), at("van", 1, TOKYO)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFailedReportCountsAtItsOldPlaceAndItsNewOneUntilItsRetryApplies(boolean eager) {
        var rider = new Rider(senders, eager, queries);
        var port = senders.nodes.ports(senders.victim).writes();
        port.write(
                Writes.of(request(at("car", 2, SHOP)).build()).sentBy("courier"),
                new Arrival(port.nanos(), Arrival.Kind.OVERDUE),
                reply -> {});
        assertThat(rider.staleDuring(240)).isEmpty();
        rider.staleDuring(240);
        assertThat(rider.marked()).isEqualTo(touchedByAMoveToTheShop);
        assertThat(rider.staleDuring(3000)).isEqualTo(touchedByAMoveToTheShop);
        assertThat(List.of(rider.cause.getCause(), rider.cause.getSender(), rider.cause.getId()))
                .containsExactly("write", "courier", "car");

        senders.apply(at("car", 2, SHOP));
        assertThat(rider.staleDuring(200)).doesNotContain(Rider.ALL, "van");
        assertThat(rider.staleDuring(3000)).isEmpty();
    }

    @Test
    void soItDoesForSingleQueriesAndBatches() {
        senders.refuse(at("car", 2, SHOP));
        senders.run(500);
        List<Query> all = queries.values().stream().map(Query.Builder::build).toList();
        List<Boolean> expected =
                queries.keySet().stream().map(touchedByAMoveToTheShop::contains).toList();
        var port = senders.nodes.ports(senders.bystander).queries();
        List<Answers> answers = new ArrayList<>();
        for (Query query : all) {
            port.query(query, Reply.of(answers::add, reason -> {}));
            senders.run(200);
        }
        assertThat(answers).map(LocalStalenessTest::isStale).isEqualTo(expected);

        answers.clear();
        port.queryAll(all, Reply.of(answers::addAll, reason -> {}));
        senders.run(200);
        assertThat(answers).map(LocalStalenessTest::isStale).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLateMarkGoesWithItsObject(boolean eager) {
        var rider = new Rider(senders, eager, queries);
        senders.refuse(mark(Mark.newBuilder().addAdd("claimed").setKey("claim")));
        assertThat(rider.staleDuring(1000)).contains("home").doesNotContain("park", Rider.ALL);

        senders.apply(at("car", 2, PARK), at("van", 2, TOKYO + 0.0001));
        assertThat(rider.staleDuring(300)).contains("park").doesNotContain(Rider.ALL);
        assertThat(rider.freshResults).contains("van").doesNotContain("park", "car");
        assertThat(rider.staleDuring(1000)).contains("park").doesNotContain("home", Rider.ALL);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLateWriteForAnAbsentObjectTouchesNoPlace(boolean isRemoval) {
        queries.put("bike", ids("bike"));
        var rider = new Rider(senders, false, queries);
        Write write = isRemoval
                ? Write.newBuilder().setOp(Write.Op.REMOVE).setSeq(2).build()
                : mark(Mark.newBuilder().addDrop("claimed").setKey("release"));
        senders.refuse(write.toBuilder().setId("bike").build());
        assertThat(rider.staleDuring(3000)).isEmpty();

        senders.apply(at("bike", 1, PARK));
        assertThat(rider.staleDuring(1000)).contains("park", "bike").doesNotContain("shop", Rider.ALL);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSubscriberWhoPingsThreeTimesASecondStaysFreshFarFromLateWrites(boolean keepsFailing) {
        var rider = new Rider(senders, false, queries);
        rider.pingMs = 340;
        senders.refuse(at("car", 2, SHOP));
        rider.staleDuring(1000);
        for (int round = 0; round < 6; round++) {
            if (keepsFailing) {
                senders.refuse(at("car", 3 + round, SHOP));
            }
            // No pong can pass a write before that is listed, so this one fails just after a ping.
            assertThat(rider.staleDuring(340 + (int) Math.floorMod(20 - rider.nowMs, 340L)))
                    .isEqualTo(touchedByAMoveToTheShop);
        }
    }

    @Test
    void failedTagsCountThoughTheyEqualTheStoredOnes() {
        senders.apply(tagged(2, "free"));
        var rider = new Rider(senders, false, queries);
        senders.refuse(tagged(3, "busy"));
        senders.refuse(tagged(4, "free"));
        senders.apply(at("car", 5, HOME));
        rider.staleDuring(500);
        senders.apply(tagged(3, "busy"));
        rider.staleDuring(1000);
        assertThat(rider.marked()).contains("home", "car");

        senders.apply(tagged(4, "free"));
        rider.staleDuring(3000);
        assertThat(rider.marked()).isEmpty();
    }

    @Test
    void aNearestQueryTurnsStaleOnceItReachesALateWrite() {
        var rider = new Rider(senders, false, queries);
        senders.refuse(at("bike", 1, TOKYO + 0.01));
        assertThat(rider.staleDuring(1000)).doesNotContain("nearest in Tokyo", Rider.ALL);

        senders.apply(at("van", 2, TOKYO + 0.02));
        assertThat(rider.staleDuring(300)).contains("nearest in Tokyo");
        assertThat(rider.freshResults).doesNotContain("nearest in Tokyo");
    }

    @Test
    void twentyThousandAtOnceLeaveOtherPlacesFreshAndEndOneByOne() {
        var rider = new Rider(senders, false, queries);
        Write[] fleet = IntStream.range(0, 20_000)
                .mapToObj(bike -> at("bike-" + bike, 1, bike == 15_000 ? PARK : SHOP + bike * 1e-7))
                .toArray(Write[]::new);
        for (int from = 0; from < fleet.length; from += 1000) {
            senders.refuse(List.of(fleet).subList(from, from + 1000).toArray(Write[]::new));
        }
        assertThat(rider.staleDuring(2000)).contains("shop", "park").doesNotContain("home", "van", Rider.ALL);

        senders.apply(fleet[15_000]);
        rider.staleDuring(300);
        assertThat(rider.staleDuring(1000)).contains("shop").doesNotContain("park", Rider.ALL);
    }

    @Test
    @ExpectedToFail(
            value = "K31: a node names no more than 20,000 failed writes",
            withExceptions = AssertionError.class)
    void moreThanThatLeaveOtherPlacesFreshToo() {
        var rider = new Rider(senders, false, queries);
        for (int request = 0; request < 25; request++) {
            int first = 1000 * request;
            senders.refuse(IntStream.range(first, first + 1000)
                    .mapToObj(bike -> at("bike-" + bike, 1, SHOP + bike * 1e-8))
                    .toArray(Write[]::new));
        }

        assertThat(rider.staleDuring(2000)).doesNotContain("home", "van", Rider.ALL);
    }

    @Test
    @ExpectedToFail(value = "K66: a late write is judged by its places alone", withExceptions = AssertionError.class)
    void aLateWriteThatAFilterKeepsOutLeavesThatQueryFresh() {
        senders.call(senders.victim, request(tagged(2, "busy")));
        Query.Builder free = circle(HOME).setFilter(Filter.newBuilder().addAll("free"));
        var rider = new Rider(senders, false, Map.of("all at home", circle(HOME), "free at home", free));

        senders.refuse(tagged(3, "busy"));
        Set<String> stale = rider.staleDuring(2000);

        checkState(stale.contains("all at home") && !stale.contains(Rider.ALL));
        assertThat(stale).doesNotContain("free at home");
    }

    @Test
    void namedWritesCountWhileTheirSenderKeepsNamingThem() {
        var rider = new Rider(senders, false, queries);
        assertThat(senders.call(senders.victim, request(at("car", 2, SHOP)).setWaitingMs(200))
                        .getTakenOver())
                .isTrue();
        for (int second = 0; second < 4; second++) {
            assertThat(rider.staleDuring(1000)).isEqualTo(touchedByAMoveToTheShop);
            assertThat(rider.marked()).isEqualTo(touchedByAMoveToTheShop);
            senders.send(
                    senders.victim,
                    Arrival.Kind.LIVE,
                    0,
                    request(at("car", 2, SHOP)).setWaitingMs(1));
        }
        rider.staleDuring(2300);
        assertThat(rider.staleDuring(1000)).isEmpty();
    }

    @Test
    void allIsStaleWhileAListDoesNotArriveAndOnlyUntilItHas() {
        var rider = new Rider(senders, false, queries);
        senders.refuse(at("car", 2, SHOP));
        rider.staleDuring(1000);
        boolean[] losing = {true};
        senders.world
                .network()
                .tap((from, to, message) -> losing[0] && message.hasLate() && to.slot() != Address.WRITES
                        ? Envelope.getDefaultInstance()
                        : message);
        senders.apply(at("car", 1, HOME), at("van", 2, TOKYO));
        assertThat(rider.staleDuring(1000)).contains(Rider.ALL);

        losing[0] = false;
        rider.staleDuring(300);
        assertThat(rider.staleDuring(1000)).isEqualTo(touchedByAMoveToTheShop);
    }

    @Test
    void aWaitThatIsNotNamedMakesAllStale() {
        var rider = new Rider(senders, false, queries);
        senders.refuse(at("car", 2, SHOP));
        rider.staleDuring(1000);
        senders.send(
                senders.victim, Arrival.Kind.LIVE, 0, request().setSender(7).setHoldingMs(300));
        senders.world.runFor(millis(200));
        assertThat(rider.staleDuring(100)).contains(Rider.ALL);
        assertThat(rider.cause.getCause()).isEqualTo("write");
    }

    private static boolean isStale(Answers answers) {
        return Encodings.parse(Answer.parser(), answers.next()).getStale();
    }

    private static Write at(String id, long seq, double lon) {
        return Senders.report(id, seq).toBuilder().setLon(lon).build();
    }

    private static Write tagged(long seq, String tag) {
        return at("car", seq, HOME).toBuilder()
                .setTags(Tags.newBuilder().addValues(tag))
                .build();
    }

    private static Query.Builder circle(double lon) {
        return Query.newBuilder()
                .setCircle(Circle.newBuilder().setLon(lon).setLat(52).setMeters(100));
    }

    private static Query.Builder nearest(double lon, int k) {
        return Query.newBuilder()
                .setNearest(Nearest.newBuilder().setLon(lon).setLat(52).setK(k));
    }

    private static Query.Builder ids(String id) {
        return Query.newBuilder().setIds(IdList.newBuilder().addValues(id));
    }
}
