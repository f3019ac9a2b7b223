package io.starling.cluster.ledger.table;

import static com.google.common.base.Preconditions.checkState;
import static io.starling.cluster.ledger.table.TestTable.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.StoredObject;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A write that comes again must not do more than it did the first time. */
class RepeatedWritesTest {
    private static final String REPORT = "id:'car' lon:1 lat:2 seq:";
    private static final String REMOVAL = "id:'car' op:REMOVE seq:";
    private static final String CLAIM =
            "id:'car' op:MARK ttl_seconds:30 mark{add:'claimed' holder:'ride' key:'k' condition{none:'claimed'}}";

    private final FencedTable steps = new FencedTable();
    private final TestTable table = steps.rows;

    @Test
    void aRemovalThatHasLostChangesNothingWhenItComesAgain() {
        table.write(REPORT + "4 tags{values:'taxi'}", CLAIM, REPORT + 5);
        checkState(table.write(REMOVAL + 5, REPORT + 6).equals(List.of(Outcome.SUPERSEDED, Outcome.APPLIED)));
        checkState(table.object("car").getMarksList().contains("claimed"));

        table.write(REMOVAL + 5);

        assertThat(table.object("car"))
                .extracting(StoredObject::getTagsList, StoredObject::getMarksList)
                .containsExactly(List.of("taxi"), List.of("claimed"));
    }

    @Test
    void theRetryOfAClaimGetsItsFirstOutcomeAfterALongOutage() {
        table.write(REPORT + 1, CLAIM);
        // Cuts go on while the voters run, though no gateway does.
        for (int second = 0; second < 660; second++) {
            steps.take(steps.after(SECOND).setDownMicros(SECOND).build(), List.of(), List.of());
        }
        checkState(table.object("car").getMarksList().contains("claimed"));

        assertThat(table.write(CLAIM)).containsAnyOf(Outcome.APPLIED, Outcome.DUPLICATE);
    }

    @Test
    void aForgottenObjectsTagsStayGoneWhenItsQueueIsReplayed() {
        String oldReport = REPORT + "3 tags{values:'free'} fix_time:" + table.snapshot / 1000;
        table.write(REMOVAL + 2, oldReport, REMOVAL + 4);
        table.snapshot += 100 * SECOND;
        table.write("op:FORGET forget{gone_seconds:60}");
        checkState(table.objects().isEmpty());
        table.write(REPORT + "5 fix_time:" + table.snapshot / 1000);

        table.write(REMOVAL + 2, oldReport);

        assertThat(table.object("car").getTagsList()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"0, 5", "5, 0", "5, 9"})
    void aRetryIsADuplicateThoughTheClocksGapHasChanged(int firstGap, int laterGap) {
        String report = REPORT + "1 fix_time:" + (table.snapshot - 20 * SECOND) / 1000;
        steps.take(steps.after(1000).setClockGapMicros(firstGap * SECOND).build(), List.of(), List.of());
        table.write(report);
        steps.take(steps.after(1000).setClockGapMicros(laterGap * SECOND).build(), List.of(), List.of());

        assertThat(table.write(report)).containsExactly(Outcome.DUPLICATE);
    }
}
