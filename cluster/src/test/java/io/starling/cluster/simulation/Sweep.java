package io.starling.cluster.simulation;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Runs seeds on all cores, and exits 1 if any fails. It takes the first seed, the count, and maybe a bug or an aim. */
public final class Sweep {
    private final LongAdder millis = new LongAdder();
    private final LongAdder writes = new LongAdder();
    private final LongAdder answers = new LongAdder();
    private final LongAdder regions = new LongAdder();
    private final LongAdder faults = new LongAdder();
    private final LongAdder failures = new LongAdder();

    private Sweep() {}

    public static void main(String[] args) {
        long first = Long.parseLong(args[0]);
        long count = Long.parseLong(args[1]);
        long startNanos = System.nanoTime();
        var sweep = new Sweep();
        var taken = new AtomicLong();
        IntStream.range(0, Runtime.getRuntime().availableProcessors())
                .parallel()
                .forEach(worker -> {
                    for (long index = taken.getAndIncrement(); index < count; index = taken.getAndIncrement()) {
                        if (index > 0 && index % 5_000 == 0) {
                            System.out.println(index + " seeds begun");
                        }
                        long seed = first + index;
                        sweep.run(args.length > 2 ? special(seed, args[2]) : new Simulation(seed), count == 1);
                    }
                });
        System.out.printf(
                "%d of %d seeds failed, in %d s. The others ran %d simulated s, with %d faults and repairs, %d regions,"
                        + " %d writes and %d checked answers.%n",
                sweep.failures.sum(),
                count,
                (System.nanoTime() - startNanos) / 1_000_000_000,
                sweep.millis.sum() / 1_000,
                sweep.faults.sum(),
                sweep.regions.sum(),
                sweep.writes.sum(),
                sweep.answers.sum());
        System.exit(sweep.failures.sum() == 0 ? 0 : 1);
    }

    private static Simulation special(long seed, String name) {
        return Arrays.stream(Moment.Kind.values()).anyMatch(kind -> kind.name().equals(name))
                ? new Simulation(seed, Moment.Kind.valueOf(name))
                : new Simulation(seed, PlantedBug.valueOf(name).newTap());
    }

    private void run(Simulation simulation, boolean withStack) {
        try {
            Simulation.Summary summary = simulation.run();
            millis.add(summary.simulatedMillis());
            writes.add(summary.writes());
            answers.add(summary.answers());
            regions.add(summary.regions());
            faults.add(summary.faults());
        } catch (AssertionError failure) {
            failures.increment();
            if (withStack) {
                failure.printStackTrace(System.out);
            } else {
                System.out.println(failure.getMessage());
            }
        }
    }
}
