package io.starling.cluster.sim;

import io.starling.cluster.env.Disk;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A folder in memory that knows which writes are not synced yet. */
public final class SimDisk implements Disk {
    /** The message of the exception that a full disk throws. */
    public static final String FULL = "No space left on device";

    private final Map<String, SimFile> files = new TreeMap<>();
    private final BooleanSupplier full;
    private final LongSupplier capacity;
    private final LongSupplier used;
    private final Consumer<String> beforeRemoval;
    private final Consumer<String> beforeRename;
    long written;
    private long syncs;
    private int powerFailsAtSync;
    private Runnable onPowerFailure = () -> {};
    private int largestWrite;

    /** A disk that belongs to no node. */
    public SimDisk() {
        this(() -> false, () -> 0, () -> 0, name -> {}, name -> {});
    }

    SimDisk(
            BooleanSupplier full,
            LongSupplier capacity,
            LongSupplier used,
            Consumer<String> beforeRemoval,
            Consumer<String> beforeRename) {
        this.capacity = capacity;
        this.used = used;
        this.beforeRemoval = beforeRemoval;
        this.beforeRename = beforeRename;
        this.full = full;
    }

    @Override
    public List<String> list() {
        return new ArrayList<>(files.keySet());
    }

    @Override
    public File open(String name) {
        return files.computeIfAbsent(name, unused -> new SimFile());
    }

    @Override
    public long capacityBytes() {
        return capacity.getAsLong();
    }

    @Override
    public long freeBytes() {
        return capacityBytes() == 0 ? Long.MAX_VALUE : Math.max(0, capacityBytes() - used.getAsLong());
    }

    @Override
    public int blockBytes() {
        return 32;
    }

    @Override
    public void rename(String from, String to) {
        beforeRename.accept(from);
        SimFile file = files.remove(from);
        if (file == null) {
            throw new UncheckedIOException(new IOException("No such file: " + from));
        }
        file.synced = null;
        files.put(to, file);
    }

    @Override
    public void delete(String name) {
        if (files.containsKey(name)) {
            beforeRemoval.accept(name);
        }
        files.remove(name);
    }

    /** What a power cut would surely leave of the file, on a disk of its own. That is the same object until it changes. */
    public SimDisk synced(String name) {
        SimFile file = (SimFile) open(name);
        if (file.synced == null) {
            file.synced = new SimDisk();
            ((SimFile) file.synced.open(name)).cached = file.durable;
        }
        return file.synced;
    }

    public long bytes() {
        return files.values().stream().mapToLong(SimFile::size).sum();
    }

    public int largestWrite() {
        return largestWrite;
    }

    public long syncs() {
        return syncs;
    }

    /**
     * Makes the power fail during a coming sync, counted from 1, or never for 0. A job that writes and syncs is one
     * event, so nothing else can tear it. The action must cut the power; the sync then throws {@link PowerFailure}.
     */
    public void failPowerAtSync(int count, Runnable cutPower) {
        powerFailsAtSync = count;
        onPowerFailure = cutPower;
    }

    /** Keeps, loses or tears each write since its file's last sync. */
    public void losePower(RandomGenerator random) {
        files.values().forEach(file -> file.losePower(random));
    }

    /** Flips one bit of one file. */
    public void corrupt(RandomGenerator random) {
        List<SimFile> used = files.values().stream().filter(f -> f.size() > 0).toList();
        if (!used.isEmpty()) {
            SimFile file = used.get(random.nextInt(used.size()));
            file.settle();
            int at = random.nextInt(file.cached.size);
            file.cached.bytes[at] ^= (byte) (1 << random.nextInt(8));
            file.durable = file.cached.copy();
        }
    }

    SimDisk copy() {
        var copy = new SimDisk(full, capacity, used, beforeRemoval, beforeRename);
        files.forEach((name, file) -> {
            SimFile twin = (SimFile) copy.open(name);
            twin.cached = file.cached.copy();
            twin.durable = file.cached.copy();
        });
        return copy;
    }

    /** Unwinds the step during which the power failed. */
    public static final class PowerFailure extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    /** A file's bytes. Those past the size are zeros. */
    private static final class Contents {
        byte[] bytes = new byte[0];
        int size;

        void put(int offset, byte[] from, int start, int end) {
            resize(Math.max(size, offset + end));
            System.arraycopy(from, start, bytes, offset + start, end - start);
        }

        void resize(int newSize) {
            if (newSize > bytes.length) {
                bytes = Arrays.copyOf(bytes, Math.max(newSize, 2 * bytes.length));
            } else if (newSize < size) {
                Arrays.fill(bytes, newSize, size, (byte) 0);
            }
            size = newSize;
        }

        Contents copy() {
            var copy = new Contents();
            copy.put(0, bytes, 0, size);
            return copy;
        }
    }

    /** A write or a truncation that is not synced yet. */
    private interface Pending {
        void applyTo(Contents contents, RandomGenerator random, boolean tear);
    }

    private final class SimFile implements File {
        private static final RandomGenerator UNUSED = () -> 0;

        Contents cached = new Contents();
        Contents durable = new Contents();
        final List<Pending> pending = new ArrayList<>();

        @Nullable
        SimDisk synced;

        @Override
        public long size() {
            return cached.size;
        }

        @Override
        public void read(long offset, ByteBuffer into) {
            if (offset < cached.size) {
                into.put(cached.bytes, (int) offset, (int) Math.min(into.remaining(), cached.size - offset));
            }
        }

        @Override
        public void write(long offset, ByteBuffer from) {
            if (full.getAsBoolean() && offset + from.remaining() > cached.size) {
                throw new UncheckedIOException(FULL, new IOException(FULL));
            }
            byte[] bytes = new byte[from.remaining()];
            from.get(bytes);
            written += bytes.length;
            largestWrite = Math.max(largestWrite, bytes.length);
            change((contents, random, tear) -> {
                int split = tear ? random.nextInt(bytes.length + 1) : 0;
                if (tear && random.nextBoolean()) {
                    contents.put((int) offset, bytes, 0, split);
                } else {
                    contents.put((int) offset, bytes, split, bytes.length);
                }
            });
        }

        @Override
        public void truncate(long size) {
            change((contents, random, tear) -> contents.resize((int) Math.min(size, contents.size)));
        }

        private void change(Pending change) {
            change.applyTo(cached, UNUSED, false);
            pending.add(change);
        }

        @Override
        public void sync() {
            if (powerFailsAtSync > 0 && --powerFailsAtSync == 0) {
                onPowerFailure.run();
                throw new PowerFailure();
            }
            syncs++;
            settle();
        }

        void settle() {
            pending.forEach(change -> change.applyTo(durable, UNUSED, false));
            pending.clear();
            synced = null;
        }

        void losePower(RandomGenerator random) {
            if (pending.isEmpty()) {
                return;
            }
            if (random.nextBoolean()) {
                for (Pending change : pending) {
                    if (random.nextInt(4) > 0) {
                        change.applyTo(durable, random, random.nextInt(3) == 0);
                    }
                }
            }
            pending.clear();
            synced = null;
            cached = durable.copy();
        }

        @Override
        public void close() {}
    }
}
