package io.starling.bench.load;

import java.util.concurrent.atomic.AtomicLongArray;

/** For each slice, its newest unbroken run of rounds that were applied in full. Any thread may use it. */
final class AppliedRounds {
    /** The run's first round in the high half, and the round after its last in the low. */
    private final AtomicLongArray runs;

    AppliedRounds(int slices) {
        runs = new AtomicLongArray(slices);
    }

    void add(int slice, int round) {
        runs.updateAndGet(slice, run -> {
            int until = (int) run;
            return round < until ? run : round == until ? run + 1 : (long) round << 32 | (round + 1);
        });
    }

    /** Or -1. */
    int newest(int slice) {
        return (int) runs.get(slice) - 1;
    }

    /** Whether the round can be sent again to no effect. One that was dropped or refused could change tags and marks. */
    boolean has(int slice, int round) {
        long run = runs.get(slice);
        return round >= (int) (run >>> 32) && round < (int) run;
    }
}
