package io.starling.cluster.ledger.table;

import io.starling.api.v1.Forget;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.cluster.feed.ShardWatcher;
import io.starling.cluster.ledger.fences.Traits;
import io.starling.cluster.rows.Malformed;
import io.starling.cluster.rows.Row;
import io.starling.cluster.rows.RowResult;
import io.starling.cluster.rows.RowRule;
import io.starling.model.SpacePrefix;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Gives each row its effect, which depends on nothing but the table, the row and its snapshot. */
final class Effects {
    final Exceptions exceptions = new Exceptions();

    private final ReportEffects reports;
    private final MarkEffects marks;
    private final RestoreEffects restores;

    Effects(@Nullable ShardWatcher watcher) {
        reports = new ReportEffects(exceptions, watcher);
        marks = new MarkEffects(exceptions, watcher);
        restores = new RestoreEffects(exceptions, reports, watcher);
    }

    /** Applies a row if it is the usual update of the object in this slot, and returns whether it was. */
    boolean applyUsual(Table table, int slot, Row row, byte[] bytes) {
        return row.op == Write.Op.UPDATE_VALUE && row.isInRange() && reports.move(table, slot, row, bytes);
    }

    /** Applies the entry's row with this number, which lies in these bytes. */
    void apply(Table table, int number, Row row, byte[] bytes) {
        apply(table, number, row, bytes, table.index.find(bytes, row.idOffset, row.idLength));
    }

    /** The same for the slot that its id has, or {@link IdIndex#ABSENT}. */
    void apply(Table table, int number, Row row, byte[] bytes, int slot) {
        exceptions.beginRow(number);
        try {
            Malformed.unless(row.isInRange(), "a field is out of range");
            Malformed.unless(
                    row.idLength <= SpacePrefix.ID_BYTES && (row.idLength > 0 || row.op == Write.Op.FORGET_VALUE),
                    "the id is out of range");
            if (row.hasFields) {
                TableFields.check(row.fields);
            }
            if (row.follows(RowRule.KEYS_SKIP_OUTAGES)
                    && (row.op == Write.Op.MARK_VALUE || row.op == Write.Op.RESTORE_VALUE)) {
                table.keys.clock.skipOutages();
            }
            if (table.spaces.refuses(slot, row, bytes)) {
                exceptions.refuseForSpace();
                return;
            }
            if (!FenceGate.admits(table, slot, row, bytes, exceptions)) {
                return;
            } else if (FenceGate.onlyRelabels(table, slot, row)) {
                Traits traits = table.fences.beforeRelabel(slot);
                change(table, slot, row, bytes);
                table.fences.afterRelabel(slot, traits);
                return;
            }
            table.fences.beforeChange(slot);
            change(table, slot, row, bytes);
            if (table.fences.isActive() && row.op != Write.Op.RESTORE_VALUE) {
                table.fences.afterChange(
                        slot != IdIndex.ABSENT ? slot : table.index.find(bytes, row.idOffset, row.idLength),
                        row.sentFixTime);
            }
        } catch (Malformed e) {
            exceptions.invalid(RowResult.Fault.UNREADABLE);
        }
    }

    private void change(Table table, int slot, Row row, byte[] bytes) {
        if (slot != IdIndex.ABSENT && row.op != Write.Op.MARK_VALUE && !row.follows(RowRule.PROVED_FIRST)) {
            table.versions.forgetUsed(slot);
        }
        switch (row.op) {
            case Write.Op.UPDATE_VALUE -> reports.update(table, slot, row, bytes);
            case Write.Op.REMOVE_VALUE -> reports.remove(table, slot, row, bytes);
            case Write.Op.MARK_VALUE -> marks.mark(table, slot, row, bytes);
            case Write.Op.RESTORE_VALUE -> restores.restore(table, slot, row, bytes);
            case Write.Op.FORGET_VALUE -> forget(table, row, bytes, row.payload(bytes, Forget.parser()));
            default -> throw new Malformed("the op is unknown");
        }
    }

    /** Removes an object of a deleted space, whatever its version, if the step has the time. */
    void erase(Table table, int slot) {
        if (!table.fences.hasTimeFor(slot) || !table.fences.settle(slot)) {
            return;
        }
        Row removal = Row.ofTheTable();
        removal.epoch = table.pages.record(slot).epoch();
        removal.seq = table.pages.record(slot).seq();
        table.fences.beforeChange(slot);
        table.setLabels(slot, LabelSet.EMPTY);
        reports.unplace(table, slot, removal, table.snapshot);
        table.fences.afterChange(slot, Row.NO_FIX_TIME);
    }

    private void forget(Table table, Row row, byte[] bytes, Forget forget) {
        if (forget.hasRestored() && row.follows(RowRule.BACKUPS_JOIN)) {
            restores.conclude(table, row, bytes, forget);
            return;
        }
        int space = SpacePrefix.spaceOf(bytes, row.idOffset, row.idLength);
        long goneBefore = table.snapshot - TimeUnit.SECONDS.toMicros(forget.getGoneSeconds());
        if (!table.forget(row, space, Integer.toUnsignedLong(forget.getPart()), goneBefore)) {
            exceptions.give(Outcome.CONFLICT, table.snapshot);
        }
    }
}
