package io.starling.cluster.tickets;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Address;
import java.util.List;
import org.junit.jupiter.api.Test;

class SieveWaysTest {
    private static final Address AGENT = new Address("own", Address.AGENT);
    private static final Address OWN = new Address("own", Address.LEDGER);
    private static final Address SECOND = new Address("second", Address.LEDGER);
    private static final Address THIRD = new Address("third", Address.LEDGER);
    private static final List<Address> WAYS = List.of(OWN, SECOND, THIRD, AGENT);

    private final SieveWays choice = new SieveWays(AGENT);

    @Test
    void theAgentServesOnlyUntilAnotherNodesCopyAnswersAgain() {
        WAYS.forEach(way -> choice.onAsked(way, 0));
        choice.onAnswer(OWN);
        choice.onAnswer(AGENT);
        choice.onFind(AGENT);
        assertThat(choice.best(WAYS, SieveWays.SILENT_NANOS)).isEqualTo(AGENT);

        choice.onAnswer(THIRD);
        assertThat(choice.best(WAYS, SieveWays.SILENT_NANOS)).isNotEqualTo(AGENT);
    }

    @Test
    void aWayIsFreeForARepeatOnceItHasAnsweredOrTheQuestionSeemsLost() {
        WAYS.forEach(way -> choice.onAsked(way, 0));
        choice.onAnswer(SECOND);

        assertThat(WAYS)
                .filteredOn(way -> choice.isFree(way, 4 * Sieve.TICK_NANOS))
                .containsExactly(SECOND);
        assertThat(WAYS).allMatch(way -> choice.isFree(way, 5 * Sieve.TICK_NANOS));
    }

    @Test
    void theCopyThatFoundLastIsAskedFirst() {
        choice.onFind(SECOND);
        choice.onFind(THIRD);
        choice.onFind(AGENT);

        assertThat(choice.best(WAYS, 0)).isEqualTo(THIRD);
    }
}
