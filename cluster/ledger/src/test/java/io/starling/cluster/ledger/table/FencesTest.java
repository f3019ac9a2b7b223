package io.starling.cluster.ledger.table;

import static io.starling.cluster.ledger.table.TestTable.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.TextFormat;
import io.starling.api.v1.FenceEvent;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.cluster.ledger.fences.TableFences;
import io.starling.cluster.rows.GrowthLimit;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FencesTest {
    private static final String RANK = "put{name:'rank' version:1 circle{lon:1 lat:1 meters:100}";
    private static final String INSIDE = " lon:1 lat:1";
    private static final String OUTSIDE = " lon:2 lat:2";

    private final FencedTable table = new FencedTable();

    @Test
    void everyFixOfOneRequestIsJudged() {
        change(table, RANK + "}");

        assertThat(write(
                        table,
                        "id:'a' seq:1" + OUTSIDE,
                        "id:'a' seq:2" + INSIDE,
                        "id:'a' seq:4" + OUTSIDE,
                        "id:'a' seq:3" + INSIDE))
                .containsExactly("a 2 ENTER MOVED", "a 4 LEAVE MOVED");
    }

    @Test
    void lateTagsAndALateRemovalAreJudged() {
        change(table, RANK + "filter{all:'free'}}");

        assertThat(write(table, "id:'a' seq:3" + INSIDE)).isEmpty();
        assertThat(write(table, "id:'a' seq:1 tags{values:'free'}" + OUTSIDE, "id:'a' seq:2 op:REMOVE"))
                .containsExactly("a 3 ENTER FILTER", "a 3 LEAVE FILTER");
    }

    @Test
    void aRepeatOrALateCopyChangesNoFence() {
        String other = RANK + "cross:true}";
        change(table, RANK + "}", RANK + "}", other, "delete{name:'rank' version:2}", RANK + "}");
        assertThat(table.results)
                .extracting(FenceResult::getOutcome)
                .containsExactly(
                        Outcome.APPLIED, Outcome.DUPLICATE, Outcome.SUPERSEDED, Outcome.APPLIED, Outcome.SUPERSEDED);

        table.reload();
        pass(29 * 86_400 * SECOND);
        change(table, RANK + "}");
        assertThat(table.results.get(0).getVersion()).isEqualTo(2);

        pass(86_400 * SECOND);
        change(table, RANK + "}");
        assertThat(table.results.get(0).getOutcome()).isEqualTo(Outcome.APPLIED);
        assertThat(table.catalog.editions.all()).hasSize(1);
    }

    @Test
    void anOutageEmptiesNoQueueThoughOldFixesFollowIt() {
        change(table, RANK + "}");
        long start = table.rows.snapshot / 1000;
        write(table, "id:'a' seq:1 ttl_seconds:0.1" + INSIDE, "id:'b' seq:1 ttl_seconds:0.1" + INSIDE);

        long outage = 60 * SECOND + 200_000;
        table.take(table.after(outage).setDownMicros(outage).build(), List.of(), List.of());
        write(table, "id:'a' seq:2 ttl_seconds:0.1 fix_time:" + (start + 5000) + INSIDE, "id:'a' seq:3" + INSIDE);

        assertThat(table.events).hasSize(2);
        assertThat(pass(100_000)).containsExactly("b 1 LEAVE EXPIRED");
    }

    @Test
    void oneWhoGoesBeforeItsDwellGetsItOnlyByComingBack() {
        change(table, RANK + "dwell_seconds:10 leave_after_seconds:60}");
        write(table, "id:'passing' seq:1" + INSIDE, "id:'passing' seq:2" + OUTSIDE);
        write(table, "id:'stray' seq:1" + INSIDE, "id:'stray' seq:2" + OUTSIDE);
        write(table, "id:'off' seq:1 ttl_seconds:1" + INSIDE, "id:'quiet' seq:1 ttl_seconds:1" + INSIDE);

        assertThat(pass(20 * SECOND)).isEmpty();
        assertThat(write(table, "id:'stray' seq:3" + INSIDE, "id:'quiet' seq:2" + INSIDE))
                .containsExactly("stray 3 DWELL MOVED", "quiet 2 DWELL MOVED");
        assertThat(pass(60 * SECOND)).containsExactly("passing 2 LEAVE MOVED", "off 1 LEAVE EXPIRED");
    }

    @Test
    void whatAChangeMakesDueComesInItsStepWithOrWithoutARepeatedWrite() {
        change(table, RANK + "leave_after_seconds:60}");
        write(table, numbered(4, "id:'%d' seq:1" + INSIDE));
        write(table, "id:'2' seq:2" + OUTSIDE, "id:'3' seq:2" + OUTSIDE);
        pass(20 * SECOND);

        List<FenceEvent> events = table.take(
                table.after(1000).build(),
                List.of(parse(RANK.replace("version:1", "version:2") + "dwell_seconds:10 leave_after_seconds:10}")),
                List.of(TestTable.parse("id:'0' seq:1" + INSIDE), TestTable.parse("id:'2' seq:2" + OUTSIDE)));

        assertThat(table.outcomes).containsOnly(Outcome.DUPLICATE);
        assertThat(told(events))
                .containsExactlyInAnyOrder("0 1 DWELL MOVED", "1 1 DWELL MOVED", "2 2 LEAVE MOVED", "3 2 LEAVE MOVED");
    }

    @Test
    void aLineCrossesThe180thMeridianTheShortWay() {
        change(
                table,
                "put{name:'date' version:1 cross:true circle{lon:180 lat:10 meters:100}}",
                "put{name:'greenwich' version:1 cross:true circle{lon:0 lat:10 meters:100}}");

        assertThat(write(
                        table,
                        "id:'a' seq:1 lon:179.9 lat:9.9",
                        "id:'a' seq:2 lon:-179.9 lat:10.1",
                        "id:'a' seq:3 lon:-180 lat:10"))
                .containsExactly("a 2 CROSS MOVED", "a 3 ENTER MOVED");
        assertThat(table.events).extracting(FenceEvent::getFence).containsOnly("date");
    }

    @Test
    void aRestoreKeepsTheQueueAndMakesNoEnter() {
        change(table, RANK + "}");
        write(table, "id:'c' seq:1 ttl_seconds:30" + INSIDE, "id:'b' seq:1" + INSIDE);
        write(table, "id:'d' seq:1" + INSIDE, "id:'a' seq:1" + INSIDE);
        List<Write> backup =
                table.rows.backup().stream().map(TestTable::restoring).toList();

        var other = new FencedTable();
        other.rows.snapshot += 3600 * SECOND;
        change(other, RANK + "}");
        write(
                other,
                "id:'new' seq:1" + INSIDE,
                "id:'b' seq:2" + INSIDE,
                "id:'d' seq:2" + OUTSIDE,
                "id:'d' seq:3" + INSIDE);

        assertThat(other.take(other.after(1000).build(), List.of(), backup)).isEmpty();
        assertThat(write(other, "id:'c' seq:2" + INSIDE)).isEmpty();
        TableFences fences = other.rows.table.fences;
        assertThat(fences.arrivals(Objects.requireNonNull(fences.named("rank"))))
                .map(arrival -> other.rows
                        .table
                        .stored(arrival.slot(), other.rows.snapshot)
                        .getId())
                .containsExactly("c", "b", "a", "new", "d");
        write(other, "id:'c' seq:3" + OUTSIDE);
        assertThat(Iterables.getLast(other.events).getEntered())
                .isEqualTo(table.events.get(0).getTime());
    }

    @Test
    void anEventHasTheFixTimeThatWasSentWhateverTheClocks() {
        change(table, RANK + "}");
        long sent = table.rows.snapshot / 1000 - 3_600_000;

        table.take(
                table.after(1000).setClockGapMicros(3600 * SECOND).build(),
                List.of(),
                List.of(TestTable.parse("id:'a' seq:1 ttl_seconds:30 fix_time:" + sent + INSIDE)));

        assertThat(table.events).extracting(FenceEvent::getTime).containsExactly(sent);
    }

    @Test
    void newTagsCannotFillTheMemoryWithVisits() {
        long ceiling = 1 << 20;
        table.rows.limit = GrowthLimit.of(ceiling, true);
        change(table, numbered(100, RANK.replace("rank", "%d") + "filter{all:'free'}}"));
        write(table, numbered(1000, "id:'%d' seq:1" + INSIDE));

        write(table, numbered(1000, "id:'%d' seq:2 tags{values:'free'}" + INSIDE));

        assertThat(table.rows.table.weight()).isBetween(ceiling, ceiling * 5 / 4);
    }

    @Test
    void aVisitorIsNotForgotten() {
        change(table, RANK + "leave_after_seconds:1000}");
        write(table, "id:'a' seq:1 ttl_seconds:1" + INSIDE);
        pass(100 * SECOND);

        write(table, "op:FORGET forget{gone_seconds:60}", "id:'b' seq:7" + OUTSIDE);

        assertThat(pass(1000 * SECOND)).containsExactly("a 1 LEAVE EXPIRED");
    }

    @Test
    void tooManyVisitsWaitOrAreRefusedUntilTheirFencesGo() {
        long ceiling = 1 << 20;
        table.rows.limit = GrowthLimit.of(ceiling, true);
        write(table, numbered(1000, "id:'%d' seq:1" + INSIDE));
        change(table, numbered(100, RANK.replace("rank", "%d") + "}"));

        write(table, numbered(1000, "id:'%d' seq:2" + INSIDE));
        assertThat(table.outcomes).contains(Outcome.APPLIED, Outcome.REFUSED);
        assertThat(table.rows.laterMayFit)
                .as("whether a report outside the fences may apply")
                .isTrue();
        IntStream.range(0, 100).forEach(i -> pass(SECOND));
        assertThat(table.rows.table.weight()).isLessThan(ceiling * 5 / 4);

        change(table, numbered(100, "delete{name:'%d' version:2}"));
        IntStream.range(0, 1000).forEach(i -> pass(SECOND));
        assertThat(table.events).hasSize(2 * 100 * 1000);
        assertThat(table.rows.table.fences.bytes()).isLessThan(40_000);
        write(table, numbered(1000, "id:'%d' seq:3" + INSIDE));
        assertThat(table.outcomes).containsOnly(Outcome.APPLIED);
    }

    private static String[] numbered(int count, String format) {
        return IntStream.range(0, count).mapToObj(format::formatted).toArray(String[]::new);
    }

    private List<String> pass(long micros) {
        return told(table.take(table.after(micros).build(), List.of(), List.of()));
    }

    private static List<String> write(FencedTable to, String... writes) {
        return told(to.take(
                to.after(1000).build(),
                List.of(),
                Stream.of(writes).map(TestTable::parse).toList()));
    }

    private static void change(FencedTable of, String... ops) {
        of.take(of.after(1000).build(), Stream.of(ops).map(FencesTest::parse).toList(), List.of());
    }

    private static FenceOp parse(String text) {
        try {
            return TextFormat.parse(text, FenceOp.class);
        } catch (TextFormat.ParseException e) {
            throw new IllegalArgumentException(text, e);
        }
    }

    private static List<String> told(List<FenceEvent> events) {
        return events.stream()
                .map(event -> event.getId() + " " + event.getSeq() + " " + event.getKind() + " " + event.getReason())
                .toList();
    }
}
