package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Arrival.Kind;
import io.starling.cluster.port.WritePort;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One sender's late writes at a node that stands by make results stale only if none of its writes is in time there. */
class LateSenderTest {
    private static final List<String> ALL = List.of("a", "b", "c");
    private static final int STEP_MS = 100;

    /** After this step, a write that came 200 ms late is 500 ms old. */
    private static final int FIRST_DUE = 2;

    private final WholeNodes nodes = new WholeNodes();
    private long seq;
    private boolean stale;

    LateSenderTest() {
        ALL.forEach(name -> nodes.start(name, ALL));
        nodes.world.runFor(millis(20_000));
        nodes.world.network().tap((from, to, message) -> {
            if (message.hasCut() && to.node().equals("b")) {
                stale = message.getCut().getShedding();
            }
            return message;
        });
    }

    @ParameterizedTest
    @CsvSource({"2500, true", "46000, true", "46000, false", "100000, false"})
    void aSenderWhoIsAlwaysLateMakesResultsStaleFromItsThirdTryOn(int apartMs, boolean amongOthers) {
        for (int attempt = 1; attempt <= 4; attempt++) {
            send(Kind.DELAYED, 200, 1, "car");
            List<Boolean> marks = run(apartMs, amongOthers);
            assertThat(marks.subList(FIRST_DUE, 19)).containsOnly(attempt >= 3);
            assertThat(marks).endsWith(false);
        }
    }

    @Test
    @ExpectedToFail(
            value = "doors-3: results are fresh again 2 s after a late try, though the next will be late too",
            withExceptions = AssertionError.class)
    void resultsStayStaleBetweenTheTriesOfASenderWhoIsAlwaysLate() {
        for (int attempt = 1; attempt <= 4; attempt++) {
            send(Kind.DELAYED, 200, 1, "car");
            List<Boolean> marks = run(10_000, false);
            if (attempt == 4) {
                assertThat(marks.subList(FIRST_DUE, marks.size())).containsOnly(true);
            }
        }
    }

    @Test
    void aSenderWhoseRetriesAreInTimeMakesNothingStaleWhereverTheyAreInTheirRequest() {
        for (int attempt = 0; attempt < 5; attempt++) {
            send(Kind.DELAYED, 200, 1, "car");
            send(Kind.LIVE, 0, 1, "van", "car");
            assertThat(run(2500, true)).containsOnly(false);
        }
    }

    @Test
    void hiccupsThatHitAnotherSenderOrNodeEachTimeMakeNothingStale() {
        for (int attempt = 1; attempt <= 5; attempt++) {
            send(Kind.DELAYED, 200, 1, "van" + attempt);
            send(Kind.DELAYED, 200, 1 + attempt, "car");
            assertThat(run(2500, true)).containsOnly(false);
        }
    }

    @Test
    void firstWritesThatWereQuickMakeNothingStale() {
        for (int attempt = 0; attempt < 4; attempt++) {
            send(Kind.DELAYED, 5, 1, "car");
            assertThat(run(61_000, false)).containsOnly(false);
        }
    }

    @Test
    void aLateWriteNeedsNoObject() {
        for (int attempt = 1; attempt <= 3; attempt++) {
            send(Kind.DELAYED, 200, 1, "");
            assertThat(run(2500, true).contains(true)).isEqualTo(attempt == 3);
        }
    }

    private void send(Kind kind, int ageMs, int passer, String... ids) {
        var request = WriteRequest.newBuilder();
        for (String id : ids) {
            request.addWrites(
                    Write.newBuilder().setId(id).setSeq(++seq).setLon(13).setLat(52));
        }
        WritePort writes = nodes.ports("a").writes();
        writes.write(request.build(), new Arrival(writes.nanos() - millis(ageMs), kind, passer), reply -> {});
    }

    /** Returns whether results were stale after each step. Another sender is in time, at the same node or at the gateway. */
    private List<Boolean> run(int forMs, boolean amongOthers) {
        List<Boolean> marks = new ArrayList<>();
        for (int ms = 0; ms < forMs; ms += STEP_MS) {
            send(Kind.LIVE, 0, amongOthers ? 1 : 0, "bus");
            nodes.world.runFor(millis(STEP_MS));
            marks.add(stale);
        }
        return marks;
    }
}
