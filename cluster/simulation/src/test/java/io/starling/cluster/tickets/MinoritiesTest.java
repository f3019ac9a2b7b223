package io.starling.cluster.tickets;

import static io.starling.cluster.tickets.Senders.report;
import static io.starling.cluster.tickets.Senders.request;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.port.Arrival;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither an election nor a message that comes in shows that a node is in touch with most others. */
class MinoritiesTest {
    @ParameterizedTest(name = "the first leader dies after {0} ms")
    @ValueSource(ints = {400, 500, 600})
    void aSecondLeaderOfTheMinorityDoesNotTakeTheOthersForDead(int leadsForMs) {
        var senders = new Senders(3);
        for (String name : List.of("n3", "n4", "n5", "n6")) {
            senders.nodes.startWithoutRoles(name, senders.all);
        }
        senders.run(5000);
        senders.world.network().isolate(senders.all);

        senders.send("n3", Arrival.Kind.OVERDUE, 0, request(report("car", 1)));
        long refusedNanos = senders.nodes.ports(senders.bystander).writes().nanos();
        senders.run(leadsForMs);
        senders.world.node(senders.leader).crash();
        senders.run(20);
        List<Long> clearNanos = new ArrayList<>();
        senders.world.network().tap((from, to, message) -> {
            if (message.getCut().hasClear() && to.node().equals(senders.bystander)) {
                clearNanos.add(message.getCut().getClear().getNanos());
            }
            return message;
        });
        senders.run(2000);

        assertThat(clearNanos)
                .as("up to when the second leader's cuts claim every write that was tried")
                .isNotEmpty()
                .allMatch(nanos -> nanos - refusedNanos <= 0);
    }

    @Test
    void aRefusalInACutOffPairOfLedgerNodesMakesOnlyTheirOwnResultsStale() {
        var beside = new Senders(5);
        beside.world.network().isolate(List.of(beside.victim, beside.bystander));
        beside.refuse(report("car", 1));
        beside.run(480);
        assertThat(beside.run(3000)).containsOnly(true);

        var beyond = new Senders(5);
        String partner = beyond.all.stream()
                .filter(node ->
                        !List.of(beyond.leader, beyond.victim, beyond.bystander).contains(node))
                .findFirst()
                .orElseThrow();
        beyond.world.network().isolate(List.of(beyond.victim, partner));
        beyond.refuse(report("car", 1));
        beyond.run(1000);
        assertThat(beyond.run(3000)).as("the pair looks dead to the others").containsOnly(false);
    }

    @ParameterizedTest(name = "the refusal comes {0} ms after the cut")
    @ValueSource(ints = {0, 100, 200})
    void aNodeThatHearsItsWitnessesInVainTurnsToTheOtherGateways(int delayMs) {
        var senders = new Senders(3);
        senders.nodes.startWithoutRoles("n3", senders.all);
        senders.run(5000);
        senders.world.network().cut(senders.victim, senders.leader);
        senders.world.network().cut(senders.victim, senders.bystander);
        senders.run(delayMs);

        senders.refuse(report("car", 1));
        senders.run(480);

        assertThat(senders.run(1500)).as("whether results are stale").containsOnly(true);
    }
}
