package io.starling.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import io.starling.api.v1.Circle;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.Write;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Cores;
import io.starling.cluster.env.Level;
import io.starling.cluster.env.Retention;
import io.starling.cluster.ledger.table.TableDigest;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The log has fences that move, and cars that drive in and out of them. */
class SharedReplayTest {
    private static final int CARS = 1_000;
    private static final int CORES = 4;

    /** Its slices have a step or two, and a few events end the turn of a copy. */
    private static final long TINY_HEAP_BYTES = 1 << 20;

    private final LedgerCluster cluster = new LedgerCluster(1);
    private final long[] stepsByThread = new long[CORES];

    private record State(int shard, long step, long digest, long lastEvent) {}

    @BeforeEach
    void driveAndCutThePower() {
        cluster.loaded = false;
        cluster.awaitHealth();
        for (int seq = 1; seq <= 12; seq++) {
            var fence = Fence.newBuilder()
                    .setName("zone-" + seq % 3)
                    .setVersion(seq)
                    .setChannel("all")
                    .setCircle(Circle.newBuilder().setLon(seq % 2).setLat(0).setMeters(100));
            cluster.change(FenceOp.newBuilder().setPut(fence).build());
            drive(seq);
        }
        cluster.world.node("a").powerLoss();
    }

    @Test
    void everyCoreTakesCopiesThroughTheLog() {
        replayShared(Long.MAX_VALUE);

        long steps = Arrays.stream(stepsByThread).sum();
        assertThat(Arrays.stream(stepsByThread)).allMatch(own -> own > steps / CORES / 2);
    }

    @Test
    void neitherTheCoresNorTheSlicesChangeTheOutcome() {
        LedgerRecovery alone = newRecovery().within(TINY_HEAP_BYTES);
        alone.run(Retention.DEFAULT);

        assertThat(statesOf(alone)).isNotEmpty().allMatch(state -> state.lastEvent > 0);
        assertThat(statesOf(replayShared(Long.MAX_VALUE))).isEqualTo(statesOf(alone));
        assertThat(statesOf(replayShared(TINY_HEAP_BYTES))).isEqualTo(statesOf(alone));
    }

    /** The jobs run last first. */
    private LedgerRecovery replayShared(long heapBytes) {
        LedgerRecovery recovery = newRecovery().within(heapBytes);
        recovery.on(new Cores(CORES, (jobs, threads, job) -> {
                    for (int number = jobs - 1; number >= 0; number--) {
                        long before = stepsOf(recovery);
                        job.run(number, number % threads);
                        stepsByThread[number % threads] += before == 0 ? 0 : stepsOf(recovery) - before;
                    }
                }))
                .run(Retention.DEFAULT);
        return recovery;
    }

    private LedgerRecovery newRecovery() {
        return new LedgerRecovery(cluster.world.node("a").disk(Address.LEDGER), 1);
    }

    private static long stepsOf(LedgerRecovery recovery) {
        return Streams.stream(recovery.copies).mapToLong(copy -> copy.step).sum();
    }

    private static List<State> statesOf(LedgerRecovery recovery) {
        return Streams.stream(recovery.copies)
                .map(copy -> {
                    try (var digest = new TableDigest(copy.table, Level.EIGHT)) {
                        while (!digest.isWhole()) {
                            digest.advance(CARS);
                        }
                        return new State(copy.shard, copy.step, digest.value(), copy.table.fences.lastEvent());
                    }
                })
                .toList();
    }

    private void drive(int seq) {
        cluster.write(IntStream.range(0, CARS)
                .mapToObj(car -> Write.newBuilder()
                        .setId("car-" + car)
                        .setSeq(seq)
                        .setLon((seq + car) / 2 % 2)
                        .setLat(0)
                        .build())
                .toArray(Write[]::new));
    }
}
