package io.starling.cluster.node.rehearsal;

import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Envelopes;
import io.starling.cluster.env.Meters;
import io.starling.cluster.env.NodeRoom;
import io.starling.cluster.env.Notes;
import io.starling.cluster.env.Spawner;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.wire.Envelope;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Runs actors on the caller's thread, by a clock of its own. They have no disk, and no message leaves it. */
final class Theatre {
    static final long INCARNATION = 1;
    static final long FIRST_MICROS = 1_800_000_000_000_000L;

    private static final long TURN_NANOS = 100_000;
    private static final int CORES = 3;

    private record Task(long dueNanos, long serial, Cast owner, Runnable run) {}

    private final Map<Address, Cast> casts = new LinkedHashMap<>();
    private final Map<String, Long> stalledUntilNanos = new HashMap<>();
    private final Queue<Task> timers =
            new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::serial));
    private final SplittableRandom random = new SplittableRandom(0);
    private final NodeRoom room = new NodeRoom(Long.MAX_VALUE / 2);
    private final Meters meters;
    private long nanos;
    private long scheduled;

    Theatre(Meters meters) {
        this.meters = meters;
    }

    long nanos() {
        return nanos;
    }

    long micros() {
        return FIRST_MICROS + nanos / 1000;
    }

    Spawner node(String name) {
        return new Spawner() {
            @Override
            public <A extends Actor> A spawn(int slot, Function<Env, A> constructor) {
                var cast = new Cast(new Address(name, slot));
                casts.put(cast.self, cast);
                A actor = constructor.apply(cast);
                cast.actor = actor;
                return actor;
            }
        };
    }

    Env envOf(Address actor) {
        return Objects.requireNonNull(casts.get(actor));
    }

    /** The node's actors get no turn for so long. */
    void stall(String node, long forNanos) {
        stalledUntilNanos.put(node, nanos + forNanos);
    }

    void runFor(long spanNanos) {
        for (long end = nanos + spanNanos; nanos < end; nanos += TURN_NANOS) {
            while (!timers.isEmpty() && timers.element().dueNanos <= nanos) {
                Task task = timers.remove();
                task.owner.execute(task.run);
            }
            casts.values().forEach(Cast::takeTurn);
        }
    }

    private final class Cast implements Env {
        private final Address self;
        private final Queue<Runnable> mail = new ArrayDeque<>();
        private @Nullable Actor actor;

        Cast(Address self) {
            this.self = self;
        }

        void takeTurn() {
            if (!mail.isEmpty() && nanos >= stalledUntilNanos.getOrDefault(self.node(), 0L)) {
                for (int left = mail.size(); left > 0; left--) {
                    mail.remove().run();
                }
                Objects.requireNonNull(actor).onIdle();
            }
        }

        @Override
        public void send(Address to, Envelope message, Traffic traffic) {
            Cast receiver = casts.get(to);
            if (receiver != null) {
                Envelope copy = Envelopes.parse(message.toByteString());
                receiver.schedule(
                        TURN_NANOS, () -> Objects.requireNonNull(receiver.actor).onMessage(self, copy));
            }
        }

        @Override
        public void execute(Runnable task) {
            mail.add(task);
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
            timers.add(new Task(nanos + delayNanos, ++scheduled, this, task));
        }

        @Override
        public int cores() {
            return CORES;
        }

        /** Its work takes no time, so it takes helpers by chance. They all run on the one thread. */
        @Override
        public int threadsFor(long workNanos) {
            return random.nextInt(2 * CORES) == 0 ? CORES : 1;
        }

        @Override
        public Address self() {
            return self;
        }

        @Override
        public long incarnation() {
            return INCARNATION;
        }

        @Override
        public long nanos() {
            return nanos;
        }

        @Override
        public long wallMicros() {
            return micros();
        }

        @Override
        public RandomGenerator random() {
            return random;
        }

        @Override
        public long backlog(Address to, Traffic traffic) {
            return 0;
        }

        @Override
        public boolean hasRoom(Address to, Traffic traffic) {
            return true;
        }

        @Override
        public long silenceOnFullLink(String node) {
            return Long.MAX_VALUE;
        }

        @Override
        public void recycle(Envelope message) {}

        @Override
        public float busy() {
            return 0;
        }

        @Override
        public Lane newLane(String name) {
            return Lane.AT_ONCE;
        }

        @Override
        public Meters meters() {
            return meters;
        }

        @Override
        public NodeRoom room() {
            return room;
        }

        @Override
        public Disk disk() {
            throw new UnsupportedOperationException(self + " has no disk in a rehearsal");
        }

        @Override
        public Notes notes() {
            throw new UnsupportedOperationException(self + " has no notes in a rehearsal");
        }
    }
}
