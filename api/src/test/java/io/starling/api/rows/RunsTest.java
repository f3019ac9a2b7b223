package io.starling.api.rows;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.api.Cursor;
import io.starling.api.v1.Member;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RunsTest {
    private static final long ALL = ~Columns.mask(Columns.ID_SHARED);
    private static final int MOST_ROWS = 1000;
    private static final int MOST_TEXT_BYTES = 1 << 20;

    private final RunWriter writer = new RunWriter();
    private final RunReader reader = new RunReader(MOST_ROWS, MOST_TEXT_BYTES);
    private final Sheet sheet = new Sheet();
    private final Sheet read = new Sheet();

    static LongStream seeds() {
        return LongStream.rangeClosed(1, 20);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void sheetsComeBackAsTheyWere(long seed) {
        var random = new Random(seed);
        for (int message = 0; message < 20; message++) {
            fill(random, random.nextInt(1 << random.nextInt(10)));
            read.clear();

            readWhole(writer.encode(sheet).whole().toByteArray(), ALL);

            assertThat(rows(read)).isEqualTo(rows(sheet));
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void anyRowsCanBeReadWithTheLegendAlone(long seed) {
        var random = new Random(seed);
        List<Map<Integer, Object>> expected = new ArrayList<>();
        for (int message = 0; message < 10; message++) {
            fill(random, 100);
            byte[] legend = new byte[writer.encode(sheet).legendBytes()];
            writer.writeLegend(legend, 0);
            int[] picked = random.ints(1 + random.nextInt(30), 0, 100).toArray();
            byte[] run = new byte[writer.runBytes(picked, 1, picked.length)];

            assertThat(writer.writeRun(picked, 1, picked.length, run, 0)).isEqualTo(run.length);
            reader.read(Legend.read(cursor(legend), ALL), cursor(run), read);

            Arrays.stream(picked).skip(1).forEach(row -> expected.add(row(sheet, row)));
        }
        assertThat(rows(read)).isEqualTo(expected);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void rowsAreCopiedFromSheetToSheet(long seed) {
        var random = new Random(seed);
        List<Map<Integer, Object>> expected = new ArrayList<>();
        for (int message = 0; message < 5; message++) {
            fill(random, 20);
            read.addAll(sheet);
            read.add(sheet, 7);
            expected.addAll(rows(sheet));
            expected.add(row(sheet, 7));
        }
        assertThat(rows(read)).isEqualTo(expected);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void damagedInputIsRejectedWithoutATraceOrStaysWithinBounds(long seed) {
        var random = new Random(seed);
        fill(random, 1 + random.nextInt(12));
        byte[] whole = writer.encode(sheet).whole().toByteArray();
        int rejected = 0;
        for (int attempt = 0; attempt < 1000; attempt++) {
            byte[] damaged = whole.clone();
            for (int i = random.nextInt(3); i >= 0; i--) {
                int at = random.nextInt(Math.min(whole.length, 1 << random.nextInt(12)));
                int length = random.nextInt(4) == 0 ? random.nextInt(11) : 1;
                Arrays.fill(damaged, at, Math.min(whole.length, at + length), (byte) random.nextInt());
            }
            read.clear();
            try {
                readWhole(damaged, ALL);
                assertThat(read.rows()).isLessThanOrEqualTo(MOST_ROWS);
                assertThat(read.textBytes()).isLessThanOrEqualTo(MOST_TEXT_BYTES);
            } catch (Cursor.Broken broken) {
                rejected++;
                assertThat(read.rows() + read.textBytes()).isZero();
                assertThat(row(read, read.add())).isEmpty();
            }
        }
        assertThat(rejected).isPositive();
        for (int length = 0; length < whole.length; length += 1 + length / 50) {
            byte[] cut = Arrays.copyOf(whole, length);
            assertThatThrownBy(() -> readWhole(cut, ALL)).isInstanceOf(Cursor.Broken.class);
        }
    }

    @Test
    void aFewBytesCannotStandForTooManyRowsOrTexts() {
        IntStream.rangeClosed(0, MOST_ROWS).forEach(row -> sheet.set(Columns.SEQ, sheet.add(), 7));
        byte[] manyRows = writer.encode(sheet).whole().toByteArray();
        sheet.clear();
        IntStream.range(0, MOST_ROWS).forEach(row -> setText(Columns.ID, sheet.add(), new byte[2000]));
        byte[] longTexts = writer.encode(sheet).whole().toByteArray();

        assertThat(manyRows).hasSize(6);
        assertThatThrownBy(() -> readWhole(manyRows, ALL)).hasMessageContaining("1001 rows");
        assertThat(longTexts).hasSizeLessThan(2020);
        assertThatThrownBy(() -> readWhole(longTexts, ALL)).hasMessageContaining("spelled out");
    }

    @Test
    void fieldNamesThatRowsShareStillCountForEach() {
        byte[] names = new byte[2000];
        Arrays.fill(names, (byte) 8);
        IntStream.range(0, MOST_ROWS).forEach(row -> setText(Columns.FIELD_NAMES, sheet.add(), names));
        byte[] whole = writer.encode(sheet).whole().toByteArray();
        assertThatThrownBy(() -> readWhole(whole, ALL)).hasMessageContaining("spelled out");
    }

    @Test
    void anUnknownColumnIsNeverSkipped() {
        sheet.set(Columns.HANDLE, sheet.add(), 7);
        byte[] whole = writer.encode(sheet).whole().toByteArray();

        assertThatThrownBy(() -> readWhole(whole, Columns.mask(Columns.ID, Columns.SEQ)))
                .hasMessageContaining("column 1 ");
    }

    @Test
    void theLayoutIsThatOfTheDiskFormat() {
        for (int row = 0; row < 3; row++) {
            sheet.set(Columns.SEQ, sheet.add(), 7);
            sheet.set(Columns.LON_E7, row, row == 1 ? Sheet.ABSENT : -100 + 100L * row);
            setText(Columns.ID, row, ("car" + row).getBytes(ISO_8859_1));
            setText(Columns.LIST, row, Member.newBuilder().addTags("a").build().toByteArray());
        }
        String scales = "000e" + "8202c701" + "0006" + "0008" + "010000";
        String legend = "9870" + scales + "03636172" + "01034a0161";
        String run = "0309" + "000706" + "30" + "0100034a0161" + "31" + "32";

        assertThat(HexFormat.of().formatHex(writer.encode(sheet).whole().toByteArray()))
                .isEqualTo(legend + run);
    }

    private void readWhole(byte[] whole, long known) {
        Cursor in = cursor(whole);
        reader.read(Legend.read(in, known), in, read);
    }

    private static Cursor cursor(byte[] bytes) {
        return new Cursor().open(bytes, 0, bytes.length);
    }

    private void fill(Random random, int rows) {
        sheet.clear();
        sheet.add(rows);
        for (int column : new int[] {0, 1, 2, 5, 9, Columns.ID, Columns.LIST, Columns.PAYLOAD, 17, 63}) {
            double share = new double[] {0, 0.1, 0.9, 1, 1}[random.nextInt(5)];
            LongSupplier numbers = numbers(random);
            int variety = 1 << random.nextInt(10);
            for (int row = 0; row < rows; row++) {
                if (random.nextDouble() >= share) {
                    sheet.set(column, row, Sheet.ABSENT);
                } else if (Columns.has(Columns.TEXTS, column)) {
                    setText(column, row, text(random, column, variety));
                } else {
                    sheet.set(column, row, numbers.getAsLong());
                }
            }
        }
    }

    private static LongSupplier numbers(Random random) {
        long base = random.nextLong() >> random.nextInt(Long.SIZE);
        long step = (long) Math.pow(random.nextInt(4) == 0 ? 5 : 10, random.nextInt(10));
        long span = -1L >>> random.nextInt(Long.SIZE);
        long[] edges = {Long.MIN_VALUE + 1, -1, 0, Long.MAX_VALUE};
        return switch (random.nextInt(5)) {
            case 0 -> () -> base;
            case 1 -> () -> edges[random.nextInt(edges.length)];
            case 2 -> () -> random.nextBoolean() ? base : base + span;
            default -> () -> base + (random.nextLong() & span) * step;
        };
    }

    private static byte[] text(Random random, int column, int variety) {
        var list = Member.newBuilder();
        for (int item = random.nextInt(4); item > 0; item--) {
            int number = random.nextInt(variety);
            list.addTags("x".repeat(number % 7 == 6 ? 130 : number % 7) + number);
        }
        return column == Columns.LIST
                ? list.build().toByteArray()
                : String.join("/fleet/", list.getTagsList()).getBytes(ISO_8859_1);
    }

    private void setText(int column, int row, byte[] text) {
        sheet.setText(column, row, text, 0, text.length);
    }

    private static List<Map<Integer, Object>> rows(Sheet sheet) {
        return IntStream.range(0, sheet.rows()).mapToObj(row -> row(sheet, row)).toList();
    }

    private static Map<Integer, Object> row(Sheet sheet, int row) {
        Map<Integer, Object> cells = new TreeMap<>();
        for (int column = 0; column < Columns.COUNT; column++) {
            long cell = sheet.get(column, row);
            if (cell != Sheet.ABSENT && Columns.has(Columns.TEXTS, column)) {
                cells.put(column, new String(sheet.texts(), Sheet.textStart(cell), Sheet.textLength(cell), ISO_8859_1));
            } else if (cell != Sheet.ABSENT) {
                cells.put(column, cell);
            }
        }
        return cells;
    }
}
