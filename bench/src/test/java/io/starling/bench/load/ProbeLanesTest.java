package io.starling.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.client.StreamProgress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ProbeLanesTest {
    private static final int STREAM = 7;

    private final ProbeLanes lanes = new ProbeLanes();

    private static final class Counted extends ProbeLanes.Pending {
        int looks;
        boolean held;

        @Override
        boolean observe() {
            looks++;
            return held;
        }

        @Override
        int streamId() {
            return STREAM;
        }
    }

    @Test
    void aLateResultCostsTheLibrarysThreadAFixedNumberOfLooks() {
        Counted probe = add();
        for (int i = 0; i < 10_000; i++) {
            progress(STREAM, i);
        }
        assertThat(probe.looks).isEqualTo(ProbeLanes.LOOKS_IN_LANE);
        assertThat(lanes.isSettled()).isFalse();

        probe.held = true;
        lanes.observeStrays();
        assertThat(lanes.isSettled()).isTrue();
    }

    @Test
    void anotherStreamsProgressCountsOnlyOnceTheOwnIsSilent() {
        Counted probe = add();
        progress(STREAM, 0);
        probe.held = true;
        progress(STREAM + 1, 1);
        assertThat(lanes.isSettled()).isFalse();
        progress(STREAM + 1, 20);
        assertThat(lanes.isSettled()).isTrue();
    }

    @Test
    void aProbeDoesNotWaitForAThreadThatHasRetired() {
        Counted probe = add();
        progress(STREAM, System.nanoTime() / 1_000_000 - 1000);
        probe.held = true;
        lanes.observeStrays();
        assertThat(lanes.isSettled()).isTrue();
    }

    @Test
    void aProbeFollowsItsQueryToAnotherThread() {
        progress(STREAM, 0);
        var probe = new Counted();
        CompletableFuture.runAsync(
                        () -> {
                            lanes.add(probe, lanes.ofThisThread());
                            progress(STREAM + 1, 1);
                        },
                        task -> new Thread(task).start())
                .join();
        probe.held = true;
        progress(STREAM, 2);
        assertThat(lanes.isSettled()).isTrue();
    }

    private Counted add() {
        var probe = new Counted();
        lanes.add(probe, lanes.ofThisThread());
        return probe;
    }

    private void progress(int stream, long millis) {
        lanes.observeOwn(new StreamProgress(stream, "gateway", 1, false, 1, 0, List.of()), millis * 1_000_000);
    }
}
