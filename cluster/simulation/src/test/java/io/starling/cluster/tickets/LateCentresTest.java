package io.starling.cluster.tickets;

import static io.starling.cluster.sim.World.millis;
import static io.starling.cluster.tickets.Senders.request;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.IdList;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;
import io.starling.api.v1.Write;
import io.starling.cluster.env.Address;
import io.starling.cluster.port.Arrival.Kind;
import io.starling.cluster.wire.Envelope;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A result with {@code of} is only as fresh as its centre. The van reports all the time, so centres move in turns. */
class LateCentresTest {
    private final Senders senders = new Senders(3);
    private final Map<String, Query.Builder> queries =
            new TreeMap<>(Map.of("car", around("car"), "van", around("van")));

    /** By seq. */
    private final List<Long> vanSentMs = new ArrayList<>(List.of(0L));

    LateCentresTest() {
        senders.call(
                senders.victim,
                request(at("car", 0, 13), at("walker", 0, 13), at("van", 0, 139), at("cyclist", 0, 139)));
    }

    @ParameterizedTest
    @CsvSource({"false, true", "true, true", "false, false", "true, false"})
    void aResultStaysStaleUntilItsCentreHasALateReport(boolean eager, boolean isListed) {
        var rider = new Rider(senders, eager, queries);
        for (int seq = 1; seq <= 5; seq++) {
            Write report = at("car", seq, 13 + 0.1 * seq);
            var port = senders.nodes.ports(senders.victim).writes();
            var ticket = isListed ? null : port.tickets().open("default", port.nanos());
            if (isListed) {
                senders.refuse(report);
            }
            drive(rider, 1000 + 20 * seq);
            Set<Long> fresh = new TreeSet<>();
            rider.onFresh = (name, centre) -> fresh.addAll(name.equals("car") ? List.of(centre) : List.of());
            senders.apply(report);
            drive(rider, 40);
            if (ticket != null) {
                ticket.close();
            }
            drive(rider, 600);
            assertThat(fresh).containsExactly((long) seq);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPongWaitsForTheCentresAndKeepsThemFresh(boolean eager) {
        var rider = new Rider(senders, eager, queries);
        List<Long> passedMs = new ArrayList<>();
        rider.onFresh = (name, seq) -> {
            if (name.equals("van") && seq + 1 < vanSentMs.size()) {
                passedMs.add(rider.pongMs - vanSentMs.get((int) seq + 1));
            }
        };

        assertThat(drive(rider, 3000)).isEmpty();
        assertThat(passedMs).hasSizeGreaterThan(30).allMatch(ms -> ms <= 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCentreThatWouldCostASlowPingerItsPongIsStaleAlone(boolean eager) {
        var rider = new Rider(senders, eager, queries);
        rider.pingMs = 340;

        assertThat(drive(rider, 4000)).containsExactly("van");
    }

    @Test
    void noCentreTrailsByOverHalfASecondThoughOnlyTheLedgerIsHeard() {
        var byId = Query.newBuilder().setIds(IdList.newBuilder().addValues("van"));
        var rider = new Rider(senders, true, Map.of("bus", around("bus"), "by id", byId));
        senders.world
                .network()
                .tap((from, to, message) ->
                        to.equals(new Address(senders.bystander, Address.QUERIES)) && !message.hasLedger()
                                ? Envelope.getDefaultInstance()
                                : message);
        long appeared = senders.call(senders.victim, request(at("bus", 1, 13))).getSnapshots(0);
        List<Long> trails = new ArrayList<>();
        rider.onExact =
                (name, snapshot) -> trails.addAll(name.equals("bus") ? List.of(snapshot - appeared) : List.of());

        drive(rider, 900);

        assertThat(trails).isNotEmpty().allMatch(micros -> micros <= 500_000);
    }

    /** The hosts stall while the bus is there, so the progress is still of that time when a turn finds it gone. */
    @Test
    void aPongWaitsForACentreThatHasComeAndGoneAgain() {
        var rider = new Rider(senders, false, Map.of("bus", around("bus"), "van", around("van")));
        rider.pingMs = Senders.STEP_MS;
        TreeMap<Long, Long> pongsBySnapshot = new TreeMap<>();
        rider.onExact = (name, snapshot) -> {
            if (name.equals("bus") && rider.centreOf(name) == 0) {
                pongsBySnapshot.put(snapshot, rider.pongMs);
            }
        };
        walk(rider, 400);
        drive(rider, Senders.STEP_MS); // A turn, so the next has to wait.
        walk(rider, 20);
        long cameMs = rider.nowMs;
        var came = senders.send(senders.bystander, Kind.LIVE, 0, request(at("bus", 1, 13)));
        walk(rider, 60);
        senders.all.forEach(node -> senders.world.node(node).stall(Address.FIRST_HOST, millis(200)));
        Write removal =
                Write.newBuilder().setOp(Write.Op.REMOVE).setId("bus").setSeq(2).build();
        var went = senders.send(senders.bystander, Kind.LIVE, 0, request(removal));
        walk(rider, 600);

        assertThat(pongsBySnapshot
                        .subMap(came.get(0).getSnapshots(0), went.get(0).getSnapshots(0))
                        .values())
                .isNotEmpty()
                .allMatch(pongMs -> pongMs <= cameMs);
        assertThat(rider.pongMs).isGreaterThan(cameMs + 400);
    }

    /** It moves no centre, and keeps the rounds short. */
    private void walk(Rider rider, int ms) {
        for (int step = 0; step < ms / Senders.STEP_MS; step++) {
            senders.apply(at("walker", rider.nowMs, 13));
            rider.staleDuring(Senders.STEP_MS);
        }
    }

    /** Returns what was stale. */
    private Set<String> drive(Rider rider, int ms) {
        Set<String> stale = new TreeSet<>();
        for (int step = 0; step < ms / Senders.STEP_MS; step++) {
            senders.apply(at("van", vanSentMs.size(), 139 + vanSentMs.size() * 1e-6));
            vanSentMs.add(rider.nowMs);
            stale.addAll(rider.staleDuring(Senders.STEP_MS));
        }
        return stale;
    }

    private static Write at(String id, long seq, double lon) {
        return Senders.report(id, seq).toBuilder().setLon(lon).build();
    }

    private static Query.Builder around(String id) {
        return Query.newBuilder().setNearest(Nearest.newBuilder().setOf(id).setK(1));
    }
}
