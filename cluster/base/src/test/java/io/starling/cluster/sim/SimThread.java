package io.starling.cluster.sim;

import io.starling.cluster.env.RecentShare;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * One thread's mailbox. It is emptied in bursts, each a little late, so that a node's threads interleave in many ways.
 *
 * <p>In a world with {@link Costs}, a task still runs in an instant. The thread then works off what the task has
 * {@linkplain #spend spent}, and only after that do the task's messages leave.
 */
public class SimThread {
    private static final long MAX_WAKE_NANOS = 60_000;

    /** Tasks that send nothing are paid for together, up to this much. */
    private static final long MOST_OWED_NANOS = 500_000;

    private static final double BUSY_TO_BE_HELPED = 0.25;
    private static final long SLICE_NANOS = World.millis(2);

    final SimNode node;
    final SimNode.Incarnation process;
    final World world;
    final RecentShare busy = new RecentShare(World.millis(1_000));
    final RecentShare cpu = new RecentShare(World.millis(3_000));

    private final SimNode.Code code;
    private final Machine.Worker worker;
    private final List<Machine.Worker> helpers = new ArrayList<>();
    private final ArrayDeque<Runnable> mailbox = new ArrayDeque<>();
    private final List<Runnable> effects = new ArrayList<>();
    private boolean waking;
    private long stalledUntilNanos;

    /** The tasks that are left of this burst, and one for {@link #onIdle}. */
    private int left;

    private long owedNanos;
    private long bulkNanos;
    private long idleSinceNanos;
    private long countedNanos;

    SimThread(SimNode node, SimNode.Incarnation process, SimNode.Code code) {
        this.node = node;
        this.process = process;
        this.world = node.world;
        this.code = code;
        this.worker = node.machine().new Worker();
        idleSinceNanos = world.nanos();
        countedNanos = idleSinceNanos;
    }

    public void execute(Runnable task) {
        if (process.alive) {
            mailbox.add(task);
            wake();
        }
    }

    /** Charges the running task. Does nothing in a world without costs. */
    public void spend(Costs.Work work) {
        Costs costs = world.costs;
        if (costs != null) {
            double slowness = costs.slowness(code.ranNanos);
            owedNanos += (long) (work.nanos() * slowness);
            bulkNanos += (long) (work.bulkNanos() * slowness);
            code.ranNanos += work.nanos() + work.bulkNanos();
        }
    }

    /** Lets so many more threads share its work while it is busy. */
    void addHelpers(int count) {
        for (int i = 0; i < count; i++) {
            helpers.add(node.machine().new Worker());
        }
    }

    /** Follows each burst. */
    void onIdle() {}

    void stall(long nanos) {
        stalledUntilNanos = world.nanos() + nanos;
    }

    /** Runs the effect once the work so far is done, or never if the process ends first. */
    void afterWork(Runnable effect) {
        effects.add(effect);
    }

    private void wake() {
        if (waking) {
            return;
        }
        waking = true;
        Costs costs = world.costs;
        if (costs == null) {
            long delayNanos =
                    1 + world.random().nextLong(MAX_WAKE_NANOS) + node.machine().frozenNanos();
            process.after(Math.max(delayNanos, stalledUntilNanos - world.nanos()), this::burst);
        } else {
            account(0, 0);
            owedNanos += costs.wakeNanos(world.nanos() - idleSinceNanos);
            pay(this::burst);
        }
    }

    void burst() {
        left = mailbox.size() + 1;
        proceed();
    }

    private void proceed() {
        while (left > 0 && process.alive) {
            world.running = world.costs == null ? null : this;
            try {
                if (--left > 0) {
                    mailbox.remove().run();
                } else {
                    onIdle();
                    owedNanos += Math.min(bulkNanos, SLICE_NANOS);
                    bulkNanos -= Math.min(bulkNanos, SLICE_NANOS);
                }
            } finally {
                world.running = null;
            }
            if (!effects.isEmpty() || owedNanos > (left > 0 ? MOST_OWED_NANOS : 0)) {
                pay(this::proceed);
                return;
            }
        }
        waking = false;
        idleSinceNanos = world.nanos();
        if (mailbox.isEmpty() && bulkNanos == 0) {
            worker.sleep();
        } else {
            wake();
        }
    }

    private void pay(Runnable next) {
        long nanos = owedNanos;
        owedNanos = 0;
        List<Machine.Worker> helping = busy.get() > BUSY_TO_BE_HELPED ? helpers : List.of();
        int[] working = {1 + helping.size()};
        long share = nanos / working[0];
        Runnable done = () -> {
            if (--working[0] == 0) {
                process.run(() -> {
                    account(1, (long) (nanos / node.machine().speed));
                    effects.forEach(Runnable::run);
                    effects.clear();
                    next.run();
                });
            }
        };
        helping.forEach(helper -> helper.work(share, done));
        worker.work(share, done);
    }

    /** Takes the span that has just ended, in which the thread was awake or not. */
    private void account(int awake, long workedNanos) {
        long spanNanos = world.nanos() - countedNanos;
        countedNanos = world.nanos();
        process.cpuNanos += workedNanos;
        if (spanNanos > 0) {
            busy.add(awake, spanNanos);
            cpu.add((double) workedNanos / spanNanos, spanNanos);
        }
    }
}
