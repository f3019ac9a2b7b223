package io.starling.benchmarks.layout;

import io.starling.api.Cursor;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import io.starling.api.v1.Write;

/** Rows as the protobuf messages of 0.5.0. They are written and read in place, but by a table and so a little slower. */
final class ProtoRows implements Layout {
    private static final int VARINT = 0;
    private static final int FIXED64 = 1;
    private static final int SIZED = 2;
    private static final int FIXED32 = 5;
    private static final int ID_TAG = 2 << 3 | SIZED;
    private static final int WRITE_TAGS_TAG = Write.TAGS_FIELD_NUMBER << 3 | SIZED;

    /** With {@code parts} it is a double, and the column has so many for each unit. */
    private record Field(int number, int type, int column, double parts) {}

    private final Field[] fields;
    private final Field[] byNumber = new Field[16];
    private final boolean writes;
    private final Bytes run = new Bytes();
    private final Bytes one = new Bytes();

    private ProtoRows(boolean writes, Field... fields) {
        this.writes = writes;
        this.fields = fields;
        for (Field field : fields) {
            byNumber[field.number] = field;
        }
    }

    /** A run is a {@code WriteRequest}. */
    static Layout ofWrites() {
        return new ProtoRows(
                true,
                new Field(Write.OP_FIELD_NUMBER, VARINT, Sheet.KIND, 0),
                new Field(Write.EPOCH_FIELD_NUMBER, VARINT, Sheet.EPOCH, 0),
                new Field(Write.SEQ_FIELD_NUMBER, VARINT, Sheet.SEQ, 0),
                new Field(Write.LON_FIELD_NUMBER, FIXED64, Sheet.LON, 1e7),
                new Field(Write.LAT_FIELD_NUMBER, FIXED64, Sheet.LAT, 1e7),
                new Field(Write.SPEED_FIELD_NUMBER, FIXED64, Sheet.SPEED, 1e6),
                new Field(Write.HEADING_FIELD_NUMBER, FIXED64, Sheet.HEADING, 1e7),
                new Field(Write.TTL_SECONDS_FIELD_NUMBER, FIXED64, Sheet.TTL, 1e6),
                new Field(Write.FIX_TIME_FIELD_NUMBER, VARINT, Sheet.FIX_TIME, 0));
    }

    /** A run is a {@code Change}, and a row's kind is the number of its field there. */
    static Layout ofMembers() {
        return new ProtoRows(
                false,
                new Field(Member.KEY_FIELD_NUMBER, VARINT, Sheet.KEY, 0),
                new Field(Member.EPOCH_FIELD_NUMBER, VARINT, Sheet.EPOCH, 0),
                new Field(Member.SEQ_FIELD_NUMBER, VARINT, Sheet.SEQ, 0),
                new Field(Member.LON_E7_FIELD_NUMBER, FIXED32, Sheet.LON, 0),
                new Field(Member.LAT_E7_FIELD_NUMBER, FIXED32, Sheet.LAT, 0),
                new Field(Member.METERS_FIELD_NUMBER, FIXED64, Sheet.METERS, 0),
                new Field(Member.REPORTED_FIELD_NUMBER, FIXED64, Sheet.REPORTED, 0),
                new Field(Member.SPEED_CLASS_FIELD_NUMBER, VARINT, Sheet.SPEED, 0));
    }

    @Override
    public void encode(Sheet sheet, Bytes out) {
        for (int index = 0; index < sheet.runs(); index++) {
            int row = sheet.start(index);
            for (; !writes && row < sheet.end(index) && sheet.get(Sheet.KIND, row) == Change.LEFT_FIELD_NUMBER; row++) {
                one.varint(sheet.get(Sheet.KEY, row));
            }
            if (one.size > 0) {
                endField(Change.LEFT_FIELD_NUMBER);
            }
            for (; row < sheet.end(index); row++) {
                writeNumbers(sheet, row);
                writeTexts(sheet, row);
                endField(writes ? 2 : sheet.get(Sheet.KIND, row));
            }
            out.drain(run);
        }
    }

    @Override
    public void decode(Bytes message, Sheet sheet) {
        for (Cursor in = message.read(); in.hasMore(); sheet.endRun()) {
            for (int runEnd = endOfSized(in); in.position() < runEnd; ) {
                int number = in.oneByte() >> 3;
                int end = endOfSized(in);
                while (in.position() < end) {
                    sheet.set(Sheet.KIND, sheet.rows, writes ? 0 : number);
                    if (!writes && number == Change.LEFT_FIELD_NUMBER) {
                        sheet.set(Sheet.KEY, sheet.rows++, in.varint());
                    } else {
                        read(in, end, sheet, sheet.rows++);
                    }
                }
            }
        }
    }

    private void endField(long number) {
        run.fixed(number << 3 | SIZED, 1);
        run.drain(one);
    }

    private void writeNumbers(Sheet sheet, int row) {
        for (Field field : fields) {
            long value = sheet.get(field.column, row);
            if (value == Sheet.ABSENT || (value == 0 && field.column == Sheet.KIND)) {
                continue;
            }
            one.fixed(field.number << 3 | field.type, 1);
            switch (field.type) {
                case VARINT -> one.varint(value);
                case FIXED32 -> one.fixed(value, 4);
                default ->
                    one.fixed(field.parts == 0 ? value : Double.doubleToRawLongBits((double) value / field.parts), 8);
            }
        }
    }

    private void writeTexts(Sheet sheet, int row) {
        if (sheet.ids.has(row)) {
            one.fixed(ID_TAG, 1);
            sheet.ids.writeSized(row, one);
        }
        if (sheet.tags.has(row) && writes) {
            one.fixed(WRITE_TAGS_TAG, 1);
            sheet.tags.writeSized(row, one);
        } else if (sheet.tags.has(row)) {
            sheet.tags.write(row, one);
        }
    }

    private void read(Cursor in, int end, Sheet sheet, int row) {
        while (in.position() < end) {
            int tag = in.oneByte();
            if (tag == ID_TAG) {
                sheet.ids.read(row, in, in.varint());
            } else if ((tag & 7) != SIZED) {
                sheet.set(byNumber[tag >> 3].column, row, number(in, byNumber[tag >> 3]));
            } else if (writes) {
                sheet.tags.read(row, in, in.varint());
            } else {
                int start = in.skip(end - in.position()) - 1;
                sheet.tags.set(row, in.bytes(), start, end - start);
            }
        }
    }

    private static long number(Cursor in, Field field) {
        return switch (field.type) {
            case VARINT -> in.varint();
            case FIXED32 -> in.fixed32();
            default ->
                field.parts == 0 ? in.fixed64() : Math.round(Double.longBitsToDouble(in.fixed64()) * field.parts);
        };
    }

    private static int endOfSized(Cursor in) {
        return (int) in.varint() + in.position();
    }
}
