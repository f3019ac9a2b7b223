package io.starling.cluster.agent;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.slf4j.event.EventRecordingLogger;
import org.slf4j.event.Level;
import org.slf4j.event.SubstituteLoggingEvent;
import org.slf4j.helpers.SubstituteLogger;

class CutWatchTest {
    private final Queue<SubstituteLoggingEvent> events = new ArrayDeque<>();
    private final CutWatch watch =
            new CutWatch(new EventRecordingLogger(new SubstituteLogger("", events, false), events), 0);
    private long nanos;

    @Test
    void anOutageGivesOneWarningAndItsEndOneLineButAnElectionNone() {
        pass(2, true);
        pass(10, false);
        assertThat(events).isEmpty();

        pass(60, true);
        assertThat(watch.awaited()).contains("It waits for b.");
        pass(10, false);

        assertThat(events).extracting(SubstituteLoggingEvent::getLevel).containsExactly(Level.WARN, Level.INFO);
        assertThat(watch.awaited()).isEmpty();
    }

    private void pass(int seconds, boolean misses) {
        for (int i = 0; i < seconds; i++) {
            nanos += SECONDS.toNanos(1);
            watch.tick(misses, () -> "It waits for b.", nanos);
        }
    }
}
