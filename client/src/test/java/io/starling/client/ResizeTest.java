package io.starling.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.Result;
import io.starling.api.v1.Watch;
import io.starling.api.v1.WatchFrame;
import io.starling.api.v1.WatchOp;
import io.starling.client.ScriptedGateway.Subscriber;
import io.starling.client.internal.gateways.Gateway;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Many queries, which keep moving and changing while gateways join and leave. */
class ResizeTest extends TwoGateways implements WatchListener {
    private static final int QUERIES = 1500;
    private static final int ROUND_MILLIS = 20;

    /** A query's one member reports at every so many snapshots. */
    private static final int REPORT_EVERY = 25;

    private final Random random = new Random(1);
    private final List<Gateway> gateways = new ArrayList<>();
    private final List<StandingQuery> queries = new ArrayList<>();
    private final Map<String, Long> snapshots = new HashMap<>();
    private final List<String> faults = new ArrayList<>();
    private long snapshot = 1000;

    @AfterEach
    void closeGateways() {
        gateways.forEach(gateway -> gateway.scripted.close());
    }

    @Test
    void noResultTurnsStaleOrWrongWhileGatewaysJoinAndDrain() {
        join(first, 0);
        join(second, 1);
        StarlingClient client = connect(options(first));
        pass(500);
        IntStream.range(0, QUERIES)
                .forEach(number -> queries.add(
                        client.watch("q" + number, Queries.nearest(0, 0, 1).build(), this)));
        pass(500);

        IntStream.range(0, 4).forEach(lag -> join(ScriptedGateway.inProcess(), lag % 2));
        pass(6000);
        assertThat(gateways).allSatisfy(gateway -> assertThat(gateway.queries()).isBetween(150, 400));

        while (gateways.size() > 2) {
            Gateway leaving = gateways.get(0);
            leaving.draining = true;
            advertise();
            pass(2500);
            assertThat(leaving.scripted.subscribers).isEmpty();
            gateways.remove(0).scripted.close();
            advertise();
        }
        pass(1000);

        assertThat(faults).isEmpty();
        assertThat(queries).noneMatch(StandingQuery::isStale);
        assertThat(gateways.get(0).queries() + gateways.get(1).queries()).isEqualTo(QUERIES);
    }

    @Test
    void aDeadGatewayIsLeftDuringTheElectionAndAllOthersShareItsQueries() {
        watchAtFour();
        gateways.get(1).mute = true; // A pause of the collector puts it on probation.
        pass(80);
        gateways.get(1).mute = false;
        pass(200);

        gateways.get(0).mute = true;
        for (int heartbeats = 0; heartbeats < 2; heartbeats++) {
            time.advance(75);
            gateways.forEach(Gateway::publish);
        }
        assertThat(gateways).extracting(Gateway::queries).containsExactly(0, 500, 500, 500);
    }

    @Test
    void aGatewayThatIsBusyWithADeadOnesQueriesKeepsThem() {
        watchAtFour();
        gateways.get(0).mute = true;
        pass(200);

        gateways.get(1).mute = true;
        pass(200);
        gateways.get(1).mute = false;
        pass(100);

        assertThat(gateways).extracting(Gateway::queries).containsExactly(0, 500, 500, 500);
    }

    @Test
    void aSecondDeadGatewayIsStillLeftInTime() {
        watchAtFour();
        gateways.get(0).mute = true;
        pass(200);

        gateways.get(1).mute = true;
        pass(600);

        assertThat(gateways).extracting(Gateway::queries).containsExactly(0, 0, 750, 750);
        assertThat(faults).isEmpty();
    }

    @Test
    void whereAnswersTakeLongAShortSilenceIsNoDeath() {
        watchAtFour();
        gateways.forEach(gateway -> gateway.unansweredPings = 2);
        pass(1000);

        gateways.get(0).mute = true;
        for (int heartbeats = 0; heartbeats < 2; heartbeats++) {
            time.advance(75);
            gateways.forEach(Gateway::publish);
        }

        assertThat(gateways.get(0).queries()).isEqualTo(QUERIES / 4);
    }

    @Test
    void whereAnswersTakeLongAStreamThatKeepsComingMayLagByMore() {
        watchAtFour();
        gateways.forEach(gateway -> gateway.unansweredPings = 2);
        pass(1000);

        fallBehind(gateways.get(0), 250);
        pass(1000);
        assertThat(gateways.get(0).queries()).isEqualTo(QUERIES / 4);

        fallBehind(gateways.get(0), 250);
        assertThat(gateways.get(0).queries()).isZero();
    }

    @Test
    void theFirstGatewayThatIsBackAfterAnOutageDoesNotGetAllQueries() {
        watchAtFour();
        for (int millis = 0; millis < 3000; millis += 100) {
            gateways.forEach(gateway -> gateway.scripted.subscribers.forEach(stream -> stream.fail("No majority")));
            time.advance(100);
        }
        pass(1000);
        assertThat(queries).noneMatch(StandingQuery::isStale);
        assertThat(gateways).allSatisfy(gateway -> assertThat(gateway.queries()).isLessThan(QUERIES / 2));
    }

    private void watchAtFour() {
        List.of(first, second, ScriptedGateway.inProcess(), ScriptedGateway.inProcess())
                .forEach(each -> join(each, 0));
        StarlingClient client = connect(options(first));
        pass(500);
        IntStream.range(0, QUERIES)
                .forEach(number -> queries.add(
                        client.watch("q" + number, Queries.nearest(0, 0, 1).build(), this)));
        pass(4000);
    }

    @Override
    public void onResult(StandingQuery query, Changes changes) {
        QueryResult result = query.result();
        Member expected = member(query.name(), result.version(), result.snapshot());
        if (!result.members().equals(List.of(expected))
                || result.snapshot() < snapshots.getOrDefault(query.name(), 0L)) {
            faults.add(query.name() + " shows " + result);
        }
        snapshots.put(query.name(), result.snapshot());
    }

    @Override
    public void onStale(StandingQuery query, boolean stale) {
        faults.add(query.name() + " is stale at " + snapshot);
    }

    private void join(ScriptedGateway scripted, int lagRounds) {
        gateways.add(new Gateway(scripted, lagRounds));
        advertise();
    }

    private void advertise() {
        var nodes = gateways.stream()
                .map(gateway -> gateway.scripted.node().setDraining(gateway.draining))
                .toArray(NodeStatus.Builder[]::new);
        gateways.forEach(gateway -> gateway.scripted.status = ScriptedGateway.cluster("c", nodes));
    }

    private void fallBehind(Gateway gateway, int millis) {
        for (int round = 0; round < millis / ROUND_MILLIS; round++) {
            gateway.lagRounds++;
            pass(ROUND_MILLIS);
        }
    }

    private void pass(int millis) {
        for (int round = 0; round < millis / ROUND_MILLIS; round++) {
            for (int moves = 0; moves < queries.size() / 200; moves++) {
                queries.get(random.nextInt(QUERIES))
                        .replace(Queries.nearest(round, 0, 1).build());
            }
            time.advance(ROUND_MILLIS);
            snapshot++;
            gateways.forEach(Gateway::publish);
        }
        time.settle();
    }

    private static Member member(String query, long version, long snapshot) {
        long seq = (snapshot + Math.floorMod(query.hashCode(), REPORT_EVERY)) / REPORT_EVERY;
        return Member.newBuilder().setId(query + "/" + version).setSeq(seq).build();
    }

    /** Publishes some snapshots behind the newest, so that a query may move to a gateway that is ahead or behind. */
    private final class Gateway {
        final ScriptedGateway scripted;
        boolean draining;
        boolean mute;
        int unansweredPings;
        int lagRounds;
        private final Map<Subscriber, Stream> streams = new HashMap<>();

        Gateway(ScriptedGateway scripted, int lagRounds) {
            this.scripted = scripted;
            this.lagRounds = lagRounds;
        }

        int queries() {
            return scripted.subscribers.stream()
                    .mapToInt(subscriber -> streams.getOrDefault(subscriber, new Stream())
                            .byName
                            .size())
                    .sum();
        }

        void publish() {
            for (Subscriber subscriber : mute ? List.<Subscriber>of() : scripted.subscribers) {
                streams.computeIfAbsent(subscriber, unused -> new Stream())
                        .publish(subscriber, snapshot - lagRounds, unansweredPings);
            }
        }
    }

    private static final class Held {
        final int number;
        long version;
        long sentSeq;

        Held(int number) {
            this.number = number;
        }
    }

    private static final class Stream {
        final Map<String, Held> byName = new LinkedHashMap<>();
        private final BitSet numbers = new BitSet();

        void publish(Subscriber subscriber, long snapshot, int unansweredPings) {
            var frame = WatchFrame.newBuilder().setSnapshot(snapshot);
            subscriber.ops.forEach(op -> apply(op, frame));
            subscriber.ops.clear();
            byName.forEach((name, held) -> {
                Member member = member(name, held.version, snapshot);
                if (member.getSeq() != held.sentSeq) {
                    var change = held.sentSeq == 0
                            ? Change.newBuilder().setReset(true).addEntered(member)
                            : Change.newBuilder().addMoved(member.toBuilder().clearId());
                    frame.addResults(Result.newBuilder().setNumber(held.number).setChange(change));
                    held.sentSeq = member.getSeq();
                }
            });
            subscriber.pong = Math.max(subscriber.pong, subscriber.ping - unansweredPings);
            subscriber.send(frame.setProgress(subscriber.progress(snapshot)));
        }

        private void apply(WatchOp op, WatchFrame.Builder frame) {
            if (op.hasWatch()) {
                Watch watch = op.getWatch();
                Held held = byName.computeIfAbsent(watch.getName(), name -> new Held(numbers.nextClearBit(0)));
                numbers.set(held.number);
                held.version = watch.getVersion();
                held.sentSeq = 0;
                frame.addReceipts(Receipt.newBuilder().setVersion(held.version).setNumber(held.number));
            } else if (op.hasUnwatch()) {
                numbers.clear(byName.remove(op.getUnwatch()).number);
            }
        }
    }
}
