package io.starling.cluster.sim;

import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.NodeRoom;
import io.starling.cluster.env.Platform;
import io.starling.cluster.links.FullLinks;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** One node: its disks and its wall clock, which last, and the process that runs on it, if any. */
public final class SimNode implements Platform {
    /** What true clocks read when the world begins. */
    public static final long EPOCH_MICROS = 1_800_000_000_000_000L;

    /** The slot of its disk for road maps, which no actor has. */
    public static final int MAP_FOLDER = -1;

    public static final double USUAL_BUSY = 0.05;

    /** The code of one kind of thread in one process, which is quicker the more it has run. */
    static final class Code {
        long ranNanos;
    }

    /** One run of the node's program. */
    final class Incarnation {
        final NodeRoom room = new NodeRoom(heapBytes / 5 * 4);
        final Map<Integer, SimEnv> actors = new TreeMap<>();
        final List<Runnable> deferred = new ArrayList<>();
        final Map<String, Long> failedNanos = new TreeMap<>();
        final long id = world.random().nextLong() | 1;
        final long originNanos = world.random().nextLong(-(1L << 60), 1L << 60);
        final FullLinks fullLinks = new FullLinks(originNanos + world.nanos());
        boolean alive = true;
        boolean paused;
        long messagesSent;
        long cpuNanos;
        private final Map<Integer, Code> codes = new TreeMap<>();

        Code code(int kind) {
            return codes.computeIfAbsent(kind, unused -> new Code());
        }

        /** Runs the task after the delay, or later if the process is paused, or never if it has ended. */
        void after(long delayNanos, Runnable task) {
            world.after(delayNanos, () -> run(task));
        }

        void run(Runnable task) {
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
    private final List<Runnable> resets = new ArrayList<>();
    final Set<SimLink> inbound = new LinkedHashSet<>();
    final Pipe diskPipe;
    private Machine machine;
    private @Nullable Incarnation process;
    private long heapBytes = 4L << 30;
    private int cores = 1;
    private int machineCores = 1;
    private boolean powerless;
    private boolean showsUptime;
    private long bootNanos;
    private boolean diskFull;
    private long shownDiskBytes;
    private long foreignBytes;
    private BooleanSupplier diskUsedUp = () -> false;
    long clockErrorMicros;
    long minLaneNanos = 100_000;
    long maxLaneNanos = 1_000_000;
    long asideNanos;
    IntToDoubleFunction busy = slot -> USUAL_BUSY;

    SimNode(World world, String name) {
        this.world = world;
        this.name = name;
        diskPipe = new Pipe(world);
        machine = new Machine(world, 1, 1);
    }

    public String name() {
        return name;
    }

    public Machine machine() {
        return machine;
    }

    /** Call before the first boot. Without it a node has a machine of its own. */
    public void putOn(Machine shared) {
        machine = shared;
    }

    /** Starts a new process with no actors yet. */
    public SimNode boot() {
        if (up()) {
            throw new IllegalStateException("Node " + name + " is up already");
        }
        powerless = false;
        resetConnections();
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

    /** A thread of the running process that is no actor's, like those of the public port. */
    public SimThread newThread() {
        return new SimThread(this, running(), running().code(-1));
    }

    /** Runs the task when the process has gone and the machine can say so: after a power cut, only at the next boot. */
    public void onReset(Runnable task) {
        resets.add(task);
        if (!up() && !powerless) {
            resetConnections();
        }
    }

    /** Makes the process's code as quick as if it had done all its work so many times. */
    public void age(int times) {
        running().codes.values().forEach(code -> code.ranNanos *= times);
    }

    public List<Env> actors() {
        return process == null ? List.of() : List.copyOf(process.actors.values());
    }

    /** The environment of an actor that runs now. */
    public Env env(int slot) {
        return Objects.requireNonNull(running().actors.get(slot), "No actor has that slot");
    }

    @Override
    public NodeRoom room() {
        return running().room;
    }

    @Override
    public long heapBytes() {
        return heapBytes;
    }

    /** Call before it boots. */
    public void heapBytes(long bytes) {
        heapBytes = bytes;
    }

    @Override
    public int cores() {
        return cores;
    }

    /** From its next start on. */
    public void cores(int count) {
        cores = count;
    }

    /** How many actors for queries it runs. */
    public int queryActors() {
        int count = 0;
        while (process != null && process.actors.containsKey(Address.slotOfQueries(count))) {
            count++;
        }
        return count;
    }

    @Override
    public int machineCores() {
        return machineCores;
    }

    /** What it tells the cluster from its next start. */
    public void machineCores(int cores) {
        machineCores = cores;
    }

    @Override
    public List<String> unreachable() {
        running().failedNanos.values().removeIf(nanos -> world.nanos() - nanos > World.millis(3_000));
        return List.copyOf(running().failedNanos.keySet());
    }

    void onFailedConnection(String to) {
        if (process != null) {
            process.failedNanos.put(to, world.nanos());
        }
    }

    @Override
    public List<String> backlogged() {
        return running().fullLinks.nodes(running().originNanos + world.nanos());
    }

    @Override
    public Usage usage() {
        return new Usage(running().cpuNanos / 1_000, 0, running().messagesSent);
    }

    /** Ends the process. What it wrote stays, but is still lost at a later power cut unless someone syncs it. */
    public void crash() {
        if (process != null) {
            process.alive = false;
            process = null;
            if (!powerless) {
                resetConnections();
            }
        }
    }

    /** Ends the process, and loses or tears what it had not synced. */
    public void powerLoss() {
        powerless = true;
        bootNanos = world.nanos();
        crash();
        inbound.forEach(SimLink::probe);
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

    public long wallMicros() {
        return EPOCH_MICROS + world.nanos() / 1_000 + clockErrorMicros;
    }

    /** Only a power cut then counts as a reboot. Otherwise every start looks like one. */
    public void showUptime() {
        showsUptime = true;
    }

    @Override
    public Optional<Uptime> uptime() {
        return showsUptime
                ? Optional.of(new Uptime(new UUID(name.hashCode(), bootNanos), (world.nanos() - bootNanos) / 1_000))
                : Optional.empty();
    }

    public void jumpClock(long byMicros) {
        clockErrorMicros += byMicros;
    }

    /** Sets how long a lane's job takes. */
    public void laneDelay(long minNanos, long maxNanos) {
        minLaneNanos = minNanos;
        maxLaneNanos = maxNanos;
    }

    /** Sets how long each job takes that an actor runs aside. */
    public void asideDelay(long nanos) {
        asideNanos = nanos;
    }

    /** Limits what the node's lanes write, all together. */
    public void diskCapacity(double megabytesPerSecond) {
        diskPipe.capacity(8 * megabytesPerSecond);
    }

    public long bytesWritten() {
        return disks.values().stream().mapToLong(disk -> disk.written).sum();
    }

    /** Sets what {@link Env#busy} says, by slot, in a world without costs. */
    public void busy(IntToDoubleFunction bySlot) {
        busy = bySlot;
    }

    /** One actor's folder. */
    @Override
    public SimDisk mapFolder() {
        return disk(MAP_FOLDER);
    }

    public SimDisk disk(int slot) {
        return disks.computeIfAbsent(
                slot,
                unused -> new SimDisk(
                        () -> diskFull || diskUsedUp.getAsBoolean(),
                        () -> shownDiskBytes,
                        this::usedBytes,
                        file -> world.beforeRemoval.accept(this, file),
                        file -> {
                            if (world.isRenamedForReuse.test(file)) {
                                world.beforeRemoval.accept(this, file);
                            }
                        }));
    }

    /** The disk is full while the node's files have this many bytes. */
    public void diskBytes(long bytes) {
        diskBytes(bytes, 0);
    }

    /** The same for a disk of which other programs take so much. */
    public void diskBytes(long bytes, long foreign) {
        foreignBytes = foreign;
        diskUsedUp = () -> usedBytes() >= bytes;
        shownDiskBytes = bytes;
    }

    /** Keeps the node from seeing how full its disk is. Release 0.6.0 never looked. */
    public void hideDiskSize() {
        shownDiskBytes = 0;
    }

    public long usedBytes() {
        return foreignBytes + disks.values().stream().mapToLong(SimDisk::bytes).sum();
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

    void deliver(Address from, int slot, byte[] message, Costs.Price price, Runnable onTaken) {
        SimEnv receiver = process == null ? null : process.actors.get(slot);
        if (receiver != null) {
            receiver.receive(from, message, price, onTaken);
        } else {
            onTaken.run();
        }
    }

    boolean isPowerless() {
        return powerless;
    }

    private void resetConnections() {
        inbound.forEach(SimLink::reset);
        inbound.clear();
        resets.forEach(Runnable::run);
        resets.clear();
    }

    Incarnation running() {
        return Objects.requireNonNull(process, "The node is down");
    }

    private static Map<Integer, SimDisk> copyOf(Map<Integer, SimDisk> disks) {
        Map<Integer, SimDisk> copy = new TreeMap<>();
        disks.forEach((slot, disk) -> copy.put(slot, disk.copy()));
        return copy;
    }
}
