package io.starling.cluster.sim;

import java.util.ArrayDeque;

/**
 * Cores that the threads of some nodes take turns on. One more thread carries all their packets, so a machine has a
 * budget of those too.
 */
public final class Machine {
    /** A thread keeps its core for this long while others wait. */
    private static final long TURN_NANOS = World.millis(1);

    private static final long THROTTLE_PERIOD_NANOS = World.millis(50);

    /** A thread as the cores see it. It has one piece of work at a time. */
    final class Worker {
        private long leftNanos;
        private long turnNanos;
        private Runnable then = () -> {};

        void work(long nanos, Runnable whenDone) {
            leftNanos = (long) (nanos / speed);
            then = whenDone;
            queue();
            dispatch();
        }

        /** Its next work waits behind that of the others. */
        void sleep() {
            turnNanos = 0;
        }

        private void queue() {
            if (turnNanos > 0) {
                ready.addFirst(this);
            } else {
                turnNanos = TURN_NANOS;
                ready.addLast(this);
            }
        }

        private void run() {
            long sliceNanos = Math.min(leftNanos, turnNanos);
            world.after(frozenNanos() + sliceNanos, () -> {
                idleCores++;
                leftNanos -= sliceNanos;
                turnNanos -= sliceNanos;
                if (leftNanos > 0) {
                    queue();
                } else {
                    then.run();
                }
                dispatch();
            });
        }
    }

    private record Transfer(long nanos, Runnable then) {}

    private final World world;
    private final ArrayDeque<Worker> ready = new ArrayDeque<>();
    private final ArrayDeque<Transfer> transfers = new ArrayDeque<>();
    private final Worker network = new Worker();
    final int cores;
    final double speed;
    private int idleCores;
    private double share = 1;
    private long packets;

    /** At a speed of 2, work takes half of what {@link Costs} says. */
    public Machine(World world, int cores, double speed) {
        this.world = world;
        this.cores = cores;
        this.idleCores = cores;
        this.speed = speed;
    }

    /** From now on it runs for only this share of every 50 ms. */
    public void throttle(double share) {
        this.share = share;
    }

    /** Those sent and received so far, in a world with costs. */
    public long packets() {
        return packets;
    }

    /** How long it is until the throttle lets it run again. */
    long frozenNanos() {
        long intoNanos = world.nanos() % THROTTLE_PERIOD_NANOS;
        return intoNanos < share * THROTTLE_PERIOD_NANOS ? 0 : THROTTLE_PERIOD_NANOS - intoNanos;
    }

    /** Sends or receives packets, after those that came before. */
    void transfer(Costs costs, long count, long bytes, Runnable then) {
        packets += count;
        transfers.add(new Transfer(costs.networkNanos(count, bytes), then));
        if (transfers.size() == 1) {
            transferNext();
        }
    }

    private void transferNext() {
        network.work(transfers.element().nanos, () -> {
            Transfer done = transfers.remove();
            if (transfers.isEmpty()) {
                network.sleep();
            } else {
                transferNext();
            }
            done.then.run();
        });
    }

    private void dispatch() {
        while (idleCores > 0 && !ready.isEmpty()) {
            idleCores--;
            ready.remove().run();
        }
    }
}
