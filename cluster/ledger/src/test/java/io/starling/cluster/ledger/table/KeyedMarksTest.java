package io.starling.cluster.ledger.table;

import static io.starling.api.v1.Outcome.APPLIED;
import static io.starling.api.v1.Outcome.CONFLICT;
import static io.starling.api.v1.Outcome.INVALID;
import static io.starling.cluster.ledger.table.TestTable.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Write;
import io.starling.cluster.env.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What claims and releases are told, when they come again or share a key. */
class KeyedMarksTest {
    private static final String REPORT = "id:'car' lon:1 lat:1 seq:";
    private static final String MARK = "id:'car' op:MARK ";
    private static final String CLAIM = MARK + "ttl_seconds:300 mark{add:'claimed' holder:'%s' key:'%s'}";
    private static final String RELEASE = MARK + "mark{drop:'claimed' holder:'%s' key:'%s'}";

    private final FencedTable steps = new FencedTable();
    private final TestTable table = steps.rows;

    @Test
    void onlyAMarkWithoutAHolderMayComeBeforeItsObject() {
        assertThat(table.write(CLAIM.formatted("ride", 1), MARK + "mark{add:'banned' key:'2'}"))
                .containsExactly(CONFLICT, APPLIED);
    }

    @Test
    void onlyAClaimAndItsOwnReleaseShareAKeyAlsoAfterARestore() {
        table.write(REPORT + 1, CLAIM.formatted("ride", 1), RELEASE.formatted("other", 2));
        var restored = new TestTable();
        restored.snapshot = table.snapshot;
        restored.apply(table.backup().stream().map(TestTable::restoring).toList());

        for (TestTable each : List.of(table, restored)) {
            assertThat(each.write(
                            RELEASE.formatted("other", 1), RELEASE.formatted("ride", 1), CLAIM.formatted("other", 2)))
                    .containsExactly(INVALID, APPLIED, INVALID);
        }
    }

    @Test
    void theRetryOfARenewalWithFieldsIsToldTheFirstExpiry() {
        String renewal = MARK + "ttl_seconds:3 mark{renew:true holder:'ride' key:'2' set_fields{key:'eta' value:4}}";
        Result first =
                table.results(REPORT + 1, CLAIM.formatted("ride", 1), renewal).get(2);
        table.reload();

        assertThat(table.results(renewal)).containsExactly(first);
    }

    @ParameterizedTest(name = "first in format {0}, and again in {1}")
    @CsvSource({"5, 6", "6, 5"})
    void aReleaseAppliesOnceThroughAnUpgrade(int first, int again) {
        table.format = Level.FIVE;
        table.write(REPORT + 1, CLAIM.formatted("ride", 1));
        table.format = first;
        Result released = table.results(RELEASE.formatted("ride", 1), CLAIM.formatted("ride", 2))
                .get(0);
        table.format = again;

        assertThat(released.outcome()).isEqualTo(APPLIED);
        assertThat(table.results(RELEASE.formatted("ride", 1))).containsExactly(released);
        assertThat(table.object("car").getMarksList()).containsExactly("claimed");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void everyReplyIsTheModelsThroughRandomOutages(long seed) {
        var random = new SplittableRandom(seed);
        var model = new PlainTable();
        List<Write> marks = new ArrayList<>();
        for (int seq = 1; seq < 1500; seq++) {
            boolean down = random.nextInt(5) == 0;
            // Cuts may also go on during an outage.
            boolean cuts = !down || random.nextBoolean();
            for (int left = cuts ? random.nextInt(down ? 500 : 100) : 1; left > 0; left--) {
                long micros = random.nextLong(1, (cuts ? 1 : 1000) * SECOND);
                steps.take(steps.after(micros).setDownMicros(down ? micros : 0).build(), List.of(), List.of());
                model.rest(down ? micros : 0);
                model.reach(table.snapshot);
            }
            marks.add(TestTable.parse(mark(random)));
            Write write = switch (random.nextInt(5)) {
                case 0 -> TestTable.parse(REPORT + seq + " ttl_seconds:200");
                case 1, 2 -> marks.get(Math.max(0, marks.size() - random.nextInt(1, 40)));
                default -> marks.get(marks.size() - 1);
            };

            assertThat(table.apply(List.of(write)).get(0).withoutError())
                    .as("write %d: %s", seq, write)
                    .isEqualTo(model.apply(write, table.snapshot));
            if (random.nextInt(20) == 0) {
                table.reload();
            }
        }
    }

    private static String mark(SplittableRandom random) {
        int holder = random.nextInt(2);
        int key = random.nextInt(20);
        return switch (random.nextInt(7)) {
            case 0 -> MARK + "mark{drop:'claimed' key:'%d'}".formatted(key);
            case 1 -> MARK + "ttl_seconds:100 mark{renew:true holder:'%d'}".formatted(holder);
            case 2 ->
                MARK + "ttl_seconds:100 mark{renew:true drop:'offered' holder:'%d' key:'%d'}".formatted(holder, key);
            case 3, 4 -> RELEASE.formatted(holder, key);
            default -> CLAIM.formatted(holder, key);
        };
    }
}
