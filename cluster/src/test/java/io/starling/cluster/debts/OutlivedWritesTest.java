package io.starling.cluster.debts;

import static io.starling.cluster.debts.Senders.report;
import static io.starling.cluster.debts.Senders.request;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Outcome;
import io.starling.cluster.port.Arrival.Kind;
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
}
