package io.starling.cluster.storage;

import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads a set of files over and over, a slice at a time, so that damage is found while it can still be repaired. */
public final class Rereader {
    private static final int BYTES_PER_TICK = 256 << 10;
    /** To open a file costs the disk about as much as to read so many bytes. */
    private static final int BYTES_PER_FILE = 16 << 10;

    private static final int HURRIED_SLICE_BYTES = 4 << 20;

    private static final long LEAST_PASS_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Env env;
    private final Env.Lane lane;
    private final Supplier<List<Expected>> files;
    private final Consumer<String> onDamage;
    private boolean reading;
    private long passNanos;
    private long wholePassNanos;

    // While it is reading, these belong to the lane.
    private final ArrayDeque<Expected> rest = new ArrayDeque<>();
    private @Nullable Open open;
    /** Below zero after a record that was larger than a slice. */
    private long creditBytes;

    private record Open(String name, Disk.File file, Records.Reader records) {}

    /** Takes the files of each pass, and tells the name of each whose repair it has begun. */
    public Rereader(Env env, Env.Lane lane, Supplier<List<Expected>> files, Consumer<String> onDamage) {
        this.env = env;
        this.lane = lane;
        this.files = files;
        this.onDamage = onDamage;
        passNanos = env.nanos();
        wholePassNanos = passNanos;
    }

    /** Whatever was damaged longer ago has been found, unless that was before this process started. */
    public long ageNanos() {
        return env.nanos() - wholePassNanos;
    }

    public void tick() {
        if (reading) {
            return;
        }
        creditBytes = Math.min(0, creditBytes) + BYTES_PER_TICK;
        if (rest.isEmpty()) {
            wholePassNanos = passNanos;
            if (env.nanos() - passNanos >= LEAST_PASS_NANOS) {
                passNanos = env.nanos();
                rest.addAll(files.get());
            }
        }
        if (!rest.isEmpty() && creditBytes > 0) {
            submitSlice(() -> {});
        }
    }

    /**
     * In place of the ticks, it makes one pass as fast as the lane goes. After each slice it tells how many files are left. It
     * says 0 only once the lane has done what the repairs gave it.
     */
    public void hurryThroughAll(IntConsumer onFilesLeft) {
        rest.addAll(files.get());
        hurry(onFilesLeft);
    }

    private void hurry(IntConsumer onFilesLeft) {
        if (rest.isEmpty()) {
            lane.submit(() -> {}, () -> onFilesLeft.accept(0));
        } else {
            onFilesLeft.accept(rest.size());
            creditBytes = HURRIED_SLICE_BYTES;
            submitSlice(() -> hurry(onFilesLeft));
        }
    }

    private void submitSlice(Runnable then) {
        reading = true;
        List<Runnable> repairs = new ArrayList<>();
        lane.submit(() -> readSlice(repairs), () -> {
            reading = false;
            repairs.forEach(Runnable::run);
            then.run();
        });
    }

    private void readSlice(List<Runnable> repairs) {
        while (creditBytes > 0 && !rest.isEmpty()) {
            Expected expected = rest.getFirst();
            if (expected.ending().equals(Expected.EMPTY)) {
                String name = rest.removeFirst().name().get();
                if (!env.disk().list().contains(name)) {
                    repairs.add(() -> repair(expected, name));
                }
                continue;
            }
            Open current = open != null ? open : open(expected.name().get());
            try {
                open = readRecord(current, expected.ending()) ? null : current;
            } catch (IOException damage) {
                open = null;
                repairs.add(() -> repair(expected, current.name));
            }
            if (open == null) {
                current.file.close();
                rest.removeFirst();
            }
        }
    }

    /** Returns whether it was the last. */
    private boolean readRecord(Open current, Expected.Ending ending) throws IOException {
        ByteBuffer record = current.records.next();
        if (record == null) {
            throw new EOFException();
        }
        creditBytes -= Records.HEADER_BYTES + record.remaining();
        return ending.isLast(record, current.records.offset());
    }

    private void repair(Expected expected, String name) {
        if (expected.repair().getAsBoolean()) {
            onDamage.accept(name);
        }
    }

    private Open open(String name) {
        creditBytes -= BYTES_PER_FILE;
        Disk.File file = env.disk().reread(name);
        return new Open(name, file, new Records.Reader(file, 0));
    }
}
