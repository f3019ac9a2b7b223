package io.starling.cluster.tickets;

import static io.starling.cluster.tickets.Senders.request;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;
import io.starling.api.v1.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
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
