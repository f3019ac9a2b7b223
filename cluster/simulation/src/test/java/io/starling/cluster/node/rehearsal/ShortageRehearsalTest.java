package io.starling.cluster.node.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Meters;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import org.junit.jupiter.api.Test;

final class ShortageRehearsalTest {
    private final Map<String, Double> counts = new HashMap<>();

    /** Nothing else would show that it had ceased to take the branches for which it is there. */
    @Test
    void itWidensMirrorsRescuesAndNarrows() {
        ShortageRehearsal.run(new Counting());

        assertThat(counts).containsEntry("mirrors_opened_total", 3.0).doesNotContainKey("one_shots_refused_total");
        for (String upset : new String[] {"widened", "mirrored", "rescued", "narrowed"}) {
            assertThat(counts.get("replans_" + upset + "_total")).as(upset).isGreaterThan(100);
        }
    }

    private final class Counting implements Meters {
        @Override
        public DoubleConsumer counter(String name, String help, Map<String, String> labels) {
            return amount -> counts.merge(name, amount, Double::sum);
        }

        @Override
        public DoubleConsumer gauge(String name, String help) {
            return value -> {};
        }

        @Override
        public Consumer<Map<String, Double>> gauges(String name, String help, String label) {
            return values -> {};
        }

        @Override
        public DoubleConsumer histogram(String name, String help) {
            return seconds -> {};
        }
    }
}
