package io.starling.server.runtime;

import io.netty.buffer.ByteBuf;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Meters;
import io.starling.cluster.env.NoMeters;
import io.starling.cluster.env.NodeRoom;
import io.starling.cluster.env.Notes;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.links.Flow;
import io.starling.cluster.wire.Envelope;
import io.starling.server.disk.NoteFiles;
import io.starling.server.transport.Frame;
import io.starling.server.transport.Frames;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The real world, as one actor sees it. */
final class ActorEnv implements Env {
    private static final long GAUGE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ThreadPlatform platform;
    private final ActorRunner runner;
    private final Address self;
    private final String name;
    private final Meters meters;
    private final SentBytes sentBytes;
    private final RandomGenerator random;
    private @Nullable Disk disk;

    ActorEnv(ThreadPlatform platform, ActorRunner runner) {
        this.platform = platform;
        this.runner = runner;
        self = runner.self;
        name = runner.name;
        meters = platform.metersOf.apply(name);
        sentBytes = new SentBytes(meters);
        // Processes that start together must not draw the same election timeouts.
        random = new SplittableRandom(platform.incarnation + self.slot());
        if (!(meters instanceof NoMeters)) {
            startGauges();
        }
    }

    private void startGauges() {
        DoubleConsumer busy = meters.gauge("actor_busy_ratio", "The share of recent time that the actor worked.");
        DoubleConsumer tasks = meters.gauge("actor_queued_tasks", "Messages and tasks that wait for the actor.");
        DoubleConsumer apart = meters.gauge("actor_apart", "1 while the actor has left the shared thread for its own.");
        repeat(GAUGE_PERIOD_NANOS, () -> {
            busy.accept(busy());
            tasks.accept(runner.mailCount());
            apart.accept(runner.isApart() ? 1 : 0);
        });
    }

    @Override
    public Address self() {
        return self;
    }

    @Override
    public long incarnation() {
        return platform.incarnation;
    }

    @Override
    public long nanos() {
        return System.nanoTime();
    }

    @Override
    public long wallMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void send(Address to, Envelope message, Traffic traffic) {
        runner.checkThread();
        Flow flow = runner.flows.to(to, traffic);
        if (to.node().equals(self.node())) {
            ActorRunner neighbour = platform.actor(to.slot());
            if (neighbour != null) {
                Frame frame = Frame.of(self.slot(), to.slot(), message, platform.transport.pool());
                flow.onQueued(frame.length());
                Envelope copy = frame.parse();
                neighbour.deliver(self, frame, copy, flow);
                platform.spread(self, to.slot(), copy, true);
            }
            return;
        }
        int loop = Slots.loop(to.slot());
        ByteBuf frame = Frames.encode(self.slot(), to.slot(), message);
        sentBytes.add(message, traffic, frame.readableBytes());
        runner.outbox.add(new Address(to.node(), loop), flow, frame);
        // Only the actors of the rounds share a connection. Raft counts on its followers syncing while the leader does.
        if (loop != Slots.ROUNDS) {
            runner.outbox.flush();
        }
    }

    @Override
    public void leave(int slot, Envelope message) {
        ActorRunner neighbour = platform.actor(slot);
        if (neighbour != null) {
            neighbour.leave(self, message);
            platform.spread(self, slot, message, false);
        }
    }

    @Override
    public long backlog(Address to, Traffic traffic) {
        return runner.flows.to(to, traffic).backlog();
    }

    @Override
    public long silenceOnFullLink(String node) {
        return platform.transport.fullLinks.silenceOnFullLink(node, nanos());
    }

    @Override
    public boolean hasRoom(Address to, Traffic traffic) {
        return runner.flows.to(to, traffic).hasRoom();
    }

    @Override
    public void recycle(Envelope message) {
        runner.checkThread();
        runner.loans.end(message);
    }

    @Override
    public void execute(Runnable task) {
        runner.post(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        runner.checkThread();
        runner.timers.add(System.nanoTime() + Math.max(0, delayNanos), task);
    }

    @Override
    public void unschedule(Runnable task) {
        runner.timers.remove(task);
    }

    @Override
    public float busy() {
        return workload().busy();
    }

    @Override
    public float cpu() {
        return workload().cpu();
    }

    /** An actor that could have a thread of its own is only as busy as its own work makes it. */
    private Workload workload() {
        return runner.loop.isOnlyThread() ? runner.loop.workload : runner.workload;
    }

    @Override
    public int cores() {
        return platform.cores;
    }

    @Override
    public int ownCores() {
        return platform.coreShares.of(this, nanos());
    }

    @Override
    public void inParallel(int jobs, int threads, Job job) {
        ForkedJobs.inParallel(jobs, threads, job);
    }

    @Override
    public Disk disk() {
        if (disk == null) {
            disk = platform.diskOf.apply(name);
        }
        return disk;
    }

    @Override
    public Notes notes() {
        return NoteFiles.of(
                System.getenv().getOrDefault(NoteFiles.STATE_HOME, ""),
                platform.transport.cluster(),
                self.node(),
                disk().place());
    }

    @Override
    public Lane newLane(String laneName) {
        var thread = new ThreadLane(laneName);
        platform.watchdog().watchLane(thread);
        return (job, then) -> thread.execute(() -> {
            platform.diskWork.readLock().lock();
            try {
                if (!platform.stopped()) {
                    job.run();
                    execute(then);
                }
            } catch (Throwable failure) {
                platform.fail(name, failure);
            } finally {
                platform.diskWork.readLock().unlock();
            }
        });
    }

    @Override
    public NodeRoom room() {
        return platform.room();
    }

    @Override
    public Meters meters() {
        return meters;
    }
}
