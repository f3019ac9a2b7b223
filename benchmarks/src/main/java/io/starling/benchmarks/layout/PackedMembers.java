package io.starling.benchmarks.layout;

import io.starling.api.Cursor;
import io.starling.api.v1.Change;

/** Changes whose members need nothing but their frame's snapshot, so that a gateway can copy each to any stream. */
final class PackedMembers implements Layout {
    private static final int LEFT = 1 << 31;

    // The low bits of the flags are the speed class.
    private static final int SPEED_CLASS = 7;
    private static final int ID = 8;
    private static final int EPOCH_AND_LABELS = 16;
    private static final int METERS = 32;

    private final Bytes change = new Bytes();

    @Override
    public void encode(Sheet sheet, Bytes out) {
        for (int run = 0; run < sheet.runs(); run++) {
            for (int row = sheet.start(run); row < sheet.end(run); row++) {
                boolean left = sheet.get(Sheet.KIND, row) == Change.LEFT_FIELD_NUMBER;
                change.fixed(sheet.get(Sheet.KEY, row) | (left ? LEFT : 0), 4);
                if (!left) {
                    write(sheet, row);
                }
            }
            out.drain(change);
        }
    }

    @Override
    public void decode(Bytes message, Sheet sheet) {
        for (Cursor in = message.read(); in.hasMore(); sheet.endRun()) {
            for (int end = (int) in.varint() + in.position(); in.position() < end; sheet.rows++) {
                int key = in.fixed32();
                sheet.set(Sheet.KEY, sheet.rows, key & ~LEFT);
                sheet.set(Sheet.KIND, sheet.rows, Change.LEFT_FIELD_NUMBER);
                if ((key & LEFT) == 0) {
                    read(in, sheet, sheet.rows);
                }
            }
        }
    }

    private void write(Sheet sheet, int row) {
        int flags = (sheet.ids.has(row) ? ID : 0)
                | (sheet.has(Sheet.EPOCH, row) ? EPOCH_AND_LABELS : 0)
                | (sheet.has(Sheet.METERS, row) ? METERS : 0);
        change.fixed(flags | sheet.getOr(Sheet.SPEED, row, 0), 1);
        change.fixed(sheet.get(Sheet.LON, row), 4);
        change.fixed(sheet.get(Sheet.LAT, row), 4);
        change.fixed(sheet.get(Sheet.METERS, row), (flags & METERS) == 0 ? 0 : 8);
        change.varint(sheet.get(Sheet.SEQ, row));
        change.varint(sheet.snapshot - sheet.get(Sheet.REPORTED, row));
        if ((flags & ID) != 0) {
            sheet.ids.writeSized(row, change);
        }
        if ((flags & EPOCH_AND_LABELS) != 0) {
            change.varint(sheet.get(Sheet.EPOCH, row));
            change.addSized(sheet.tags.bytes, sheet.tags.starts[row], Math.max(0, sheet.tags.lengths[row]));
        }
    }

    private static void read(Cursor in, Sheet sheet, int row) {
        int flags = in.oneByte();
        sheet.set(Sheet.KIND, row, (flags & ID) != 0 ? Change.ENTERED_FIELD_NUMBER : Change.MOVED_FIELD_NUMBER);
        sheet.setUnless(Sheet.SPEED, row, flags & SPEED_CLASS, 0);
        sheet.set(Sheet.LON, row, in.fixed32());
        sheet.set(Sheet.LAT, row, in.fixed32());
        sheet.set(Sheet.METERS, row, (flags & METERS) == 0 ? Sheet.ABSENT : in.fixed64());
        sheet.set(Sheet.SEQ, row, in.varint());
        sheet.set(Sheet.REPORTED, row, sheet.snapshot - in.varint());
        if ((flags & ID) != 0) {
            sheet.ids.read(row, in, in.varint());
        }
        if ((flags & EPOCH_AND_LABELS) != 0) {
            sheet.set(Sheet.EPOCH, row, in.varint());
            long length = in.varint();
            if (length > 0) {
                sheet.tags.read(row, in, length);
            }
        }
    }
}
