package io.starling.cluster.ledger.table;

import com.google.common.math.LongMath;
import io.starling.api.v1.StoredObject;
import io.starling.model.ClockGap;

/** A backup is in the snapshot time of its own cluster. After wrong clocks, that can be far from this cluster's. */
final class BackupTimes {
    private BackupTimes() {}

    /** The same object or key, with its times in this table's snapshot time. */
    static StoredObject translate(StoredObject stored, Table table) {
        long shift = shiftMicros(stored, table);
        if (shift == 0) {
            return stored;
        }
        // The horizon asks what was forgotten since the export, so there the earlier reading is the safe one.
        var moved = stored.toBuilder().setExported(move(exported(stored), Math.min(0, shift)));
        moved.setReported(move(stored.getReported(), shift)).setExpires(move(stored.getExpires(), shift));
        stored.getMarkExpiresMap().forEach((mark, expires) -> moved.putMarkExpires(mark, move(expires, shift)));
        if (stored.hasFixTime()) {
            moved.setFixTime(move(stored.getFixTime(), shift / 1000));
        }
        if (stored.hasKey()) {
            moved.getKeyBuilder().setSnapshot(move(stored.getKey().getSnapshot(), shift));
        }
        return moved.build();
    }

    static long exported(StoredObject stored) {
        return stored.getExported() != 0 ? stored.getExported() : stored.getReported();
    }

    private static long shiftMicros(StoredObject stored, Table table) {
        long exported = exported(stored);
        long then = inSnapshotTime(exported, table);
        if (stored.getExported() != 0 && then > table.snapshot + ClockGap.LEAST_MICROS) {
            // No backup comes from the future. So its cluster's clocks knew better, or else it counts as taken just
            // now.
            long byClocks = LongMath.saturatedSubtract(exported, stored.getClockGapMicros());
            then = Math.min(table.snapshot, inSnapshotTime(Math.max(0, byClocks), table));
        }
        return then - exported;
    }

    private static long inSnapshotTime(long micros, Table table) {
        return micros + 1000 * ClockGap.shiftMillis(micros / 1000, table.snapshot, table.clockGapMicros);
    }

    /** 0 stands for no time. */
    private static long move(long time, long by) {
        return time == 0 ? 0 : Math.max(1, LongMath.saturatedAdd(time, by));
    }
}
