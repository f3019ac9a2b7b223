package io.starling.cli.ingest;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class PresenceTest {
    private boolean away = true;
    private long nanos;
    private final Presence presence =
            new Presence(() -> away ? failedFuture(new IllegalStateException("away")) : completedFuture(""), 0);

    @Test
    void itFailsOnceTheClusterHasBeenAwayForFourMinutesOnEnd() {
        passSeconds(230);
        away = false;
        passSeconds(20);
        away = true;
        passSeconds(240);

        assertThatThrownBy(() -> passSeconds(20)).hasRootCauseMessage("away");
    }

    @Test
    void itsOwnPauseIsNoAbsence() {
        passSeconds(20);
        nanos += SECONDS.toNanos(600);
        away = false;

        assertThatCode(() -> passSeconds(20)).doesNotThrowAnyException();
    }

    private void passSeconds(int seconds) {
        for (int second = 0; second < seconds; second++) {
            nanos += SECONDS.toNanos(1);
            presence.check(nanos);
        }
    }
}
