package io.starling.cluster.simulation;

import java.util.Arrays;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Runs seeds on all cores, and exits 1 if any fails. It takes the first seed, the count, and maybe a bug, an aim, TRIES, LATE, REPAIR or UPGRADE. */
public final class Sweep {
    private final LongAdder millis = new LongAdder();
    private final LongAdder writes = new LongAdder();
    private final LongAdder answers = new LongAdder();
    private final LongAdder passed = new LongAdder();
    private final LongAdder regions = new LongAdder();
    private final LongAdder faults = new LongAdder();
    private final LongAdder placings = new LongAdder();
    private final LongAdder changeovers = new LongAdder();
    private final LongAdder failures = new LongAdder();
    private final LongAdder ended = new LongAdder();
    private final long startNanos = System.nanoTime();

    /** Each seed that ends lets one more run. Threads that share code which is still being profiled slow each other down. */
    private final Semaphore mayRun = new Semaphore(3);

    private Sweep() {}

    public static void main(String[] args) {
        long first = Long.parseLong(args[0]);
        long count = Long.parseLong(args[1]);
        var sweep = new Sweep();
        Runtime.getRuntime().addShutdownHook(new Thread(sweep::printTotals)); // So also when it is interrupted.
        var taken = new AtomicLong();
        IntStream.range(0, Runtime.getRuntime().availableProcessors())
                .parallel()
                .forEach(worker -> {
                    for (long index = taken.getAndIncrement(); index < count; index = taken.getAndIncrement()) {
                        if (index > 0 && index % 1_000 == 0) {
                            System.out.println(index + " seeds begun");
                        }
                        long seed = first + index;
                        sweep.run(args.length > 2 ? special(seed, args[2]) : new Simulation(seed), count == 1);
                    }
                });
        System.exit(sweep.failures.sum() == 0 ? 0 : 1);
    }

    private void printTotals() {
        System.out.printf(
                "%d of %d seeds failed, in %d s. The others ran %d simulated s, with %d faults and repairs, %d regions,"
                        + " %d writes and %d checked answers. %d results were rightly fresh beside late writes."
                        + " Mirrors took %d queries, and %d changed over.%n",
                failures.sum(),
                ended.sum(),
                (System.nanoTime() - startNanos) / 1_000_000_000,
                millis.sum() / 1_000,
                faults.sum(),
                regions.sum(),
                writes.sum(),
                answers.sum(),
                passed.sum(),
                placings.sum(),
                changeovers.sum());
    }

    private static Simulation special(long seed, String name) {
        if (name.equals("TRIES")) {
            return new Simulation(seed).withAnyHabit();
        } else if (name.equals("LATE")) {
            return new Simulation(seed).withOnlyLateWrites();
        } else if (name.equals("REPAIR")) {
            return Simulation.repairing(seed);
        } else if (name.equals("UPGRADE")) {
            return Simulation.upgrading(seed);
        }
        return Arrays.stream(Moment.Kind.values()).anyMatch(kind -> kind.name().equals(name))
                ? new Simulation(seed, Moment.Kind.valueOf(name))
                : new Simulation(seed, PlantedBug.valueOf(name).newTap());
    }

    private void run(Simulation simulation, boolean withStack) {
        mayRun.acquireUninterruptibly();
        try {
            Simulation.Summary summary = simulation.run();
            millis.add(summary.simulatedMillis());
            writes.add(summary.writes());
            answers.add(summary.answers());
            passed.add(summary.resultsPastLateWrites());
            regions.add(summary.regions());
            faults.add(summary.faults());
            placings.add(summary.placingsInMirrors());
            changeovers.add(summary.changeovers());
        } catch (AssertionError failure) {
            failures.increment();
            if (withStack) {
                failure.printStackTrace(System.out);
            } else {
                System.out.println(failure.getMessage());
            }
        }
        ended.increment();
        mayRun.release(2);
    }
}
