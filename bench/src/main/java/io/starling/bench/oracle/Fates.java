package io.starling.bench.oracle;

import com.google.protobuf.UnsafeByteOperations;
import io.starling.bench.record.Acks;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.IntToLongFunction;

/** Writes and reads {@link Acks}. A report's fate is the snapshot that applied it, or one of the two constants. */
public final class Fates {
    public static final long UNKNOWN = 0;
    public static final long NEVER = -1;

    private Fates() {}

    public static Acks unknown(int slice, int round, long floor) {
        return Acks.newBuilder()
                .setSlice(slice)
                .setRound(round)
                .setFloor(floor)
                .addFates(UNKNOWN)
                .build();
    }

    /** Fills in the fates of so many reports. They stay unknown in the freak case that over 256 differ. */
    public static Acks settle(Acks unknown, int reports, IntToLongFunction fateOf) {
        LongArrayList fates = new LongArrayList();
        byte[] choices = new byte[reports];
        for (int report = 0; report < reports; report++) {
            long fate = fateOf.applyAsLong(report);
            int choice = fates.indexOf(fate);
            if (choice < 0) {
                choice = fates.size();
                fates.add(fate);
            }
            choices[report] = (byte) choice;
        }
        if (fates.size() > 256) {
            return unknown;
        }
        Acks.Builder acks = unknown.toBuilder().clearFates().addAllFates(fates);
        return (fates.size() > 1 ? acks.setChoices(UnsafeByteOperations.unsafeWrap(choices)) : acks).build();
    }

    public static long of(Acks acks, int report) {
        return acks.getFates(acks.getChoices().isEmpty() ? 0 : acks.getChoices().byteAt(report) & 0xFF);
    }

    public static boolean allApplied(Acks acks) {
        for (int i = 0; i < acks.getFatesCount(); i++) {
            if (acks.getFates(i) <= UNKNOWN) {
                return false;
            }
        }
        return true;
    }

    /** Returns the first snapshot that may include one of the reports. */
    public static long earliest(Acks acks) {
        long earliest = Long.MAX_VALUE;
        for (int i = 0; i < acks.getFatesCount(); i++) {
            long fate = acks.getFates(i);
            if (fate != NEVER) {
                earliest = Math.min(earliest, fate == UNKNOWN ? acks.getFloor() + 1 : fate);
            }
        }
        return earliest;
    }

    /** Returns the last snapshot that is known to have applied one of the reports, or else the floor. */
    public static long latest(Acks acks) {
        long latest = acks.getFloor();
        for (int i = 0; i < acks.getFatesCount(); i++) {
            latest = Math.max(latest, acks.getFates(i));
        }
        return latest;
    }
}
