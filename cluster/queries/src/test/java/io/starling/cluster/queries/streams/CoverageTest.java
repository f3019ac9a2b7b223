package io.starling.cluster.queries.streams;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.timeline.Reported;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CoverageTest {
    private record Tied(int number, Reported host) {}

    private final List<Tied> tied = new ArrayList<>();

    @ParameterizedTest(name = "{0} hosts, {1} numbers")
    @CsvSource({"1, 3", "2, 200", "3, 5000", "40, 100", "40, 100000"})
    void itAgreesWithAPlainList(int hostCount, int numbers) {
        var random = new SplittableRandom(numbers);
        var coverage = new Coverage();
        List<Reported> hosts = Stream.generate(Reported::new).limit(hostCount).toList();
        hosts.forEach(host -> host.add(1));
        for (int step = 0; step < 4000; step++) {
            long newest = 2L + step / 20;
            var drawn = new Tied(random.nextInt(numbers), hosts.get(random.nextInt(hostCount)));
            if (random.nextInt(10) < (step / 500 % 2 == 0 ? 8 : 1)) {
                coverage.tie(drawn.number, drawn.host, 1);
                tied.add(drawn);
            } else {
                Tied gone = tied.isEmpty() || step % 9 == 0 ? drawn : tied.get(random.nextInt(tied.size()));
                coverage.untie(gone.number, gone.host);
                tied.removeIf(gone::equals);
            }
            (random.nextInt(20) == 0 ? hosts : List.of(drawn.host)).forEach(host -> host.add(newest));

            var reached = tied.stream().mapToLong(each -> each.host.newest()).summaryStatistics();
            long asked = Math.max(1, newest - random.nextInt(3));
            assertThat(coverage.levelAt()).isEqualTo(reached.getMin() == reached.getMax() ? reached.getMin() : 0);
            assertThat(coverage.notAt(asked)).isEqualTo(numbersAt(host -> host.from(asked) != asked));
            assertThat(coverage.behind(asked)).isEqualTo(numbersAt(host -> host.newest() < asked));
            if (random.nextInt(5) == 0) {
                assertThat(coverage.lead(-1)).isEqualTo(Math.max(-1, reached.getMax()));
            }
        }
    }

    private BitSet numbersAt(Predicate<Reported> hosts) {
        var numbers = new BitSet();
        tied.stream().filter(each -> hosts.test(each.host)).forEach(each -> numbers.set(each.number));
        return numbers;
    }
}
