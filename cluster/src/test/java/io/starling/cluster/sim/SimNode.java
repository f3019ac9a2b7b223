package io.starling.cluster.sim;

import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Platform;
import io.starling.cluster.wire.Envelope;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** One machine: its disks and its wall clock, which last, and the process that runs on it, if any. */
public final class SimNode implements Platform {
    /** What true clocks read when the world begins. */
    public static final long EPOCH_MICROS = 1_800_000_000_000_000L;

    public static final double USUAL_BUSY = 0.05;

    /** One run of the node's program. */
    final class Incarnation {
        final Map<Integer, SimEnv> actors = new TreeMap<>();
        final List<Runnable> deferred = new ArrayList<>();
        final long id = world.random().nextLong() | 1;
        final long originNanos = world.random().nextLong(-(1L << 60), 1L << 60);
        boolean alive = true;
        boolean paused;
        long messagesSent;

        /** Runs the task after the delay, or later if the process is paused, or never if it has ended. */
        void after(long delayNanos, Runnable task) {
            world.after(delayNanos, () -> run(task));
        }

        private void run(Runnable task) {
            if (!alive) {
                return;
            }
            if (paused) {
                deferred.add(task);
                return;
            }
            try {
                task.run();
            } catch (SimDisk.PowerFailure planned) {
                crash();
            } catch (RuntimeException failure) {
                crash();
                world.stopped(name, failure);
            }
        }
    }

    final World world;
    private final String name;
    public final SimNotes notes = new SimNotes();

    private Map<Integer, SimDisk> disks = new TreeMap<>();
    private @Nullable Incarnation process;
    private boolean diskFull;
    long clockErrorMicros;
    long minLaneNanos = 100_000;
    long maxLaneNanos = 1_000_000;
    IntToDoubleFunction busy = slot -> USUAL_BUSY;

    SimNode(World world, String name) {
        this.world = world;
        this.name = name;
    }

    public String name() {
        return name;
    }

    /** Starts a new process with no actors yet. */
    public SimNode boot() {
        if (up()) {
            throw new IllegalStateException("Node " + name + " is up already");
        }
        process = new Incarnation();
        return this;
    }

    public boolean up() {
        return process != null;
    }

    public boolean paused() {
        return process != null && process.paused;
    }

    @Override
    public <A extends Actor> A spawn(int slot, Function<Env, A> constructor) {
        var env = new SimEnv(this, running(), new Address(name, slot));
        running().actors.put(slot, env);
        A actor = constructor.apply(env);
        env.start(actor);
        return actor;
    }

    /** Runs a task as one of the process's own threads would: late if it is paused, and never if it ends first. */
    public void inProcess(Runnable task) {
        running().after(0, task);
    }

    /** The environment of an actor that runs now. */
    public Env env(int slot) {
        return Objects.requireNonNull(running().actors.get(slot), "No actor has that slot");
    }

    @Override
    public long heapBytes() {
        return 4L << 30;
    }

    @Override
    public Usage usage() {
        return new Usage(0, 0, running().messagesSent);
    }

    /** Ends the process. What it wrote stays, but is still lost at a later power cut unless someone syncs it. */
    public void crash() {
        if (process != null) {
            process.alive = false;
            process = null;
        }
    }

    /** Ends the process, and loses or tears what it had not synced. */
    public void powerLoss() {
        crash();
        disks.values().forEach(disk -> disk.losePower(world.random()));
    }

    /** Freezes the process. Its clocks run on, and its messages wait. */
    public void pause() {
        running().paused = true;
    }

    /** Holds up one actor, if it runs, while the node's others go on. */
    public void stall(int slot, long nanos) {
        if (process != null && process.actors.containsKey(slot)) {
            process.actors.get(slot).stall(nanos);
        }
    }

    public void resume() {
        if (process != null && process.paused) {
            Incarnation woken = process;
            woken.paused = false;
            woken.deferred.forEach(task -> woken.after(0, task));
            woken.deferred.clear();
        }
    }

    public void jumpClock(long byMicros) {
        clockErrorMicros += byMicros;
    }

    /** Sets how long a lane's job takes. */
    public void laneDelay(long minNanos, long maxNanos) {
        minLaneNanos = minNanos;
        maxLaneNanos = maxNanos;
    }

    /** Sets what {@link Env#busy} says, by slot. */
    public void busy(IntToDoubleFunction bySlot) {
        busy = bySlot;
    }

    /** One actor's folder. */
    public SimDisk disk(int slot) {
        return disks.computeIfAbsent(slot, unused -> new SimDisk(() -> diskFull));
    }

    /** While the disk is full, a write that would grow a file fails. */
    public void diskFull(boolean full) {
        diskFull = full;
    }

    /** Ends the process and empties the disk. */
    public void wipe() {
        crash();
        disks = new TreeMap<>();
    }

    /** Copies the disk as it is now. Running the result ends the process and puts that copy back. */
    public Runnable backUp() {
        Map<Integer, SimDisk> copy = copyOf(disks);
        return () -> {
            crash();
            disks = copyOf(copy);
        };
    }

    /** Ends the process and flips a bit in one of its files. */
    public void corrupt() {
        crash();
        List<SimDisk> used =
                disks.values().stream().filter(disk -> disk.bytes() > 0).toList();
        if (!used.isEmpty()) {
            used.get(world.random().nextInt(used.size())).corrupt(world.random());
        }
    }

    void deliver(Address from, int slot, Envelope message) {
        SimEnv receiver = process == null ? null : process.actors.get(slot);
        if (receiver != null) {
            receiver.receive(from, message);
        }
    }

    private Incarnation running() {
        return Objects.requireNonNull(process, "The node is down");
    }

    private static Map<Integer, SimDisk> copyOf(Map<Integer, SimDisk> disks) {
        Map<Integer, SimDisk> copy = new TreeMap<>();
        disks.forEach((slot, disk) -> copy.put(slot, disk.copy()));
        return copy;
    }
}
