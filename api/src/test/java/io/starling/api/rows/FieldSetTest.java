package io.starling.api.rows;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.Bytes;
import io.starling.api.Cursor;
import io.starling.api.v1.FieldValues;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FieldSetTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void everyValueComesBackFromARunBitForBit() throws InvalidProtocolBufferException {
        var sheet = new Sheet();
        List<FieldValues> sent = new ArrayList<>();
        for (int row = 0; row < 5000; row++) {
            var values = FieldValues.newBuilder();
            random.ints(random.nextInt(20), 1, 30).forEach(name -> values.putValues("é".repeat(name), value()));
            sent.add(values.build());
            FieldSet.of(values.build()).write(sheet, sheet.add());
        }
        Cursor in = new Cursor().open(Bytes.of(new RunWriter().encode(sheet).whole()));
        sheet.clear();
        new RunReader(5000, 1 << 24).read(Legend.read(in, Columns.FIELDS), in, sheet);

        var fields = new FieldSet();
        for (int row = 0; row < sent.size(); row++) {
            assertThat(fields.read(sheet, row) && fields.isWellFormed()).isTrue();
            assertThat(fields.toMessage()).isEqualTo(sent.get(row)).isEqualTo(FieldValues.parseFrom(fields.encoded()));
        }
    }

    @Test
    void aPercentageWithOneDecimalTakesARowTwoBytes() {
        var sheet = new Sheet();
        var fields = new FieldSet();
        for (int row = 0; row < 1000; row++) {
            fields.put("battery", random.nextInt(1001) / 10.0);
            fields.write(sheet, sheet.add());
        }
        assertThat(new RunWriter().encode(sheet).wholeBytes()).isLessThan(2100);
    }

    @Test
    void rowsWithoutFieldsDoNotPayForTheValuesOfAFew() {
        var sheet = new Sheet();
        var fields = new FieldSet();
        for (int row = 0; row < 10; row++) {
            random.ints(16, 0, 16).forEach(name -> fields.put("f" + name, random.nextDouble()));
            fields.write(sheet, sheet.add(100));
        }
        assertThat(new RunWriter().encode(sheet).wholeBytes()).isLessThan(3000);
    }

    /** They are stored. */
    @Test
    void cellsNeverChange() {
        assertThat(FieldSet.cellOf(-0.0)).isEqualTo(FieldSet.cellOf(0)).isEqualTo(-(1L << 51));
        assertThat(FieldSet.cellOf(4.72)).isEqualTo(4_720_000 - (1L << 51));
        assertThat(FieldSet.cellOf(Math.PI)).isEqualTo(0x400921FB54442D18L);
    }

    private double value() {
        double value = switch (random.nextInt(4)) {
            case 0 -> Double.longBitsToDouble(random.nextLong());
            case 1 -> random.nextInt(-1000, 1000) / 100.0;
            case 2 -> (random.nextInt(-2, 3) + (random.nextBoolean() ? 0x1p51 : -0x1p51)) / 1e6;
            default -> random.nextInt(-1, 2) * (random.nextBoolean() ? Double.MAX_VALUE : Double.MIN_VALUE);
        };
        return Double.isFinite(value) ? value : 0;
    }
}
