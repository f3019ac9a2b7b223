package io.starling.benchmarks.layout;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.starling.api.Cursor;
import io.starling.api.v1.Write;
import io.starling.cluster.ledger.rows.Row;
import io.starling.cluster.ledger.rows.RowDictionary;
import io.starling.cluster.ledger.rows.RowShortener;
import io.starling.cluster.shards.Shards;
import io.starling.model.ObjectState;
import java.util.ArrayList;
import java.util.List;

/** A batch as 0.5.0 lays it out, with its dictionary where that release uses one. The product's own classes read it. */
final class Format4Rows implements Layout {
    private static final int WIDE_ORDER = 8;
    private static final int FIX_TIME = 32;
    private static final int PAYLOAD = 64;

    private final Bytes rows = new Bytes();
    private final int[] starts = new int[Shards.COUNT + 1];
    private final RowShortener shortener = new RowShortener();
    private final RowDictionary.Expander expander = new RowDictionary.Expander();
    private final Row read = new Row();

    @Override
    public void encode(Sheet sheet, Bytes out) {
        rows.size = 0;
        for (int run = 0; run < sheet.runs(); run++) {
            for (int row = sheet.start(run); row < sheet.end(run); row++) {
                write(sheet, row);
            }
            starts[run + 1] = rows.size;
        }
        if (sheet.rows < 8 || rows.size < 80 * sheet.rows || !shorten(sheet.runs(), out)) {
            out.varint(0);
            for (int run = 0; run < sheet.runs(); run++) {
                out.addSized(rows.array, starts[run], starts[run + 1] - starts[run]);
            }
        }
    }

    @Override
    public void decode(Bytes message, Sheet sheet) {
        Cursor in = message.read();
        ByteString texts = sized(in);
        RowDictionary dictionary = texts.isEmpty() ? null : new RowDictionary(texts);
        while (in.hasMore()) {
            ByteString entry = dictionary == null ? sized(in) : expander.expand(sized(in), dictionary);
            entry.copyTo(rows.array, 0);
            for (int at = 0, end = entry.size(); at < end; at = Row.end(rows.array, at, end)) {
                read.read(rows.array, at);
                fill(sheet, sheet.rows++);
            }
            sheet.endRun();
        }
    }

    private boolean shorten(int runs, Bytes out) {
        shortener.begin(rows.size);
        List<ByteString> entries = new ArrayList<>(runs);
        for (int run = 0; run < runs; run++) {
            entries.add(shortener.add(rows.array, starts[run], starts[run + 1]));
        }
        if (shortener.bytes() > 0.8 * rows.size) {
            return false;
        }
        out.addSized(shortener.dictionary());
        entries.forEach(out::addSized);
        return true;
    }

    private void write(Sheet sheet, int row) {
        int flags = WIDE_ORDER | (sheet.has(Sheet.FIX_TIME, row) ? FIX_TIME : 0) | (sheet.tags.has(row) ? PAYLOAD : 0);
        rows.fixed(sheet.get(Sheet.KIND, row) | flags | (long) sheet.ids.lengths[row] << 8, 8);
        rows.fixed(sheet.getOr(Sheet.LON, row, 0), 4);
        rows.fixed(sheet.getOr(Sheet.LAT, row, 0), 4);
        rows.fixed(sheet.getOr(Sheet.SPEED, row, ObjectState.NO_SPEED), 4);
        rows.fixed(sheet.getOr(Sheet.HEADING, row, ObjectState.NO_HEADING), 4);
        rows.fixed(sheet.getOr(Sheet.TTL, row, 0), 4);
        sheet.ids.write(row, rows);
        rows.fixed(sheet.get(Sheet.EPOCH, row), 8);
        rows.fixed(sheet.get(Sheet.SEQ, row), 8);
        if (sheet.has(Sheet.FIX_TIME, row)) {
            rows.fixed(sheet.get(Sheet.FIX_TIME, row), 8);
        }
        if (sheet.tags.has(row)) {
            rows.fixed(sheet.tags.lengths[row], 1);
            sheet.tags.write(row, rows);
        }
    }

    private void fill(Sheet sheet, int row) {
        sheet.set(Sheet.KIND, row, read.op);
        sheet.set(Sheet.EPOCH, row, read.epoch);
        sheet.set(Sheet.SEQ, row, read.seq);
        sheet.ids.set(row, rows.array, read.idOffset, read.idLength);
        if (read.op == Write.Op.UPDATE_VALUE) {
            sheet.set(Sheet.LON, row, read.lonE7);
            sheet.set(Sheet.LAT, row, read.latE7);
            sheet.setUnless(Sheet.SPEED, row, read.speedMicros, ObjectState.NO_SPEED);
            sheet.setUnless(Sheet.HEADING, row, read.headingE7, ObjectState.NO_HEADING);
            sheet.setUnless(Sheet.TTL, row, read.ttlMicros, 0);
            sheet.setUnless(Sheet.FIX_TIME, row, read.fixTime, Row.NO_FIX_TIME);
        }
        if (read.hasPayload) {
            sheet.tags.set(row, rows.array, read.payloadOffset, read.payloadLength);
        }
    }

    private static ByteString sized(Cursor in) {
        int length = (int) in.varint();
        return UnsafeByteOperations.unsafeWrap(in.bytes(), in.skip(length), length);
    }
}
