package io.starling.client.internal.writes;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.rows.Columns;
import io.starling.api.rows.FieldSet;
import io.starling.api.rows.WriteRows;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Tags;
import io.starling.api.v1.Write;
import java.util.BitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DroppedWritesTest {
    private enum Kind {
        REPORT,
        TAGS,
        FIELDS,
        REMOVAL,
        CLAIM,
        RELEASE
    }

    private final DroppedWrites dropped = new DroppedWrites(1 << 20, 0);

    @ParameterizedTest
    @CsvSource({
        "REPORT, REPORT, 5, true",
        "REPORT, REPORT, 4, false",
        "REPORT, TAGS, 6, true",
        "TAGS, REPORT, 6, false",
        "TAGS, REMOVAL, 6, true",
        "REMOVAL, TAGS, 6, false",
        "FIELDS, TAGS, 6, false",
        "TAGS, FIELDS, 6, false",
        "FIELDS, REPORT, 6, false",
        "REPORT, FIELDS, 6, true",
        "FIELDS, FIELDS, 4, false",
        "FIELDS, FIELDS, 6, true",
        "FIELDS, REMOVAL, 6, true",
        "CLAIM, CLAIM, 5, true",
        "CLAIM, RELEASE, 6, false",
        "CLAIM, REPORT, 6, false",
        "REPORT, CLAIM, 6, false"
    })
    void onlyAWriteThatLeavesNothingMissingMakesOneGood(Kind first, Kind second, int seq, boolean makesGood) {
        drop(writes(first, 10_000, 5), 0);
        dropped.onSettled(writes(second, 10_000, seq), 0, 9_999);
        assertThat(dropped.ageNanos(0)).isPositive();
        dropped.onSettled(writes(second, 10_000, seq), 9_999, 10_000);
        assertThat(dropped.ageNanos(0) == 0).isEqualTo(makesGood);
    }

    @Test
    void aWriteLapsesTenSecondsAfterItsLastAttempt() {
        drop(writes(Kind.REPORT, 1, 5), 0);
        drop(writes(Kind.REPORT, 1, 5), SECONDS.toNanos(8));
        assertThat(dropped.ageNanos(SECONDS.toNanos(18))).isGreaterThanOrEqualTo(SECONDS.toNanos(10));
        assertThat(dropped.ageNanos(SECONDS.toNanos(19))).isZero();
    }

    @Test
    void thoseThatFindNoRoomAreMissingUntilTheyLapse() {
        drop(writes(Kind.REPORT, 100_000, 5), 0);
        dropped.onSettled(writes(Kind.REPORT, 100_000, 6), 1, 100_000);
        assertThat(dropped.ageNanos(SECONDS.toNanos(10))).isPositive();
        assertThat(dropped.ageNanos(SECONDS.toNanos(11))).isZero();
    }

    @ParameterizedTest
    @CsvSource({"REPORT", "FIELDS"})
    void reportsWithFieldsNeedNoMoreRoom(Kind kind) {
        drop(writes(kind, 20_000, 5), 0);
        dropped.onSettled(writes(kind, 20_000, 6), 0, 20_000);
        assertThat(dropped.ageNanos(0)).isZero();
    }

    @Test
    void aWriteThatWasNeverSentIsMissingUntilANodeHasTakenItOver() {
        drop(writes(Kind.REMOVAL, 3, 5), 0);

        assertThat(dropped.toHandOver())
                .hasValueSatisfying(some -> assertThat(some.writes).hasSize(3));
        assertThat(dropped.ageNanos(0)).isPositive();
        dropped.toHandOver().ifPresent(dropped::onHandedOver);
        assertThat(dropped.ageNanos(0)).isZero();
    }

    @Test
    void aNodeGetsUnsentWritesOnlyOnceTheyAreAllThatIsMissing() {
        var roomy = new DroppedWrites(64 << 20, 0);
        roomy.add(writes(Kind.TAGS, 200_000, 5), 0, 200_000, false, 0, 0);
        assertThat(roomy.toHandOver()).isEmpty();

        roomy.onSettled(writes(Kind.TAGS, 200_000, 6), 3, 200_000);

        assertThat(roomy.toHandOver())
                .hasValueSatisfying(some -> assertThat(some.writes).hasSize(3));
        roomy.toHandOver().ifPresent(roomy::onHandedOver);
        assertThat(roomy.ageNanos(0)).isZero();
    }

    private void drop(Submission writes, long nowNanos) {
        dropped.add(writes, 0, writes.size(), false, nowNanos, nowNanos);
    }

    private static Submission writes(Kind kind, int objects, long seq) {
        var page = new WritePage(objects, unread -> {});
        byte[] text = (kind == Kind.TAGS
                        ? Tags.newBuilder().addValues("free")
                        : Write.newBuilder().setMark(Mark.newBuilder().setKey(kind.name())))
                .build()
                .toByteArray();
        for (int object = 0; object < objects; object++) {
            int row = page.add(2L * object);
            page.sheet.set(Columns.SEQ, row, seq);
            switch (kind) {
                case REPORT -> {}
                case TAGS -> page.sheet.setText(Columns.LIST, row, text, 0, text.length);
                case FIELDS -> new FieldSet().write(page.sheet, row);
                case REMOVAL -> page.sheet.set(Columns.KIND, row, Write.Op.REMOVE_VALUE);
                case CLAIM, RELEASE -> {
                    page.sheet.set(Columns.KIND, row, WriteRows.OTHER);
                    page.sheet.setText(Columns.PAYLOAD, row, text, 0, text.length);
                }
            }
            page.complete();
        }
        return new Submission(page, new BitSet(), results -> {}, 0);
    }
}
