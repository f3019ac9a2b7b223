package io.starling.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import io.starling.api.v1.Progress;
import io.starling.api.v1.Query;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.Result;
import io.starling.api.v1.StaleCause;
import io.starling.api.v1.Watch;
import io.starling.api.v1.WatchFrame;
import io.starling.client.ScriptedGateway.Subscriber;
import io.starling.client.internal.watches.Frame;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One query, whose result is [a, b] at the start, on a clock that moves in rounds of 50 ms. */
class StandingQueryTest extends TwoGateways implements WatchListener {
    private static final Query QUERY = Queries.nearest(13.4, 52.5, 3).build();
    private static final int NUMBER = 40;
    private static final StaleCause LATE_WRITE =
            StaleCause.newBuilder().setCause("write").setSender("depot").build();

    private final List<String> heard = new ArrayList<>();

    /** Gateways that still send progress, but hear nothing from the cluster. */
    private final Set<ScriptedGateway> stuck = new HashSet<>();

    /** Gateways whose progress is 600 ms behind. */
    private final Set<ScriptedGateway> lagging = new HashSet<>();

    /** Gateways that send all that they should, but get no pings. */
    private final Set<ScriptedGateway> deaf = new HashSet<>();

    private final BitSet behind = new BitSet();
    private final List<Integer> except = new ArrayList<>();
    private StaleCause causeOfExcept = StaleCause.getDefaultInstance();

    /** While set, a write is late, which only local pongs pass. */
    private boolean writeIsLate;

    /** While set, the home gateway has queries with centres, which are behind by so many pings. */
    private OptionalInt centresTrail = OptionalInt.empty();

    private Runnable duringResult = () -> {};
    private Runnable duringMark = () -> {};
    private long snapshot = 1000;
    private StarlingClient direct;
    private StandingQuery query;
    private ScriptedGateway home;
    private ScriptedGateway spare;

    @BeforeEach
    void watch() {
        direct = connect(options(first, second).pinned(true));
        query = direct.watch("rider", QUERY, this);
        pass(100);
        assertThat(both).allMatch(gateway -> gateway.subscribers.size() == 1);
        assertThat(both)
                .filteredOn(gateway -> !streamOf(gateway).watches.isEmpty())
                .hasSize(1);
        home = streamOf(first).watches.isEmpty() ? second : first;
        spare = home == first ? second : first;
        assertThat(query.result()).isEqualTo(new QueryResult(0, 0, true, List.of(), 0));
        streamOf(home).send(accepted(1, snapshot, reset("a", "b")));
        expect("+[a, b] ~[] -[] first");
        pass(400);
    }

    @Test
    void appliesChangesAndProgress() {
        var change = Change.newBuilder()
                .addLeft('a')
                .addEntered(member("c"))
                .addMoved(member("b").clearId().setMeters(500));
        streamOf(home).send(frame(snapshot + 5, change));

        expect("+[c] ~[b] -[a]");
        assertThat(ids()).containsExactly("c", "b");
        assertThat(query.exactThrough()).isEqualTo(snapshot + 5);
        pass(50);
        assertThat(query.exactThrough()).isEqualTo(snapshot);
    }

    @Test
    void aLateWriteMakesOnlyTheMarkedQueriesStaleAndMovesNone() {
        writeIsLate = true;
        pass(2000);
        expect();
        assertThat(query.staleBecause()).isEmpty();

        except.add(NUMBER);
        behind.set(NUMBER);
        pass(2000);
        expect("stale");
        assertThat(query.staleBecause()).contains(LATE_WRITE);
        assertThat(streamOf(spare).watches).isEmpty();
    }

    @Test
    void aQueryWithACentreGoesByThePongForCentresAlone() {
        centresTrail = OptionalInt.of(1);
        pass(1000);
        expect();

        centresTrail = OptionalInt.of(100);
        pass(500);
        expect("stale");
    }

    @Test
    void aLocalPongSaysNothingOfAnotherStreamsQueries() {
        writeIsLate = true;
        deaf.add(home);
        pass(600);
        assertThat(query.isStale()).isTrue();
    }

    @Test
    void aReplacedQueryStaysFreshForAsLongAsItsLastLocalPong() {
        writeIsLate = true;
        pass(1000);
        query.replace(QUERY);
        pass(50);
        streamOf(home).send(WatchFrame.newBuilder().addReceipts(receipt(2)));
        pass(300);
        expect();
        pass(200);
        expect("stale");
    }

    @Test
    void aWarningEndsTheLocalPongsOfAStreamThatHasMissedIt() {
        writeIsLate = true;
        pass(1000);
        time.advance(100);
        assertThat(query.isStale()).isFalse();

        Subscriber warner = streamOf(spare);
        warner.send(WatchFrame.newBuilder()
                .setProgress(warner.progress(snapshot).clearPong().setStaleBefore(snapshot - 500)));
        time.settle();

        assertThat(query.isStale()).isTrue();
    }

    @Test
    void theMarkComesBeforeAStaleResultWhileTheQueryStillShowsTheLast() {
        duringMark = () -> heard.add(ids() + " " + query.isStale());
        streamOf(home)
                .send(frame(snapshot + 5, Change.newBuilder().addLeft('a')).setStale(true));

        expect("stale", "[a, b] true", "+[] ~[] -[a]");
    }

    @Test
    void soItDoesBeforeTheFirstResultOfAnotherVersion() {
        duringMark = () -> heard.add(ids() + " " + query.isStale());
        query.replace(Queries.nearest(2.3, 48.9, 3).build());
        pass(50);
        streamOf(home).send(accepted(2, snapshot, reset("c")).setStale(true));

        expect("stale", "[a, b] true", "+[c] ~[] -[a, b] first");
    }

    @Test
    void andBeforeOneThatCameInParts() {
        var part = frame(snapshot + 5, Change.newBuilder().addLeft('a'));
        part.getResultsBuilder(0).setMore(true);
        streamOf(home).send(part);
        streamOf(home)
                .send(frame(snapshot + 5, Change.newBuilder().addLeft('b')).setStale(true));

        expect("stale", "+[] ~[] -[a, b]");
    }

    @Test
    void andBeforeOneThatOnlyTheClockMakesStale() {
        time.jump(600);
        streamOf(home).send(frame(snapshot + 5, Change.newBuilder().addLeft('a')));

        expect("stale", "+[] ~[] -[a]");
    }

    @Test
    void aResultThatOnlyTheClockMakesStaleIsLate() {
        time.advance(600);
        assertThat(query.staleBecause().map(StaleCause::getCause)).contains("late");
    }

    @Test
    void tellsEachOfManyChangesInOneFrame() {
        var frame = WatchFrame.newBuilder().setSnapshot(snapshot + 5);
        List<String> events = new ArrayList<>();
        for (char id = 'b'; id < 'b' + 2 * Frame.GROUP + 1; id++) {
            String next = String.valueOf((char) (id + 1));
            frame.mergeFrom(frame(snapshot + 5, Change.newBuilder().addLeft(id).addEntered(member(next)))
                    .build());
            events.add("+[" + next + "] ~[] -[" + id + "]");
        }
        streamOf(home).send(frame);

        expect(events.toArray(String[]::new));
    }

    @Test
    void aQueryThatIsBehindKeepsItsOwnSnapshotAndTurnsStaleByTheClock() {
        long before = snapshot;
        behind.set(NUMBER);
        pass(350);
        assertThat(query.exactThrough()).isEqualTo(before);
        expect();

        Progress.Builder late = streamOf(home).progress(before + 10).setPong(0);
        streamOf(home).send(WatchFrame.newBuilder().setSnapshot(before + 10).setProgress(late));
        time.settle();
        assertThat(query.exactThrough()).isEqualTo(before + 10);
        pass(250);
        expect("stale");
        assertThat(query.exactThrough()).isEqualTo(before + 10);

        behind.clear();
        pass(50);
        expect("fresh");
        assertThat(both).allMatch(gateway -> gateway.streamsOpened.get() == 1);
    }

    @Test
    void aQueryThatWasCalledStaleOnceStaysSoWhileItIsBehind() {
        except.add(NUMBER);
        pass(50);
        except.clear();
        behind.set(NUMBER);
        pass(100);
        expect("stale");
        behind.clear();
        pass(50);
        expect("fresh");
    }

    @Test
    void aResultThatSaysNothingNewIsNotTold() {
        streamOf(home).send(frame(snapshot + 5, reset("b", "a")));
        expect();
        assertThat(query.exactThrough()).isEqualTo(snapshot + 5);
    }

    @Test
    void anAreaGoesOnFromWhatItHoldsAtAnotherGateway() {
        query.replace(Queries.circle(13.4, 52.5, 100).build());
        time.advance(10);
        streamOf(home).send(accepted(2, snapshot, reset("a", "b")));
        pass(100);
        expect("+[] ~[] -[] first");
        assertThat(streamOf(home).watches).allMatch(watch -> watch.getSince() == 0);

        long last = snapshot;
        home.silent = true;
        pass(200);
        assertThat(streamOf(spare).watches).extracting(Watch::getSince).containsExactly(last);
        streamOf(spare)
                .send(accepted(2, snapshot, Change.newBuilder().addLeft('a').addEntered(member("c"))));
        pass(1000);
        expect("+[c] ~[] -[a]");
        assertThat(ids()).containsExactly("b", "c");
    }

    @Test
    void aNearestQueryTellsAnotherGatewayHowFarItHasLooked() {
        var change = Change.newBuilder()
                .addMoved(member("a").clearId().setMeters(700))
                .addMoved(member("b").clearId().setMeters(500));
        streamOf(home).send(frame(snapshot + 5, change));
        pass(50);

        home.silent = true;
        pass(200);
        query.replace(Queries.nearest(2.3, 48.9, 3).build());
        pass(50);

        assertThat(streamOf(spare).watches).extracting(Watch::getLastMeters).containsExactly(700f, 0f);
    }

    @Test
    void leavesAGatewayThatSpeaksButDoesNotHear() {
        deaf.add(home);
        passUntil(
                "the watch at the other gateway",
                350,
                () -> !streamOf(spare).watches.isEmpty());
        expect();
    }

    @Test
    void staysPutThroughAnElectionWhoseLastCutReachedOnlyTheOtherGateway() {
        home.silent = true;
        pass(50);
        both.forEach(gateway -> gateway.silent = true);
        pass(200);
        both.forEach(gateway -> gateway.silent = false);
        pass(1000);
        expect();
        assertThat(both).allMatch(gateway -> gateway.streamsOpened.get() == 1);
    }

    @Test
    void aStaleResultTurnsFreshWhenItsStreamWasStaleOnlyWithinTheFrameThatRenewsIt() {
        query.replace(QUERY);
        time.advance(10);
        Subscriber stream = streamOf(home);
        stream.send(WatchFrame.newBuilder().addReceipts(receipt(2)));
        pass(500);
        expect("stale");

        time.advance(400);
        stream.pong = stream.ping;
        var frame = frame(snapshot, reset("a", "b")).setProgress(stream.progress(snapshot));
        for (int at = 0; at < Frame.GROUP; at++) {
            frame.addResults(Result.newBuilder().setNumber(NUMBER + 1));
        }
        stream.send(frame);
        time.jump(100);

        expect("+[] ~[] -[] first", "fresh");
    }

    @Test
    void aListenerThatSawAFreshResultHearsThatItTurnedStaleMeanwhile() {
        query.replace(QUERY);
        time.advance(10);
        Subscriber stream = streamOf(home);
        stream.send(WatchFrame.newBuilder().addReceipts(receipt(2)));
        pass(500);
        expect("stale");
        duringResult = () -> {
            heard.add(query.isStale() ? "saw stale" : "saw fresh");
            time.jump(600);
        };

        stream.send(frame(snapshot, reset("c")));

        expect("+[c] ~[] -[a, b] first", "saw fresh", "stale");
    }

    @Test
    void aStaleFrameMarksTheResultUntilTheNextProgress() {
        streamOf(home)
                .send(frame(snapshot + 5, Change.newBuilder().addLeft('a')).setStale(true));
        expect("stale", "+[] ~[] -[a]");
        pass(50);
        expect("fresh");
    }

    @Test
    void showsALargeResultOnlyWhenItIsWhole() {
        long before = snapshot;
        var piece = frame(snapshot + 1, reset("b", "c"));
        piece.getResultsBuilder(0).setMore(true);
        streamOf(home).send(piece);
        except.add(NUMBER);
        pass(100);

        expect("stale");
        assertThat(ids()).containsExactly("a", "b");
        assertThat(query.exactThrough()).isEqualTo(before);

        except.clear();
        streamOf(home).send(frame(snapshot, Change.newBuilder().addEntered(member("d"))));
        pass(50);
        expect("+[c, d] ~[] -[a]", "fresh");
        assertThat(query.exactThrough()).isEqualTo(snapshot);
    }

    @Test
    void progressSaysNothingOfAReplacedQueryUntilItsFirstResult() {
        assertThat(query.replace(Queries.nearest(0, 0, 1).build())).isEqualTo(2);
        time.advance(10);
        assertThat(streamOf(home).watches).hasSize(2);
        long before = snapshot;
        streamOf(home).send(WatchFrame.newBuilder().addReceipts(receipt(2)));
        pass(500);

        expect("stale");
        assertThat(query.result())
                .extracting(QueryResult::version, QueryResult::snapshot)
                .containsExactly(1L, before);

        streamOf(home).send(frame(snapshot, reset("b", "z")));
        expect("+[z] ~[] -[a] first", "fresh");
        assertThat(query.version()).isEqualTo(2);
    }

    @Test
    void leavesASilentGatewayAndNeverGoesBackInTime() {
        long last = snapshot;
        home.silent = true;
        pass(100);
        assertThat(streamOf(spare).watches).isEmpty();
        pass(50);
        assertThat(streamOf(spare).watches).hasSize(1);
        pass(250);
        assertThat(query.isStale()).isFalse();
        pass(100);
        expect("stale");
        assertThat(home.streamsOpened).hasValue(2);

        except.add(NUMBER);
        streamOf(spare).send(accepted(1, last - 1, reset("old")));
        pass(50);
        assertThat(ids()).containsExactly("a", "b");

        except.clear();
        streamOf(spare).send(frame(snapshot, Change.newBuilder().addLeft('o').addEntered(member("b"))));
        pass(50);
        expect("+[] ~[] -[a]", "fresh");
    }

    @Test
    void staysFreshIfAnotherGatewayAnswersSoonAfterItsOwnFellSilent() {
        home.silent = true;
        pass(350);
        streamOf(spare).send(accepted(1, snapshot, reset("a", "c")));
        pass(1000);

        expect("+[c] ~[] -[b]");
    }

    @Test
    void takesTheWordOfAnOverdueWriteFromAnotherGatewayWhileItsOwnIsSilent() {
        home.silent = true;
        pass(50);
        Progress.Builder stale = streamOf(spare).progress(snapshot).setStale(true);
        streamOf(spare).send(WatchFrame.newBuilder().setProgress(stale));
        time.advance(10);
        expect();

        streamOf(spare).send(WatchFrame.newBuilder().setProgress(stale.setStaleBefore(snapshot)));
        time.settle();
        assertThat(query.result().stale()).isTrue();
        time.advance(10);
        expect("stale");

        home.silent = false;
        pass(50);
        expect("fresh");
    }

    @Test
    void staysPutWhileTheWholeClusterPauses() {
        stuck.addAll(both);
        pass(2000);
        expect("stale");

        stuck.remove(spare);
        pass(50);
        stuck.clear();
        pass(1000);
        expect("fresh");
        assertThat(both).allMatch(gateway -> gateway.streamsOpened.get() == 1);
        assertThat(streamOf(spare).watches).isEmpty();
    }

    @Test
    void bearsWithASilentGatewayWhileTheWholeClusterIsBehind() {
        stuck.addAll(both);
        pass(1000);
        home.silent = true;
        pass(2400);
        assertThat(streamOf(spare).watches).isEmpty();

        pass(200);
        assertThat(streamOf(spare).watches).hasSize(1);
    }

    @Test
    void leavesAGatewayThatLagsWhileAnotherKeepsUp() {
        lagging.add(home);
        passUntil(
                "the watch at the other gateway",
                200,
                () -> !streamOf(spare).watches.isEmpty());

        streamOf(spare).send(accepted(1, snapshot, reset("a", "c")));
        pass(3000);
        expect("+[c] ~[] -[b]");
        assertThat(streamOf(home).watches).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"late, false", "costly, true"})
    void bearsWithAGatewayThatPausesWhileTheHostsAreLate(String cause, boolean leaves) {
        except.add(NUMBER);
        behind.set(NUMBER);
        StandingQuery other = direct.watch("other", QUERY, (same, changes) -> {});
        pass(50);
        streamOf(spare).send(accepted(1, snapshot, reset("a", "b")));
        causeOfExcept = StaleCause.newBuilder().setCause(cause).build();
        pass(1000);
        assertThat(other.isStale()).isTrue();

        home.silent = true;
        pass(500);
        assertThat(streamOf(spare).watches).hasSize(leaves ? 2 : 1);
        pass(200);
        assertThat(streamOf(spare).watches).hasSize(2);
    }

    @Test
    void givesAGatewayTimeToCatchUpAfterAllWereBehind() {
        lagging.addAll(both);
        pass(3000);
        lagging.remove(spare);
        pass(1500);
        assertThat(streamOf(spare).watches).isEmpty();

        passUntil("the query moves", 1500, () -> !streamOf(spare).watches.isEmpty());
    }

    @Test
    void staysPutAfterAPauseOfItsOwn() {
        time.jump(6000);
        assertThat(query.isStale()).isTrue();
        pass(1000);

        expect("stale", "fresh");
        assertThat(both).allMatch(gateway -> gateway.streamsOpened.get() == 1);
    }

    @Test
    void leavesAGatewayThatIsCutOffFromTheCluster() {
        stuck.add(home);
        pass(150);
        assertThat(streamOf(spare).watches).hasSize(1);

        streamOf(spare).send(accepted(1, snapshot, reset("a", "c")));
        pass(1000);
        expect("+[c] ~[] -[b]");
    }

    @Test
    void movesOffADrainingGatewayUnnoticed() {
        var draining = ScriptedGateway.cluster("c", home.node().setDraining(true), spare.node());
        both.forEach(gateway -> gateway.status = draining);
        passUntil(
                "the watch at the other gateway",
                1000,
                () -> !streamOf(spare).watches.isEmpty());
        pass(100);

        streamOf(spare).send(accepted(1, snapshot, reset("a", "b")));
        pass(1000);
        expect();
        assertThat(home.subscribers).isEmpty();
        assertThat(query.exactThrough()).isEqualTo(snapshot);
    }

    @Test
    void aClosedQueryIsDroppedAtTheGateway() {
        query.close();
        time.advance(10);
        assertThat(streamOf(home).unwatches).containsExactly("rider");
        streamOf(home).send(frame(snapshot, reset("late")));
        pass(500);

        expect();
        assertThat(ids()).containsExactly("a", "b");
        assertThat(query.isStale()).isTrue();
    }

    @Test
    void aRejectedQueryEnds() {
        query.replace(Queries.nearest(0, 0, 0).build());
        time.advance(10);
        assertThat(streamOf(home).watches).hasSize(2);
        streamOf(home).send(WatchFrame.newBuilder().addReceipts(receipt(2).setError("k is 0")));

        expect("k is 0");
        time.advance(10);
        assertThat(streamOf(home).unwatches).containsExactly("rider");
    }

    @Test
    void aRunningQueryOutlastsFullGateways() {
        streamOf(home).fail("gone");
        passUntil("the move", 500, () -> !streamOf(spare).watches.isEmpty());
        streamOf(spare).send(noRoom(1));
        passUntil(
                "the return",
                2000,
                () -> !home.subscribers.isEmpty() && !streamOf(home).watches.isEmpty());
        streamOf(home).send(noRoom(1));
        passUntil(
                "another round",
                5000,
                () -> both.stream().anyMatch(each -> streamOf(each).watches.size() == 2));
        pass(500);
        assertThat(streamOf(home).watches.size() + streamOf(spare).watches.size())
                .as("one gateway at a time is asked again")
                .isEqualTo(3);
        Subscriber asked = streamOf(streamOf(home).watches.size() == 2 ? home : spare);
        asked.send(accepted(1, snapshot, reset("a", "b")));
        pass(100);

        expect("stale", "fresh");
    }

    @Test
    void aQueryThatWaitsForRoomHearsThatItsTokenIsDenied() {
        streamOf(home).fail("gone");
        passUntil("the move", 500, () -> !streamOf(spare).watches.isEmpty());
        streamOf(spare).send(noRoom(1));
        passUntil(
                "the return",
                2000,
                () -> !home.subscribers.isEmpty() && !streamOf(home).watches.isEmpty());
        streamOf(home).send(noRoom(1));
        pass(50);

        both.forEach(gateway -> streamOf(gateway).fail(Status.PERMISSION_DENIED));
        time.advance(50);

        assertThat(heard).last().asString().contains("PERMISSION_DENIED");
    }

    @Test
    void aQueryThatWaitsForRoomTriesNewConnectionsThroughABalancer() {
        watchThroughABalancer();
        streamOf(first).fail("gone");
        passUntil(
                "the return",
                1000,
                () -> !first.subscribers.isEmpty() && !streamOf(first).watches.isEmpty());

        refuseUntilThirdConnection().send(accepted(1, snapshot, reset("a", "b")));
        pass(100);

        assertThat(query.isStale()).isFalse();
        assertThat(first.subscribers).hasSize(1);
    }

    @Test
    void aNewQueryTriesNewConnectionsThroughABalancerAndDisturbsNoOther() {
        StarlingClient client = watchThroughABalancer();
        Subscriber serving = streamOf(first);
        client.watch("new", QUERY, this);
        pass(50);

        refuseUntilThirdConnection().send(accepted(1, snapshot, reset("c")));
        pass(4000);

        expect("+[c] ~[] -[] first");
        assertThat(first.subscribers).hasSize(2).contains(serving);
    }

    @Test
    void aNewQueryFailsIfNoConnectionThroughABalancerHasRoom() {
        watchThroughABalancer().watch("new", QUERY, this);
        Set<Subscriber> refused = new HashSet<>();

        passUntil("the failure", 3500, () -> {
            first.subscribers.stream()
                    .filter(stream -> stream.watches.stream()
                            .anyMatch(watch -> watch.getName().equals("new")))
                    .filter(refused::add)
                    .forEach(stream -> stream.send(noRoom(1)));
            return !heard.isEmpty();
        });

        expect("full");
        assertThat(refused).hasSizeBetween(3, 8);
        assertThat(first.subscribers).hasSize(2);
    }

    @Test
    void aNewQuestionFailsOnlyOnceEveryGatewayIsFull() {
        query.replace(QUERY);
        pass(50);
        streamOf(home).send(noRoom(2));
        pass(50);
        expect();
        streamOf(spare).send(noRoom(2));
        pass(300);

        assertThat(heard).contains("full");
    }

    @Test
    void butWaitsWhileItsMapIsOnItsWayToOne() {
        query.replace(QUERY);
        pass(50);
        WatchFrame.Builder fetching = noRoom(2);
        fetching.getReceiptsBuilder(0).setSoon(true);
        streamOf(home).send(fetching);
        pass(50);
        streamOf(spare).send(noRoom(2));
        int asked = streamOf(home).watches.size() + streamOf(spare).watches.size();

        passUntil(
                "another round",
                5000,
                () -> streamOf(home).watches.size() + streamOf(spare).watches.size() > asked);

        assertThat(heard).doesNotContain("full");
    }

    @Test
    void aMovedQueryWaitsForRoomAfterAFailover() {
        streamOf(home).fail("it was killed");
        query.replace(QUERY);
        pass(50);
        streamOf(spare).send(noRoom(2));
        pass(1500);
        streamOf(home).send(noRoom(2));
        pass(4000);

        assertThat(heard).doesNotContain("full");
    }

    @Test
    void aResultOfTheFormerClusterIsStaleThoughTheNewOnesClockIsBehind() {
        snapshot += 1_000_000;
        pass(100);
        both.forEach(gateway -> gateway.status = ScriptedGateway.cluster("restored", first.node(), second.node()));
        both.forEach(gateway -> streamOf(gateway).fail("it was replaced"));
        snapshot = 1000;
        pass(2500);

        assertThat(both).allMatch(gateway -> gateway.subscribers.isEmpty());
        assertThat(query.result().stale()).isTrue();
        assertThat(heard).endsWith("stale");
    }

    @Test
    void anAreaThatEndsEveryStreamFails() {
        query.replace(Queries.circle(13.4, 52.5, 1e6).build());
        for (ScriptedGateway gateway : List.of(home, spare)) {
            pass(50);
            streamOf(gateway).fail("this node is at its limit of 9 bytes of buffers for callers");
        }
        pass(400);

        assertThat(heard).anyMatch(event -> event.contains("at its limit"));
    }

    @Test
    void aGatewayThatLagsBehindALargeResultIsNotLeft() {
        query.replace(QUERY);
        pass(50);
        Subscriber delivering = streamOf(home);
        WatchFrame.Builder piece = accepted(2, snapshot, reset("c"));
        stuck.add(home);
        for (int round = 0; round < 40; round++) {
            piece.getResultsBuilder(0).setMore(true);
            delivering.send(piece);
            piece = frame(snapshot, Change.newBuilder());
            pass(100);
        }

        assertThat(home.subscribers).containsExactly(delivering);
        assertThat(streamOf(spare).watches).isEmpty();
        passUntil(
                "the move once the pieces stop",
                800,
                () -> !streamOf(spare).watches.isEmpty());
    }

    @Override
    public void onResult(StandingQuery query, Changes changes) {
        heard.add("+" + ids(changes.entered()) + " ~" + ids(changes.moved()) + " -" + ids(changes.left())
                + (changes.first() ? " first" : ""));
        duringResult.run();
    }

    @Override
    public void onStale(StandingQuery query, boolean stale) {
        heard.add(stale ? "stale" : "fresh");
        duringMark.run();
    }

    @Override
    public void onError(StandingQuery query, StarlingException error) {
        heard.add(error.getMessage());
    }

    /** In each round the client pings, and each gateway that speaks answers with progress, which the client reads. */
    private void pass(int millis) {
        for (int round = 0; round < millis / 50; round++) {
            time.advance(50);
            snapshot += 10;
            for (ScriptedGateway gateway : both) {
                for (Subscriber stream : gateway.silent ? List.<Subscriber>of() : gateway.subscribers) {
                    int lagRounds = lagging.contains(gateway) ? 12 : 0;
                    if (!stuck.contains(gateway)) {
                        stream.pong = Math.max(stream.pong, deaf.contains(gateway) ? 0 : stream.ping - lagRounds);
                        stream.reached = Math.max(stream.reached, snapshot - 10L * lagRounds);
                    }
                    Progress.Builder progress = stream.progress(stream.reached)
                            .addAllExcept(except)
                            .setBehind(ByteString.copyFrom(behind.toByteArray()));
                    if (!causeOfExcept.getCause().isEmpty()) {
                        progress.setStaleBecause(causeOfExcept);
                    }
                    if (writeIsLate) {
                        progress.setLocalPong(stream.pong).clearPong().setStaleBecause(LATE_WRITE);
                    }
                    if (gateway == home) {
                        centresTrail.ifPresent(pings -> progress.setCenterPong(Math.max(0, stream.pong - pings)));
                    }
                    stream.send(WatchFrame.newBuilder().setProgress(progress));
                }
            }
            time.settle();
        }
    }

    /** Starts again with a client whose one address, that of the first gateway, is none of the cluster's nodes. */
    private StarlingClient watchThroughABalancer() {
        direct.close();
        first.status = ScriptedGateway.cluster("c", second.node(), second.node().setApi("third.invalid:7000"));
        StarlingClient client = connect(options(first).pinned(true));
        query = client.watch("rider", QUERY, this);
        pass(100);
        streamOf(first).send(accepted(1, snapshot, reset("a", "b")));
        pass(400);
        heard.clear();
        return client;
    }

    /** Two connections have no room for the query that was just asked. Returns the third, once that is asked. */
    private Subscriber refuseUntilThirdConnection() {
        Subscriber asked = streamOf(first);
        for (int refusals = 0; refusals < 2; refusals++) {
            Subscriber full = asked;
            full.send(noRoom(1));
            passUntil(
                    "another connection",
                    1000,
                    () -> newest() != full && !newest().watches.isEmpty());
            asked = newest();
        }
        return asked;
    }

    private Subscriber newest() {
        return first.subscribers.get(first.subscribers.size() - 1);
    }

    private void passUntil(String what, int mostMillis, BooleanSupplier condition) {
        for (int waited = 0; !condition.getAsBoolean(); waited += 50) {
            assertThat(waited).as("the wait for " + what).isLessThan(mostMillis);
            pass(50);
        }
    }

    private void expect(String... events) {
        time.settle();
        assertThat(heard).containsExactly(events);
        heard.clear();
    }

    private List<String> ids() {
        return ids(query.result().members());
    }

    private static List<String> ids(List<Member> members) {
        return members.stream().map(Member::getId).toList();
    }

    private static Subscriber streamOf(ScriptedGateway gateway) {
        return gateway.subscribers.get(0);
    }

    private static Member.Builder member(String id) {
        return Member.newBuilder().setKey(id.charAt(0)).setId(id);
    }

    private static Change.Builder reset(String... ids) {
        var change = Change.newBuilder().setReset(true);
        List.of(ids).forEach(id -> change.addEntered(member(id)));
        return change;
    }

    private static Receipt.Builder receipt(long version) {
        return Receipt.newBuilder().setName("rider").setVersion(version).setNumber(NUMBER);
    }

    private static WatchFrame.Builder noRoom(long version) {
        return WatchFrame.newBuilder()
                .addReceipts(receipt(version).setError("full").setNoRoom(true));
    }

    private static WatchFrame.Builder frame(long snapshot, Change.Builder change) {
        return WatchFrame.newBuilder()
                .setSnapshot(snapshot)
                .addResults(Result.newBuilder().setNumber(NUMBER).setChange(change));
    }

    private static WatchFrame.Builder accepted(long version, long snapshot, Change.Builder change) {
        return frame(snapshot, change).addReceipts(receipt(version));
    }
}
