package io.starling.cluster.writes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.starling.api.Cursor;
import io.starling.api.rows.Columns;
import io.starling.api.rows.FieldSet;
import io.starling.api.rows.RunWriter;
import io.starling.api.rows.Sheet;
import io.starling.api.rows.WriteRows;
import io.starling.api.v1.Forget;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteDetail;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.port.Encodings;
import io.starling.cluster.port.Writes;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.tickets.FailedRow;
import io.starling.cluster.wire.CutNotice;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackedRequestsTest {
    private static final long NOW_MILLIS = 1_800_000_000_000L;
    private static final long ABSENT = Sheet.ABSENT;

    /** For each column of numbers, a usual value and then those at and beyond its limits. */
    private static final long[][] VALUES = {
        {ABSENT, 0, 1, 2, 3, 4, 5, WriteRows.OTHER, -1, 1L << 32},
        {ABSENT},
        {ABSENT, 0, -1, Long.MAX_VALUE},
        {7, ABSENT, 0, -1, Long.MAX_VALUE},
        {134_049_001, ABSENT, 1_800_000_000, -1_800_000_000, 1_800_000_001, 1L << 32},
        {525_200_003, ABSENT, 900_000_000, -900_000_001, 1L << 32},
        {12_500_001, ABSENT, 0, -1, -1_000_000, 2_000_000_000, 2_000_000_001, 1L << 40},
        {-1, ABSENT, 0, 1_800_000_000, -1_799_999_999, 1_800_000_001, -1_800_000_001, 1L << 32},
        {30_000_001, ABSENT, 0, 1, -1, 315_360_000_000_000L, 315_360_000_000_001L},
        {ABSENT, NOW_MILLIS, 0, -1, NOW_MILLIS / 1000, NOW_MILLIS * 1000, Long.MAX_VALUE}
    };

    private final Packer packer = new Packer(1);
    private final Sheet sheet = new Sheet();

    /** What the ledger and the caller get. */
    private record Packed(List<FailedRow> rows, List<Integer> writes, List<WriteDetail> errors) {}

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void aRowIsJudgedAndStoredAsTheWriteThatItStandsFor(long seed) {
        var random = new Random(seed);
        IntStream.range(0, 3000).forEach(row -> addAny(random));
        assertJudgedAsSpelled();
    }

    @ParameterizedTest(name = "one in {0}")
    @ValueSource(ints = {2, 20})
    void soAreItsFields(int oneIn) {
        var random = new Random(oneIn);
        List<String> names = List.of(
                "\n\1a\n\1b", "\n\1b\n\1a", "\n\1a\n\1a", "\n\0\n\1a", "\n\1a\n\1é", "\n\1a", "\n\1a\22\1b", "");
        long[] cells = {
            FieldSet.cellOf(1), Double.doubleToLongBits(1), Double.doubleToLongBits(Double.NaN), -1L << 52, Sheet.ABSENT
        };
        for (int row = 0; row < 3000; row++) {
            addAny(random);
            if (random.nextInt(oneIn) == 0) {
                setText(Columns.FIELD_NAMES, row, names.get(pick(random, names.size())));
                sheet.set(Columns.FIRST_VALUE, row, cells[pick(random, cells.length)]);
                sheet.set(Columns.FIRST_VALUE + 1, row, cells[pick(random, cells.length)]);
            }
        }
        assertJudgedAsSpelled();
    }

    private void assertJudgedAsSpelled() {
        var spelled = UnknownFieldSet.newBuilder();
        IntStream.range(0, 3000)
                .forEach(row -> spelled.mergeLengthDelimitedField(
                        WriteRequest.WRITES_FIELD_NUMBER, WriteRows.spell(sheet, row)));

        Packed packed = pack(packed(whole()));

        assertThat(packed)
                .isEqualTo(pack(Writes.of(WriteRequest.newBuilder()
                        .setUnknownFields(spelled.build())
                        .build())));
        assertThat(packed.rows.size()).isBetween(1000, 2500);
    }

    @Test
    void aDamagedRequestIsTurnedAwayOrGetsAnOutcomeForEachRow() {
        var random = new Random(4);
        IntStream.range(0, 6).forEach(row -> addAny(random));
        int unreadable = 0;
        for (int attempt = 0; attempt < 5000; attempt++) {
            byte[] bytes = whole().toByteArray();
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            Writes request;
            try {
                request = packed(ByteString.copyFrom(bytes));
            } catch (Cursor.Broken turnedAway) {
                continue;
            }
            Packed packed = pack(request);
            assertThat(packed.rows.size() + packed.errors.size()).isEqualTo(request.count());
            unreadable +=
                    packed.errors.stream().anyMatch(error -> error.getError().startsWith("packed cannot")) ? 1 : 0;
        }
        assertThat(unreadable).isPositive();
    }

    @Test
    void aCallerCanSendNeitherHandlesNorEndlessRows() {
        sheet.add(WriteRows.MOST_ROWS + 1);
        assertThatThrownBy(() -> packed(whole())).hasMessageContaining("over 8192 rows");
        sheet.clear();
        sheet.set(Columns.HANDLE, sheet.add(), 0);
        assertThatThrownBy(() -> packed(whole())).hasMessageContaining("column 1 ");
    }

    @Test
    void packingHidesNoAdminOp() {
        addOther(Write.newBuilder()
                .setOp(Write.Op.FORGET)
                .setForget(Forget.newBuilder().setGoneSeconds(60)));
        addOther(mark());
        Writes request = packed(whole());

        assertThat(request.restrict()).isTrue();
        assertThat(pack(request).writes).containsExactly(1);
    }

    @Test
    void aReplyNamesEachRunOfEqualOutcomesOnce() throws IOException {
        sheet.add(1000);
        var outcomes = new EncodedReply(packed(whole()), () -> 0);
        IntStream.range(0, 1000)
                .forEach(index -> outcomes.set(
                        index, index == 10 ? Outcome.DUPLICATE_VALUE : Outcome.APPLIED_VALUE, index < 999 ? 5 : 6));

        WriteReply reply = WriteReply.parseFrom(outcomes.finish());

        assertThat(reply.getRepeatsList()).containsExactly(10, 1, 988, 1);
        assertThat(reply.getOutcomesValueList()).containsExactly(1, 2, 1, 1);
        assertThat(reply.getSnapshotsList()).containsExactly(5L, 5L, 5L, 6L);
    }

    private Packed pack(Writes request) {
        var reply = new EncodedReply(request, () -> 0);
        var cut = CutNotice.newBuilder().setSnapshot(NOW_MILLIS * 1000).build();
        List<SortedRows> pieces =
                packer.pack(request, true, cut, new Packers.Bounds(1000, 1 << 20), new RequestRows(), reply);
        return new Packed(
                pieces.stream().flatMap(piece -> piece.pick(Masks.ALL).stream()).toList(),
                pieces.stream()
                        .flatMap(piece -> IntStream.range(0, piece.count()).mapToObj(piece::write))
                        .toList(),
                Encodings.parse(WriteReply.parser(), reply.finish()).getDetailsList());
    }

    private ByteString whole() {
        return new RunWriter().encode(sheet).whole();
    }

    private static Writes packed(ByteString rows) {
        return Writes.of(WriteRequest.newBuilder().setPacked(rows).build());
    }

    private static Write.Builder mark() {
        return Write.newBuilder()
                .setOp(Write.Op.MARK)
                .setId("car")
                .setMark(Mark.newBuilder().addAdd("x").setKey("k"));
    }

    private void addOther(Write.Builder write) {
        int row = sheet.add();
        sheet.set(Columns.KIND, row, WriteRows.OTHER);
        setText(Columns.PAYLOAD, row, write.build().toByteString().toString(ISO_8859_1));
    }

    private void addAny(Random random) {
        if (random.nextInt(20) == 0) {
            addOther(mark());
            return;
        }
        int row = sheet.add();
        boolean removes = random.nextInt(10) == 0;
        for (int column = 0; column <= (removes ? Columns.SEQ : Columns.FIX_MILLIS); column++) {
            sheet.set(column, row, VALUES[column][pick(random, VALUES[column].length)]);
        }
        List<String> ids = List.of("car-" + row, "", "x".repeat(64), "x".repeat(65), "caré");
        setText(Columns.ID, row, ids.get(pick(random, ids.size())));
        List<String> tags = List.of("\n\1b\n\1a\n\1b", "", "\n\0", "\n\1é", "\22\1a", "\n\1a".repeat(65));
        if (removes) {
            sheet.set(Columns.KIND, row, Write.Op.REMOVE_VALUE);
        } else if (random.nextBoolean()) {
            setText(random.nextInt(50) == 0 ? Columns.PAYLOAD : Columns.LIST, row, tags.get(pick(random, tags.size())));
        }
    }

    private static int pick(Random random, int choices) {
        return random.nextInt(8) == 0 ? random.nextInt(choices) : 0;
    }

    private void setText(int column, int row, String bytes) {
        sheet.setText(column, row, bytes.getBytes(ISO_8859_1), 0, bytes.length());
    }
}
