package io.starling.cluster.tickets;

import static io.starling.cluster.sim.World.millis;
import static io.starling.cluster.tickets.Senders.report;
import static io.starling.cluster.tickets.Senders.request;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Outcome;
import io.starling.cluster.port.Arrival.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A report that applied after a long stall would show an old place with an age of 0. */
class OutlivedWritesTest {
    @Test
    void aWriteThatWasLetInJustBeforeAllNodesStalledIsRefusedAfterwards() {
        var senders = new Senders(3);
        var reply = senders.send(senders.leader, Kind.LIVE, 0, request(report("car", 1)));
        senders.all.forEach(node -> senders.world.node(node).pause());
        senders.run(15_000);
        senders.all.forEach(node -> senders.world.node(node).resume());
        senders.run(2000);

        assertThat(reply.get(0).getOutcomes(0)).isEqualTo(Outcome.REFUSED);
    }

    /** The second write comes at each moment around the tick at which a quiet gateway stops its timer. */
    @Test
    void aWriteThatWaitsForTheNextBeatAsTheOthersFreezeGetsItsOutcome() {
        var senders = new Senders(3);
        List<String> others = senders.all.stream()
                .filter(node -> !node.equals(senders.victim))
                .toList();
        for (int afterMs = 96; afterMs <= 100; afterMs++) {
            senders.run(5000);
            senders.send(senders.victim, Kind.LIVE, 0, request(report("first", afterMs)));
            for (int ms = 0; ms < afterMs; ms++) {
                senders.apply(report("busy", afterMs * 1000L + ms));
                senders.world.runFor(millis(1));
            }
            var reply = senders.send(senders.victim, Kind.LIVE, 0, request(report("second", afterMs)));
            others.forEach(node -> senders.world.node(node).pause());
            senders.run(3500);
            others.forEach(node -> senders.world.node(node).resume());

            assertThat(reply).as("%d ms after the first", afterMs).hasSize(1);
            assertThat(reply.get(0).getOutcomes(0)).isIn(Outcome.UNKNOWN, Outcome.REFUSED);
        }
    }
}
