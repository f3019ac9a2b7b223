package io.starling.cluster.ledger.table;

import io.starling.cluster.feed.ShardWatcher;
import io.starling.cluster.ledger.rows.Row;
import io.starling.cluster.wire.LabelRecord;
import io.starling.model.Limits;
import io.starling.model.ObjectState;
import io.starling.model.geo.Sphere;
import io.starling.model.geo.Trig;
import org.jspecify.annotations.Nullable;

/** What updates and removals mean. Each method takes the slot of the row's id, or {@link IdIndex#ABSENT}. */
final class ReportEffects {
    private static final LabelSet REMOVED = LabelSet.of(
            LabelRecord.newBuilder().setDrops(LabelRecord.Drops.ALL).build().toByteString());
    private static final double TURN_E7 = 3.6e9;

    private final Exceptions exceptions;
    private final @Nullable ShardWatcher watcher;

    ReportEffects(Exceptions exceptions, @Nullable ShardWatcher watcher) {
        this.exceptions = exceptions;
        this.watcher = watcher;
    }

    /**
     * Applies the usual update: a newer one of the present object in this slot, with the tags that it has. Returns false
     * for any other. It is {@link #update} with one look at the record.
     */
    boolean move(Table table, int slot, Row row, byte[] bytes) {
        byte[] page = table.pages.chunk(slot);
        int at = table.pages.at(slot);
        long snapshot = table.snapshot;
        long expires = expiry(row, snapshot);
        if (!ObjectRecord.isMovedBy(page, at, row, bytes, snapshot)
                || expires <= snapshot
                || changesTags(table, ObjectRecord.labels(page, at), row, bytes)) {
            return false;
        }
        deriveSpeed(page, at, row, snapshot);
        int oldLonE7 = ObjectRecord.lonE7(page, at);
        int oldLatE7 = ObjectRecord.latE7(page, at);
        table.beforeChange(slot);
        ObjectRecord.place(page, at, row, snapshot, expires);
        if (watcher != null) {
            watcher.placed(table.key(slot), false, true, oldLonE7, oldLatE7);
        }
        return true;
    }

    void update(Table table, int found, Row row, byte[] bytes) {
        if (!isNewer(table, found, row)) {
            return;
        }
        boolean retags = found == IdIndex.ABSENT || changesTags(table, table.labelsNumber(found), row, bytes);
        int slot = !Growth.allowsPlace(table, found, row)
                ? IdIndex.ABSENT
                : retags ? retag(table, found, row, bytes) : found;
        if (slot == IdIndex.ABSENT) {
            exceptions.refuse();
        } else {
            deriveSpeed(table.pages.chunk(slot), table.pages.at(slot), row, table.snapshot);
            place(table, slot, row, table.snapshot, expiry(row, table.snapshot), retags && row.hasPayload);
        }
    }

    void remove(Table table, int found, Row row, byte[] bytes) {
        if (!isNewer(table, found, row)) {
            return;
        }
        if (found == IdIndex.ABSENT && !Growth.allows(table, found, row, REMOVED, 0)) {
            exceptions.refuse();
            return;
        }
        int slot = table.slotFor(found, row, bytes);
        table.setLabels(slot, REMOVED);
        unplace(table, slot, row, table.snapshot);
    }

    void place(Table table, int slot, Row row, long applied, long expires, boolean labelsChanged) {
        ObjectRecord record = table.pages.record(slot);
        boolean wasPresent = record.isPresent(table.snapshot);
        int oldLonE7 = record.lonE7();
        int oldLatE7 = record.latE7();
        table.beforeChange(slot);
        ObjectRecord.place(record.page, record.at, row, applied, expires);
        if (watcher == null) {
            return;
        }
        if (expires > table.snapshot) {
            watcher.placed(table.key(slot), labelsChanged, wasPresent, oldLonE7, oldLatE7);
        } else if (wasPresent) {
            watcher.removed(table.key(slot), oldLonE7, oldLatE7);
        }
    }

    void unplace(Table table, int slot, Row row, long applied) {
        ObjectRecord record = table.pages.record(slot);
        boolean wasPlaced = record.state() == ObjectRecord.PLACED;
        table.beforeChange(slot);
        record.unplace(row, applied);
        if (wasPlaced && watcher != null) {
            watcher.removed(table.key(slot), record.lonE7(), record.latE7());
        }
    }

    private static long taken(Row row, long snapshot) {
        return Math.min(row.fixTime * 1000, snapshot);
    }

    private static long expiry(Row row, long snapshot) {
        return row.ttlMicros == 0 ? ObjectState.NEVER : taken(row, snapshot) + row.ttlMicros;
    }

    private static void deriveSpeed(byte[] page, int at, Row row, long snapshot) {
        if (row.speedMicros == ObjectState.NO_SPEED) {
            row.speedMicros = ObjectRecord.isPresent(page, at, snapshot)
                    ? ~derivedSpeed(page, at, row, taken(row, snapshot))
                    : ~0;
        }
    }

    private static boolean changesTags(Table table, int labels, Row row, byte[] bytes) {
        return row.hasPayload
                && !LabelSet.hasTags(table.labelSets.idBytes(labels), bytes, row.payloadOffset, row.payloadLength);
    }

    /** Whether the report is newer than the stored one. If not, this gives it its outcome. */
    private boolean isNewer(Table table, int found, Row row) {
        int order = found == IdIndex.ABSENT ? 1 : table.pages.record(found).compareTo(row.epoch, row.seq);
        if (order <= 0) {
            exceptions.passOver(order, table.pages.record(found), table.snapshot);
        }
        return order > 0;
    }

    /** Stores a new id or new tags, and returns the slot, or {@link IdIndex#ABSENT} if there is no room for them. */
    private static int retag(Table table, int found, Row row, byte[] bytes) {
        if (found == IdIndex.ABSENT && !Growth.allowsId(row)) {
            return IdIndex.ABSENT;
        }
        LabelSet labels = table.labels(found).withTags(bytes, row.payloadOffset, row.payloadLength);
        if (!Growth.allows(table, found, row, labels, 0)) {
            return IdIndex.ABSENT;
        }
        int slot = table.slotFor(found, row, bytes);
        table.setLabels(slot, labels);
        return slot;
    }

    /** Micrometres a second from the stored place to the row's. Every JVM gives the same. */
    private static int derivedSpeed(byte[] page, int at, Row row, long taken) {
        long micros = taken - ObjectRecord.taken(page, at);
        if (micros <= 0) {
            int last = ObjectRecord.speedMicros(page, at);
            return Math.max(last, ~last);
        }
        double apartE7 = Math.abs((double) row.lonE7 - ObjectRecord.lonE7(page, at));
        double east = Math.min(apartE7, TURN_E7 - apartE7) * Trig.cos(row.latE7);
        double north = (double) row.latE7 - ObjectRecord.latE7(page, at);
        double meters = Math.sqrt(east * east + north * north) * Sphere.METERS_PER_E7;
        return (int) Math.min(meters * 1e12 / (double) micros, Limits.STORED_SPEED * 1e6);
    }
}
