package io.starling.cluster.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class WatchdogTest {
    private final World world = new World(1);
    private final AtomicBoolean released = new AtomicBoolean();

    @Test
    void aTurnThatNeverEndsFailsTheRun() {
        world.after(World.millis(7), () -> {
            while (!released.get()) {
                Thread.onSpinWait();
            }
        });

        assertThatThrownBy(this::run).hasMessageContaining("A turn at 7 ms never ends");
        released.set(true);
    }

    @Test
    void aRunThatEndsGivesItsResult() {
        assertThat(run()).isEqualTo(World.millis(10));
    }

    private long run() {
        return Watchdog.watch(world, Duration.ofMillis(200), () -> {
            world.runFor(World.millis(10));
            return world.nanos();
        });
    }
}
