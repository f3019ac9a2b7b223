package io.starling.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The tests take the watchdog's looks themselves, so none waits for its period. */
@Timeout(TestNode.PATIENCE_SECONDS)
class WatchdogTest {
    private final CompletableFuture<Void> entered = new CompletableFuture<>();
    private final CompletableFuture<Void> released = new CompletableFuture<>();
    private final List<Throwable> failures = new ArrayList<>();
    private final Watchdog watchdog = new Watchdog((thread, failure) -> failures.add(failure));

    @Test
    void aTurnThatNeverEndsStopsTheNode() throws Exception {
        try (var node = new TestNode("test", TestNode.freeName(), null)) {
            Env env = node.spawn(Address.AGENT).env;
            env.execute(this::hang);
            entered.get();
            look(node.platform.watchdog(), 6);
            released.complete(null);
            assertThat(node.failure.get()).startsWith("thread agent").contains("stuck for 16 s");
        }
    }

    @Test
    void aLoopThatMissesSomeLooksIsNotStuck() {
        List<Runnable> tasks = new ArrayList<>();
        watchdog.watchLoop(tasks::add);
        for (int pause = 0; pause < 10; pause++) {
            tasks.remove(0).run();
            look(watchdog, 4);
        }
        assertThat(failures).isEmpty();
        look(watchdog, 1);
        assertThat(failures).hasSize(1);
    }

    @Test
    void aLaneIsStuckOnlyWhileItsJobWaits() throws Exception {
        var lane = new ThreadLane("log");
        watchdog.watchLane(lane);
        look(watchdog, 100);
        assertThat(failures).isEmpty();

        lane.execute(this::hang);
        entered.get();
        while (failures.isEmpty() || lane.worker().getState() != Thread.State.WAITING) {
            watchdog.look();
        }
        released.complete(null);
        assertThat(failures.get(0).getStackTrace())
                .anyMatch(frame -> frame.getMethodName().equals("hang"));
    }

    @Test
    void aJobThatSpinsForHalfAnHourIsStuck() throws Exception {
        var lane = new ThreadLane("areas");
        var cpuNanos = new AtomicLong();
        watchdog.watchLane(lane, thread -> cpuNanos.addAndGet(Watchdog.PERIOD.toNanos()));
        lane.execute(this::hang);
        entered.get();
        look(watchdog, 450);
        assertThat(failures).isEmpty();
        look(watchdog, 32);
        released.complete(null);
        assertThat(failures).isNotEmpty();
    }

    private void hang() {
        entered.complete(null);
        released.join();
    }

    private static void look(Watchdog watchdog, int times) {
        for (int i = 0; i < times; i++) {
            watchdog.look();
        }
    }
}
