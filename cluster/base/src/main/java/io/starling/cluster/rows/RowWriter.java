package io.starling.cluster.rows;

import com.google.protobuf.MessageLite;
import com.google.protobuf.WireFormat;
import io.starling.api.Varints;
import io.starling.api.rows.Columns;
import io.starling.api.rows.Sheet;
import io.starling.api.rows.WriteRows;
import io.starling.api.v1.Forget;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Member;
import io.starling.api.v1.Range;
import io.starling.api.v1.Write;
import io.starling.cluster.shards.Shards;
import io.starling.model.BadInput;
import io.starling.model.FieldRules;
import io.starling.model.Limits;
import io.starling.model.TagFields;
import io.starling.model.WriteFields;
import io.starling.model.WriteRules;
import java.util.Comparator;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Turns valid writes into the ledger's rows. Their numbers are those of {@link WriteRows}. A report's list is its tags as a
 * {@link Member} has them. The payload is a {@link Mark} with sorted lists, a {@code StoredObject} or a {@link Forget}.
 */
public final class RowWriter {
    private static final int TAG_FIELD = Member.TAGS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

    private byte[] list = {};

    public static boolean isReport(Sheet sheet, int row) {
        return sheet.get(Columns.KIND, row, Write.Op.UPDATE_VALUE) == Write.Op.UPDATE_VALUE;
    }

    /** See {@link Row#REPORTS_PER_DEAR_ROW}. */
    public static boolean isDear(Sheet sheet, int row) {
        return sheet.has(Columns.PAYLOAD, row);
    }

    /**
     * Fills an empty row.
     *
     * @throws BadInput if the write names a shard that does not exist
     */
    public void set(Sheet sheet, int row, WriteFields write) {
        if (write.idLength() > 0) {
            sheet.setText(Columns.ID, row, write.bytes(), write.idStart(), write.idLength());
        }
        if (write.hasSeq()) {
            sheet.set(Columns.SEQ, row, write.getSeq());
        }
        if (write.getEpoch() != 0) {
            sheet.set(Columns.EPOCH, row, write.getEpoch());
        }
        if (write.hasTtlSeconds()) {
            sheet.set(Columns.TTL_MICROS, row, WriteRows.ttlMicros(write.getTtlSeconds()));
        }
        if (write.getOpValue() == Write.Op.UPDATE_VALUE) {
            setReport(sheet, row, write);
            return;
        }
        sheet.set(Columns.KIND, row, write.getOpValue());
        switch (write.getOpValue()) {
            case Write.Op.MARK_VALUE -> setPayload(sheet, row, sorted(write.getMark()));
            case Write.Op.RESTORE_VALUE -> setPayload(sheet, row, write.getStored());
            case Write.Op.FORGET_VALUE -> setPayload(sheet, row, checked(write.getForget()));
            default -> {}
        }
    }

    /** Takes the tags' array. If the row has them already, as its sender listed them, they are replaced. */
    public void setTags(Sheet sheet, int row, byte[] source, TagFields tags) {
        list = list.length >= tags.encodedBytes() ? list : new byte[2 * tags.encodedBytes()];
        int at = 0;
        for (int tag = 0; tag < tags.count(); tag++) {
            int length = tags.end(tag) - tags.start(tag);
            list[at] = TAG_FIELD;
            at = Varints.put(list, at + 1, length);
            System.arraycopy(source, tags.start(tag), list, at, length);
            at += length;
        }
        if (sheet.has(Columns.LIST, row)) {
            sheet.shortenText(Columns.LIST, row, list, at);
        } else {
            sheet.setText(Columns.LIST, row, list, 0, at);
        }
    }

    private void setReport(Sheet sheet, int row, WriteFields write) {
        sheet.set(Columns.LON_E7, row, WriteRows.degreesE7(write.getLon()));
        sheet.set(Columns.LAT_E7, row, WriteRows.degreesE7(write.getLat()));
        if (write.hasSpeed()) {
            sheet.set(Columns.SPEED_MICROS, row, WriteRows.micros(Math.min(write.getSpeed(), Limits.STORED_SPEED)));
        }
        if (write.hasHeading()) {
            sheet.set(Columns.HEADING_E7, row, WriteRows.headingE7(write.getHeading()));
        }
        if (write.hasFixTime()) {
            sheet.set(Columns.FIX_MILLIS, row, Math.min(write.getFixTime(), Row.NO_FIX_TIME));
        }
        if (write.hasTags()) {
            setTags(sheet, row, write.bytes(), write.tags());
        }
        if (write.hasFields()) {
            write.fields().write(sheet, row);
        }
    }

    private static void setPayload(Sheet sheet, int row, MessageLite message) {
        sheet.setText(Columns.PAYLOAD, row, message.toByteArray(), 0, message.getSerializedSize());
    }

    private static Forget checked(Forget forget) {
        if (Integer.compareUnsigned(forget.getShard(), Shards.COUNT) >= 0) {
            throw BadInput.of("forget.shard must be below %d", Shards.COUNT);
        }
        return forget;
    }

    /** A retry then has the same bytes, in whatever order its sender lists things. */
    private static Mark sorted(Mark mark) {
        var sorted = Mark.newBuilder()
                .setKey(WriteRules.needsKey(mark) || WriteRules.isKeyedRelease(mark) ? mark.getKey() : "")
                .setHolder(mark.getHolder())
                .setRenew(mark.getRenew())
                .addAllAdd(new TreeSet<>(mark.getAddList()))
                .addAllDrop(new TreeSet<>(mark.getDropList()));
        if (FieldRules.changesFields(mark)) {
            new TreeMap<>(mark.getSetFieldsMap()).forEach((name, value) -> sorted.putSetFields(name, value + 0.0));
            sorted.addAllDropFields(new TreeSet<>(mark.getDropFieldsList()));
        }
        if (mark.hasCondition()) {
            mark.getCondition().getWhereList().stream()
                    .sorted(Comparator.comparing(Range::getField))
                    .forEach(sorted.getConditionBuilder()::addWhere);
            sorted.getConditionBuilder()
                    .addAllAll(new TreeSet<>(mark.getCondition().getAllList()))
                    .addAllAny(new TreeSet<>(mark.getCondition().getAnyList()))
                    .addAllNone(new TreeSet<>(mark.getCondition().getNoneList()));
            if (mark.getCondition().hasMaxAgeSeconds()) {
                sorted.getConditionBuilder()
                        .setMaxAgeSeconds(mark.getCondition().getMaxAgeSeconds() + 0.0);
            }
        }
        return sorted.build();
    }
}
