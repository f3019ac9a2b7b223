package io.starling.cluster.manager;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.model.SpacePrefix;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.slf4j.event.EventRecordingLogger;
import org.slf4j.event.SubstituteLoggingEvent;
import org.slf4j.helpers.SubstituteLogger;

class ProblemWatchTest {
    private final Queue<SubstituteLoggingEvent> events = new ArrayDeque<>();
    private long nanos;
    private double count;
    private final ProblemWatch watch = new ProblemWatch(
            new EventRecordingLogger(new SubstituteLogger("", events, false), events),
            next -> count = next,
            () -> nanos);

    @Test
    void aLastingProblemIsLoggedOnceWhileItsFiguresChangeAndSoIsItsEnd() {
        for (int second = 1; second <= 20; second++) {
            look(1, "The regions of 10.0.0.1:7100 are " + 300 * second + " ms behind.");
        }
        assertThat(count).isOne();
        look(5);

        assertThat(count).isZero();
        assertThat(logged())
                .containsExactly(
                        "WARN The regions of 10.0.0.1:7100 are 1200 ms behind.",
                        "INFO The regions of 10.0.0.1:7100 are 1200 ms behind.");
    }

    @Test
    void eachNodeHasItsOwnLineAndNoneHasAHiddenPrefix() {
        look(5, "Voter 10.0.0.1:7100 is down.", "Voter 10.0.0.2:7100 is down.", SpacePrefix.line(7, "It is late."));

        assertThat(logged())
                .containsExactly(
                        "WARN Voter 10.0.0.1:7100 is down.", "WARN Voter 10.0.0.2:7100 is down.", "WARN It is late.");
    }

    @Test
    void aBriefProblemIsCountedButNotLogged() {
        look(2, "Voter b is not up to date yet.");
        assertThat(count).isOne();
        look(10);

        assertThat(logged()).isEmpty();
    }

    private void look(int seconds, String... problems) {
        for (int i = 0; i < seconds; i++) {
            nanos += SECONDS.toNanos(1);
            watch.lookIfDue(() -> List.of(problems));
        }
    }

    private Stream<String> logged() {
        return events.stream().map(event -> event.getLevel() + " " + event.getArgumentArray()[0]);
    }
}
