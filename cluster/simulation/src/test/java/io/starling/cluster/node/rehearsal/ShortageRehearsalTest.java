package io.starling.cluster.node.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.sim.Counters;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ShortageRehearsalTest {
    /** Nothing else would show that it had ceased to take the branches for which it is there. */
    @Test
    void itWidensMirrorsRescuesAndNarrows() {
        var counters = new Counters();

        ShortageRehearsal.run(counters);

        assertThat(counters.total("mirrors_opened_total")).isGreaterThanOrEqualTo(3);
        assertThat(counters.total("one_shots_refused_total")).isZero();
        for (String upset : List.of("widened", "mirrored", "rescued", "narrowed")) {
            assertThat(counters.total("replans_" + upset + "_total")).as(upset).isGreaterThan(100);
        }
    }
}
