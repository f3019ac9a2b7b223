package io.starling.cluster.sim;

import com.google.protobuf.UnsafeByteOperations;
import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Envelopes;
import io.starling.cluster.env.Meters;
import io.starling.cluster.env.NodeRoom;
import io.starling.cluster.env.Notes;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.links.Flows;
import io.starling.cluster.wire.Envelope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One actor's thread, and its way to the simulated clock, network and disk. */
final class SimEnv extends SimThread implements Env {
    private static final int REMEMBERED_MESSAGES = 128;
    private static final int SHARING_THREADS = 3;

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Received(Envelope message, byte[] encoded) {}

    private final ArrayDeque<Received> received = new ArrayDeque<>();
    private final Address self;
    private final SplittableRandom random;
    private final List<Runnable> heldBack = new ArrayList<>();
    private @Nullable Actor actor;
    private long mailBytes;
    private int shifts;
    final Flows flows;
    final Map<Address, SimLink> links = new HashMap<>();

    SimEnv(SimNode node, SimNode.Incarnation process, Address self) {
        super(
                node,
                process,
                process.code(self.isQueries() ? Address.QUERIES : Math.min(self.slot(), Address.FIRST_HOST)));
        this.self = self;
        flows = new Flows(self, this::execute, () -> Objects.requireNonNull(actor));
        this.random = world.random().split();
        addHelpers(sharesWork() ? node.machine().cores / 2 - 1 : 0);
    }

    void start(Actor constructed) {
        actor = constructed;
    }

    /** Whether the actor is swamped. If so, the task runs once it no longer is. */
    boolean holdsBack(Runnable resume) {
        return mailBytes > Flows.MOST_MAIL_BYTES && heldBack.add(resume);
    }

    void receive(Address from, byte[] encoded, Costs.Price price, Runnable onTaken) {
        mailBytes += price.bytes();
        execute(() -> {
            mailBytes -= price.bytes();
            onTaken.run();
            if (mailBytes <= Flows.MOST_MAIL_BYTES / 2) {
                heldBack.forEach(Runnable::run);
                heldBack.clear();
            }
            spend(price.receiver());
            Envelope message = Envelopes.parse(UnsafeByteOperations.unsafeWrap(encoded));
            if (received.size() == REMEMBERED_MESSAGES) {
                received.removeLast();
            }
            // Views have no bytes to give back, and many large ones would fill the heap.
            if (!message.hasView()) {
                received.addFirst(new Received(message, encoded));
            }
            Objects.requireNonNull(actor).onMessage(from, message);
        });
    }

    /** Overwrites the message's bytes at once, so that any later use of them goes wrong. */
    @Override
    @SuppressWarnings("ReferenceEquality") // Equal messages have arrays of their own.
    public void recycle(Envelope message) {
        for (Received recent : received) {
            if (recent.message == message) {
                Arrays.fill(recent.encoded, (byte) 0xDB);
                return;
            }
        }
    }

    @Override
    void burst() {
        world.aroundTurn.accept(self, super::burst);
    }

    @Override
    void onIdle() {
        Objects.requireNonNull(actor).onIdle();
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        process.after(delayNanos, () -> execute(task));
    }

    @Override
    public void send(Address to, Envelope message, Traffic traffic) {
        if (process.alive) {
            if (!to.node().equals(self.node())) {
                process.messagesSent++;
            }
            world.network().send(this, to, message, traffic);
            if (Address.reachesAllQueries(to.slot(), message)) {
                for (int number = 1; number < world.node(to.node()).queryActors(); number++) {
                    world.network().send(this, new Address(to.node(), Address.slotOfQueries(number)), message, traffic);
                }
            }
        }
    }

    @Override
    public long backlog(Address to, Traffic traffic) {
        return flows.to(to, traffic).backlog();
    }

    @Override
    public long silenceOnFullLink(String peer) {
        return process.fullLinks.silenceOnFullLink(peer, nanos());
    }

    @Override
    public boolean hasRoom(Address to, Traffic traffic) {
        return flows.to(to, traffic).hasRoom();
    }

    @Override
    public Lane newLane(String name) {
        return new Lane() {
            private final ArrayDeque<Runnable> jobs = new ArrayDeque<>();

            @Override
            public void submit(Runnable job, Runnable then) {
                jobs.add(() -> {
                    long before = node.bytesWritten();
                    job.run();
                    node.diskPipe.pass(node.bytesWritten() - before, () -> process.run(() -> finish(then)));
                });
                if (jobs.size() == 1) {
                    startNext();
                }
            }

            private void startNext() {
                process.after(world.random().nextLong(node.minLaneNanos, node.maxLaneNanos + 1), jobs.element());
            }

            private void finish(Runnable then) {
                execute(then);
                jobs.remove();
                if (!jobs.isEmpty()) {
                    startNext();
                }
            }
        };
    }

    @Override
    public Lane newAside(String name) {
        SimThread thread = node.newThread();
        return (job, then) -> thread.execute(() -> {
            job.run();
            process.after(node.asideNanos, () -> execute(then));
        });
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
        return node.wallMicros();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public float busy() {
        return world.costs == null ? (float) node.busy.applyAsDouble(self.slot()) : busy.get();
    }

    @Override
    public float cpu() {
        return world.costs == null ? busy() : cpu.get();
    }

    @Override
    public int cores() {
        return sharesWork() && world.costs == null ? SHARING_THREADS : 1;
    }

    /** Simulated loads are too thin to be worth a helper. So a ledger or host gets each number of threads in turn, whatever its work. */
    @Override
    public int threadsFor(long workNanos) {
        shifts = (shifts + 1) % cores();
        return 1 + shifts;
    }

    private boolean sharesWork() {
        return self.slot() == Address.LEDGER || self.slot() == Address.FIRST_HOST;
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
    public NodeRoom room() {
        return process.room;
    }

    @Override
    public Meters meters() {
        return world.meters;
    }
}
