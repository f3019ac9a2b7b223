package io.starling.cluster.ledger.table;

import io.starling.api.v1.Mark;
import io.starling.api.v1.Write;
import io.starling.cluster.rows.Row;

/** Judges a write that failed on its way to a table. It changes nothing. */
public final class Lacks {
    private Lacks() {}

    /**
     * False only if the table shows that it has the write, has no use for it, or would refuse it for memory or for its space.
     * One that has become too late to be proved first is missing until a newer write makes it good.
     *
     * @param tried the snapshot time at which it was tried, or earlier
     */
    public static boolean isMissing(Table table, Row row, byte[] bytes, long tried) {
        int found = table.index.find(bytes, row.idOffset, row.idLength);
        if (table.spaces.refuses(found, row, bytes)) {
            return false;
        } else if (found == IdIndex.ABSENT && !Growth.allows(table, found, row, table.labels(found), 0)) {
            return false;
        }
        boolean isReport = row.op == Write.Op.UPDATE_VALUE || row.op == Write.Op.REMOVE_VALUE;
        if (isReport && found != IdIndex.ABSENT && table.versions.useOf(found, row) == UsedVersions.Use.USED) {
            return false;
        }
        return switch (row.op) {
            case Write.Op.UPDATE_VALUE -> lacksReport(table, found, row, bytes);
            case Write.Op.REMOVE_VALUE -> lacksRemoval(table, found, row);
            case Write.Op.MARK_VALUE -> lacksMark(table, found, row, bytes, tried);
            case Write.Op.FORGET_VALUE -> false; // It touches only ids that no result has.
            default -> true;
        };
    }

    private static boolean lacksReport(Table table, int found, Row row, byte[] bytes) {
        boolean moves = ReportEffects.isNewer(table, found, row);
        if ((moves && !Growth.allowsPlace(table, found, row))
                || (moves
                        ? ReportEffects.isForgotten(table, found, row, bytes)
                        : ReportEffects.isBehindHorizon(table, row, bytes))) {
            return false;
        }
        boolean hasNewerTags = row.hasPayload && isNewerThanTags(table, found, row);
        boolean hasNewerFields = ReportEffects.hasNewerFields(table, found, row);
        if (!moves && !hasNewerTags && !hasNewerFields) {
            return false;
        }
        // Its values say only whether it needs room. Those that equal the stored ones would still keep older ones out.
        boolean retags = hasNewerTags && ReportEffects.changesTags(table, table.labelsNumber(found), row, bytes);
        boolean setsFields = hasNewerFields && ReportEffects.changesFields(table, found, row);
        return !(retags || setsFields)
                || ReportEffects.labelsIfRoom(table, found, row, bytes, retags, setsFields) != null;
    }

    private static boolean lacksRemoval(Table table, int found, Row row) {
        return isNewerThanTags(table, found, row)
                || Version.of(row).isAfter(table.versions.ofFields(found))
                || table.fields.ofMarks(found).eraseBefore(Version.of(row))
                || (table.labels(found).hasMarks()
                        && new LabelDraft(table.labels(found))
                                .eraseBefore(Version.of(row), table.versions.of(Versions.Part.MARKS, found)));
    }

    /** The tags are never newer than the stored report. */
    private static boolean isNewerThanTags(Table table, int found, Row row) {
        return Version.of(row).isAfter(table.versions.of(Versions.Part.TAGS, found));
    }

    private static boolean lacksMark(Table table, int found, Row row, byte[] bytes, long tried) {
        KeyedMark keyed = KeyedMark.of(table, row, bytes, row.payload(bytes, Mark.parser()));
        return keyed == null
                ? MarkEffects.lacksRenewal(table, found, row, bytes, tried)
                : keyed.earlierUse() == null && Growth.allowsKey(table, row, Growth.roomForKey(table, row, keyed.name));
    }
}
