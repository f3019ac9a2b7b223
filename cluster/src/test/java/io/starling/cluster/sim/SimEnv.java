package io.starling.cluster.sim;

import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Meters;
import io.starling.cluster.env.NoMeters;
import io.starling.cluster.env.Notes;
import io.starling.cluster.wire.Envelope;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One actor's mailbox. It is emptied in bursts, each a little late, so that a node's actors interleave in many ways. */
final class SimEnv implements Env {
    private static final long MAX_WAKE_NANOS = 60_000;

    private final SimNode node;
    private final SimNode.Incarnation process;
    private final World world;
    private final Address self;
    private final SplittableRandom random;
    private final ArrayDeque<Runnable> mailbox = new ArrayDeque<>();
    private @Nullable Actor actor;
    private boolean waking;
    private long stalledUntilNanos;

    SimEnv(SimNode node, SimNode.Incarnation process, Address self) {
        this.node = node;
        this.process = process;
        this.world = node.world;
        this.self = self;
        this.random = world.random().split();
    }

    void start(Actor constructed) {
        actor = constructed;
    }

    void stall(long nanos) {
        stalledUntilNanos = world.nanos() + nanos;
    }

    void receive(Address from, Envelope message) {
        execute(() -> Objects.requireNonNull(actor).onMessage(from, message));
    }

    @Override
    public void execute(Runnable task) {
        if (process.alive) {
            mailbox.add(task);
            wake();
        }
    }

    private void wake() {
        if (!waking) {
            waking = true;
            long delayNanos = 1 + world.random().nextLong(MAX_WAKE_NANOS);
            process.after(Math.max(delayNanos, stalledUntilNanos - world.nanos()), this::burst);
        }
    }

    private void burst() {
        for (int left = mailbox.size(); left > 0 && process.alive; left--) {
            mailbox.remove().run();
        }
        if (process.alive) {
            Objects.requireNonNull(actor).onIdle();
        }
        waking = false;
        if (!mailbox.isEmpty()) {
            wake();
        }
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        process.after(delayNanos, () -> execute(task));
    }

    @Override
    public void send(Address to, Envelope message) {
        if (process.alive) {
            if (!to.node().equals(self.node())) {
                process.messagesSent++;
            }
            world.network().send(self, to, message);
        }
    }

    @Override
    public Lane newLane(String name) {
        return new Lane() {
            private final ArrayDeque<Runnable> jobs = new ArrayDeque<>();

            @Override
            public void submit(Runnable job, Runnable then) {
                jobs.add(() -> {
                    job.run();
                    execute(then);
                });
                if (jobs.size() == 1) {
                    startNext();
                }
            }

            private void startNext() {
                process.after(world.random().nextLong(node.minLaneNanos, node.maxLaneNanos + 1), () -> {
                    jobs.element().run();
                    jobs.remove();
                    if (!jobs.isEmpty()) {
                        startNext();
                    }
                });
            }
        };
    }

    @Override
    public Address self() {
        return self;
    }

    @Override
    public long incarnation() {
        return process.id;
    }

    @Override
    public long nanos() {
        return process.originNanos + world.nanos();
    }

    @Override
    public long wallMicros() {
        return SimNode.EPOCH_MICROS + world.nanos() / 1_000 + node.clockErrorMicros;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public float busy() {
        return (float) node.busy.applyAsDouble(self.slot());
    }

    @Override
    public Disk disk() {
        return node.disk(self.slot());
    }

    @Override
    public Notes notes() {
        return node.notes;
    }

    @Override
    public Meters meters() {
        return new NoMeters();
    }
}
