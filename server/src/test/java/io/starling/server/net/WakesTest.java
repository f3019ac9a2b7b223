package io.starling.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class WakesTest {
    private final AtomicInteger woken = new AtomicInteger();
    private final Runnable wake = woken::incrementAndGet;

    @Test
    void thoseThatAreHeldBecomeOneAndOtherThreadsAreNotHeld() throws Exception {
        var wakes = new Wakes();
        wakes.hold();
        Wakes.run(wake);
        Wakes.run(wake);
        assertThat(woken).hasValue(0);

        CompletableFuture.runAsync(() -> Wakes.run(wake), task -> new Thread(task).start())
                .get();
        assertThat(woken).hasValue(1);

        wakes.release();
        assertThat(woken).hasValue(2);
        Wakes.run(wake);
        assertThat(woken).hasValue(3);
    }
}
