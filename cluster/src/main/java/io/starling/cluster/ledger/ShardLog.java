package io.starling.cluster.ledger;

import com.google.protobuf.ByteString;
import io.starling.cluster.wire.LogStep;
import io.starling.model.Invariant;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The recent part of one shard's log, in memory: entries, numbered from 1, and the steps that commit them. */
final class ShardLog {
    /** So much of what has been applied may wait for a late backup, however small its table is. */
    static final long LEAST_KEPT_BYTES = 1 << 20;

    /** Beyond this many, the oldest are forgotten. A copy that still needs them gets an image. */
    private static final int MOST_STEPS = 4096;

    private final List<Entry> entries = new ArrayList<>();
    private final TreeMap<Long, LogStep> stepsByStart = new TreeMap<>();
    private long base;
    private long baseBytes;

    /** {@code endBytes} counts the bytes of all entries up to this one, from an arbitrary origin. */
    private record Entry(ByteString rows, long endBytes, long nanos) {}

    ShardLog(long base) {
        this.base = base;
    }

    /** The entries up to this number are no longer held. */
    long base() {
        return base;
    }

    long length() {
        return base + entries.size();
    }

    ByteString rows(long number) {
        return entry(number).rows();
    }

    /** The entries past {@code from} and up to {@code to}. */
    List<ByteString> rows(long from, long to) {
        List<ByteString> run = new ArrayList<>((int) Math.max(0, to - from));
        for (long number = from + 1; number <= to; number++) {
            run.add(rows(number));
        }
        return run;
    }

    /** The size of the entries past {@code from} and up to {@code to}, as far as they are held. */
    long bytes(long from, long to) {
        return endBytes(to) - endBytes(from);
    }

    void append(ByteString rows, long nowNanos) {
        entries.add(new Entry(rows, endBytes(length()) + rows.size(), nowNanos));
    }

    void truncate(long length) {
        Invariant.check(length >= base, "cannot truncate to %d, before the base %d", length, base);
        entries.subList((int) (Math.min(length, length()) - base), entries.size())
                .clear();
    }

    /** Forgets the entries up to this number, which may lie past the end. */
    void dropThrough(long number) {
        if (number <= base) {
            return;
        }
        long held = Math.min(number, length());
        baseBytes = endBytes(held);
        entries.subList(0, (int) (held - base)).clear();
        base = number;
        while (!stepsByStart.isEmpty() && stepsByStart.firstEntry().getValue().getTo() <= base) {
            stepsByStart.pollFirstEntry();
        }
    }

    /** Forgets entries, up to {@code limit} at most, that came before the time or make the rest exceed the size. */
    void dropOld(long limit, long beforeNanos, long keptBytes) {
        dropThrough(lastOld(limit, beforeNanos, keptBytes));
    }

    /** The last entry that {@link #dropOld} would forget, or the base. */
    long lastOld(long limit, long beforeNanos, long keptBytes) {
        long number = base;
        while (number < limit && (entry(number + 1).nanos() < beforeNanos || bytes(number, limit) > keptBytes)) {
            number++;
        }
        return number;
    }

    /** Steps are committed facts, so any source will do. */
    void learn(LogStep step) {
        if (step.getTo() > base && step.getTo() > step.getFrom()) {
            stepsByStart.putIfAbsent(step.getFrom(), step);
            if (stepsByStart.size() > MOST_STEPS) {
                stepsByStart.pollFirstEntry();
            }
        }
    }

    @Nullable
    LogStep stepFrom(long length) {
        return stepsByStart.get(length);
    }

    Iterable<LogStep> stepsFrom(long length) {
        return stepsByStart.tailMap(length).values();
    }

    private Entry entry(long number) {
        return entries.get((int) (number - base - 1));
    }

    private long endBytes(long number) {
        return number <= base ? baseBytes : entry(number).endBytes();
    }
}
