package io.starling.cluster.ledger.table;

import io.starling.api.v1.Mark;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.cluster.ledger.fences.TableFences;
import io.starling.cluster.rows.EarlierRows;
import io.starling.cluster.rows.IdBytes;
import io.starling.cluster.rows.Row;
import io.starling.cluster.rows.RowResult;

/** Keeps out the rows whose fences the step has no time for, or whose visits the table has no memory for. */
final class FenceGate {
    private FenceGate() {}

    /** Whether the row can change no more than labels and fields, in a step that may judge that later. */
    static boolean onlyRelabels(Table table, int slot, Row row) {
        return table.fences.isBounded()
                && switch (row.op) {
                    case Write.Op.UPDATE_VALUE, Write.Op.REMOVE_VALUE -> !ReportEffects.isNewer(table, slot, row);
                    case Write.Op.MARK_VALUE -> true;
                    default -> false;
                };
    }

    /** Returns whether the row may apply, and else gives it its outcome. */
    static boolean admits(Table table, int slot, Row row, byte[] bytes, Exceptions exceptions) {
        TableFences fences = table.fences;
        boolean relabels = onlyRelabels(table, slot, row);
        if (!fences.heldUp.isEmpty() && fences.heldUp.contains(hashOfId(row, bytes))) {
            exceptions.refuseAsBusy();
            return false;
        } else if (relabels && (!fences.hasDeferred(slot) || addsNothing(row, bytes))) {
            return true;
        }
        boolean moves = !relabels && row.op == Write.Op.UPDATE_VALUE;
        boolean inTime = moves
                ? fences.hasTimeFor(slot, row.lonE7, row.latE7)
                : row.op == Write.Op.RESTORE_VALUE ? !fences.isBusy() : fences.hasTimeFor(slot);
        if (fences.isCrowded()
                && (inTime ? mayAddVisits(table, slot, row, bytes) : moves && fences.visitCountOf(slot) == 0)) {
            exceptions.refuse(table, slot, row);
        } else if (!inTime) {
            fences.heldUp.add(hashOfId(row, bytes));
            exceptions.refuseAsBusy();
        } else if (moves && fences.crossesTooMany(slot, row.lonE7, row.latE7)) {
            if (!row.followsNewer) {
                table.versions.setInvalid(slot, Version.of(row));
            }
            exceptions.invalid(RowResult.Fault.TOO_MANY_CROSSINGS);
        } else if (!fences.settle(slot)) {
            fences.heldUp.add(hashOfId(row, bytes));
            exceptions.refuseAsBusy();
        } else {
            return true;
        }
        return false;
    }

    private static long hashOfId(Row row, byte[] bytes) {
        return IdBytes.longHash(bytes, row.idOffset, row.idLength, 0);
    }

    /** Releases and renewals cannot pile up deferred changes, since an object has only so many marks and fields to lose. */
    private static boolean addsNothing(Row row, byte[] bytes) {
        if (row.op != Write.Op.MARK_VALUE) {
            return false;
        }
        Mark mark = row.payload(bytes, Mark.parser());
        return (mark.getAddCount() == 0 || mark.getRenew()) && mark.getSetFieldsCount() == 0;
    }

    /** A write has its object meet the fences that it has missed. A crowded table takes no new id anyway. */
    private static boolean mayAddVisits(Table table, int slot, Row row, byte[] bytes) {
        if (slot == IdIndex.ABSENT || (row.op == Write.Op.REMOVE_VALUE && !onlyRelabels(table, slot, row))) {
            return false;
        } else if (row.op == Write.Op.RESTORE_VALUE && table.fences.isBounded()) {
            StoredObject stored = EarlierRows.stored(row, bytes);
            return stored.getVisitsCount() > table.fences.visitCountOf(slot)
                    || table.fences.wouldGain(slot)
                    || (stored.getPlaced()
                            && table.fences.wouldGainAt(slot, stored.getLonE7(), stored.getLatE7(), true));
        } else if (row.op != Write.Op.UPDATE_VALUE || !ReportEffects.isNewer(table, slot, row)) {
            return table.fences.wouldGain(slot);
        }
        boolean retags = ReportEffects.changesTags(table, table.labelsNumber(slot), row, bytes);
        return table.fences.wouldGainAt(
                slot, row.lonE7, row.latE7, retags || ReportEffects.changesFields(table, slot, row));
    }
}
