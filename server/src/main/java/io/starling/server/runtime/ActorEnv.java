package io.starling.server.runtime;

import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Envelopes;
import io.starling.cluster.env.Meters;
import io.starling.cluster.env.NoMeters;
import io.starling.cluster.env.Notes;
import io.starling.cluster.wire.Envelope;
import io.starling.server.disk.NoteFiles;
import io.starling.server.transport.Endpoint;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoubleConsumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One actor's place on its loop. Every call into the actor passes through here, so that no failure goes unseen. */
@SuppressWarnings("FutureReturnValueIgnored") // Their tasks report their own failures.
final class ActorEnv implements Env {
    private static final long GAUGE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ThreadPlatform platform;
    private final Address self;
    private final String name;
    private final ActorLoop loop;
    private final Meters meters;
    private final Endpoint endpoint;
    private final RandomGenerator random;
    private @Nullable Actor actor;
    private @Nullable Disk disk;
    private boolean inBurst;

    /** Must be called on the loop. */
    ActorEnv(ThreadPlatform platform, Address self, ActorLoop loop) {
        this.platform = platform;
        this.self = self;
        this.loop = loop;
        name = Slots.name(self.slot());
        meters = platform.metersOf.apply(name);
        endpoint = platform.transport.open(self.slot(), loop, meters, this::receive);
        // Processes that start together must not draw the same election timeouts.
        random = new SplittableRandom(platform.incarnation + self.slot());
        loop.add(this);
    }

    <A extends Actor> A construct(Function<Env, A> constructor) {
        inBurst = true;
        A made = constructor.apply(this);
        actor = made;
        if (!(meters instanceof NoMeters)) {
            startGauges();
        }
        return made;
    }

    private void startGauges() {
        DoubleConsumer busy =
                meters.gauge("actor_busy_ratio", "The share of recent time that the actor's thread worked.");
        DoubleConsumer tasks =
                meters.gauge("actor_queued_tasks", "Messages and tasks that wait for the actor's thread.");
        DoubleConsumer bytes = meters.gauge("transport_queued_bytes", "Bytes that wait to be sent to other nodes.");
        repeat(GAUGE_PERIOD_NANOS, () -> {
            busy.accept(busy());
            tasks.accept(loop.pendingTasks());
            bytes.accept((double) endpoint.queuedBytes());
        });
    }

    private void receive(Address from, Envelope message) {
        loop.startWork();
        run(() -> {
            if (actor != null) {
                actor.onMessage(from, message);
            }
        });
    }

    private void run(Runnable step) {
        inBurst = true;
        guard(step);
    }

    private void guard(Runnable step) {
        try {
            if (!platform.stopped()) {
                step.run();
            }
        } catch (Throwable failure) {
            platform.fail(name, failure);
        }
    }

    void endBurst() {
        if (inBurst && actor != null) {
            inBurst = false;
            guard(actor::onIdle);
        }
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
    public void send(Address to, Envelope message) {
        if (!to.node().equals(self.node())) {
            endpoint.send(to, message);
            return;
        }
        ActorEnv neighbour = platform.actor(to.slot());
        if (neighbour != null) {
            Envelope copy = Envelopes.parse(message.toByteString());
            neighbour.post(() -> neighbour.receive(self, copy));
        }
    }

    @Override
    public void recycle(Envelope message) {}

    @Override
    public void execute(Runnable task) {
        post(() -> run(task));
    }

    private void post(Runnable task) {
        if (!platform.stopped()) {
            loop.execute(task);
        }
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        loop.schedule(() -> run(task), delayNanos, TimeUnit.NANOSECONDS);
    }

    @Override
    public float busy() {
        return loop.busy();
    }

    @Override
    public float cpu() {
        return loop.cpu.share();
    }

    @Override
    public int cores() {
        return platform.cores;
    }

    /** The actor's thread takes jobs too, so it never waits for a helper that has yet to wake. */
    @Override
    public void inParallel(int jobs, int threads, Job job) {
        var next = new AtomicInteger();
        IntConsumer work = thread -> {
            for (int number = next.getAndIncrement(); number < jobs; number = next.getAndIncrement()) {
                job.run(number, thread);
            }
        };
        List<ForkJoinTask<?>> helpers = new ArrayList<>();
        for (int thread = 1; thread < threads; thread++) {
            int own = thread;
            helpers.add(ForkJoinTask.adapt(() -> work.accept(own)).fork());
        }
        work.accept(0);
        for (int i = helpers.size() - 1; i >= 0; i--) {
            if (!helpers.get(i).tryUnfork()) {
                helpers.get(i).join();
            }
        }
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
        return NoteFiles.ofUser();
    }

    @Override
    public Lane newLane(String laneName) {
        var thread = new ThreadLane(laneName);
        platform.watchdog().watchLane(thread::worker);
        return (job, then) -> thread.execute(() -> guard(() -> {
            job.run();
            execute(then);
        }));
    }

    @Override
    public Meters meters() {
        return meters;
    }
}
