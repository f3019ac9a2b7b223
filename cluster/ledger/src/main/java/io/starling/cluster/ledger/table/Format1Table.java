package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import io.starling.api.Cursor;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteDetail;
import io.starling.cluster.rows.EarlierRows;
import io.starling.cluster.rows.Malformed;
import io.starling.cluster.rows.Row;
import io.starling.cluster.wire.ImagePage;
import io.starling.cluster.wire.ImagePart;
import io.starling.model.Limits;
import io.starling.model.ObjectState;
import java.util.List;
import org.slf4j.LoggerFactory;

/** Reads a table of format 1, and gives the rows of that format the effects that they had in releases up to 0.3.0. */
public final class Format1Table {
    // A record has no fix time, and an id that does not fit it lies in a second page.
    private static final int RECORD_BYTES = 96;
    private static final int ID = ObjectRecord.ID_LENGTH + 1;

    private final Table table;
    private final Row row = new Row();
    private final Exceptions unheard = new Exceptions();
    private final ReportEffects reports = new ReportEffects(unheard, null);
    private final RestoreEffects restores = new RestoreEffects(unheard, reports, null);

    public Format1Table(Table table) {
        this.table = table;
    }

    /** The same part of an image, as later formats lay it out. Throws {@link Malformed} if it is damaged. */
    public static ImagePart convert(ImagePart part) {
        if (part.getPage().getFixedRecords().isEmpty()) {
            return part;
        }
        byte[] records = part.getPage().getFixedRecords().toByteArray();
        byte[] longIds = part.getPage().getLongIds().toByteArray();
        Malformed.unless(records.length == Pages.PAGE_SLOTS * RECORD_BYTES, "a page has a wrong size");
        var page = new Pages();
        for (int slot = 0; slot < Pages.PAGE_SLOTS; slot++) {
            int from = slot * RECORD_BYTES;
            int length = Byte.toUnsignedInt(records[from + ObjectRecord.ID_LENGTH]);
            boolean inline = ID + length <= RECORD_BYTES;
            Malformed.unless(
                    inline || (length <= Limits.ID_BYTES && longIds.length == Pages.PAGE_SLOTS * Limits.ID_BYTES),
                    "a record is out of range");
            page.occupy(slot, inline ? records : longIds, inline ? from + ID : slot * Limits.ID_BYTES, length);
            ObjectRecord record = page.record(slot);
            System.arraycopy(records, from, record.page, record.at, ID);
        }
        return ImagePart.newBuilder()
                .setPage(ImagePage.newBuilder().setRecords(page.page(0)))
                .build();
    }

    /** Applies the next entries of the log. */
    public void apply(List<ByteString> entries, long snapshot) {
        table.beginEntries(snapshot, null);
        for (ByteString entry : entries) {
            byte[] bytes = entry.toByteArray();
            try {
                for (Cursor in = new Cursor().open(bytes, 0, bytes.length); in.hasMore(); ) {
                    EarlierRows.read(in, row);
                    apply(table.index.find(bytes, row.idOffset, row.idLength), bytes);
                }
            } catch (Cursor.Broken | Malformed broken) {
                LoggerFactory.getLogger(Format1Table.class)
                        .error("The rest of an entry of shard {} is skipped: {}", table.shard, broken.getMessage());
            }
            table.endEntry(row);
        }
    }

    private void apply(int found, byte[] bytes) {
        if (row.op == Write.Op.MARK_VALUE) {
            mark(found, bytes, row.payload(bytes, Mark.parser()));
        } else if (row.op == Write.Op.RESTORE_VALUE) {
            restore(found, bytes, EarlierRows.stored(row, bytes));
        } else if (isNewer(found, row.epoch, row.seq)) {
            report(table.slotFor(found, row, bytes), bytes);
        }
    }

    /** No speed is derived, and a removal leaves no trace for a restore. */
    private void report(int slot, byte[] bytes) {
        if (row.op == Write.Op.REMOVE_VALUE) {
            table.setLabels(slot, LabelSet.EMPTY);
            reports.unplace(table, slot, row, table.snapshot);
            return;
        }
        if (row.hasPayload) {
            table.setLabels(slot, table.labels(slot).withTags(bytes, row.payloadOffset, row.payloadLength));
        }
        long expires = row.ttlMicros == 0 ? ObjectState.NEVER : table.snapshot + row.ttlMicros;
        reports.place(table, slot, row, table.snapshot, expires, false);
    }

    /** An absent object can be claimed, and a key stands for any operation. */
    private void mark(int found, byte[] bytes, Mark mark) {
        byte[] name = MarkKeys.name(bytes, row.idOffset, row.idLength, mark.getKeyBytes());
        if (table.keys.find(name, table.snapshot) != null) {
            return;
        }
        var labels = new LabelDraft(table.labels(found));
        boolean matches = labels.matches(mark.getCondition());
        labels.erase(mark.getDropList());
        labels.add(mark.getAddList(), "", ObjectState.NEVER);
        Outcome outcome =
                !matches ? Outcome.CONFLICT : labels.markCount() > Limits.TAGS ? Outcome.INVALID : Outcome.APPLIED;
        if (outcome == Outcome.APPLIED) {
            table.setLabels(table.slotFor(found, row, bytes), labels.build());
        }
        table.keys.add(
                name,
                new MarkKeys.FirstUse(table.snapshot, outcome, WriteDetail.Reason.NO_REASON, MarkKeys.ANY_OPERATION));
    }

    /** The newer of the two objects stays whole, with its marks. */
    private void restore(int found, byte[] bytes, StoredObject stored) {
        if (stored.hasKey()) {
            restores.restoreKey(table, row, bytes, stored.getKey());
        } else if (isNewer(found, stored.hasSeq() ? stored.getEpoch() : -1, stored.getSeq())) {
            var labels = new LabelDraft(LabelSet.EMPTY);
            labels.addMarksOf(stored, table.losses.rank(stored, table.markClock), table, false);
            labels.setTags(stored.getTagsList());
            int slot = table.slotFor(found, row, bytes);
            restores.restoreReport(table, slot, row, stored, table.setLabels(slot, labels.build()));
        }
    }

    private boolean isNewer(int found, long epoch, long seq) {
        return found == IdIndex.ABSENT || table.pages.record(found).compareTo(epoch, seq) > 0;
    }
}
