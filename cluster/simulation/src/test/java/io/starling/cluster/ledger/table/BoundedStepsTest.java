package io.starling.cluster.ledger.table;

import static io.starling.cluster.ledger.table.TestTable.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceDelete;
import io.starling.api.v1.FenceEvent;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.cluster.env.Level;
import io.starling.cluster.ledger.catalog.Catalog;
import io.starling.cluster.ledger.fences.TableFences;
import io.starling.cluster.rows.GrowthLimit;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.simulation.FenceInputs;
import io.starling.cluster.simulation.FenceOracle;
import io.starling.cluster.simulation.FieldInputs;
import io.starling.cluster.wire.Step;
import io.starling.model.FenceRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every step here is held to the bounds, and is also taken by a copy that keeps starting again from its image. */
class BoundedStepsTest {
    /** The budgets of rows, of chores and of objects near few fences, and the last object of each. */
    private static final int MOST_EVENTS = 4 * 16_384;

    private static final int MOST_PART_BYTES = 1 << 20;
    private static final long CEILING = 1 << 20;
    private static final String INSIDE = " lon:1 lat:1";

    private final FencedTable steady = new FencedTable();
    private final FencedTable restarted = new FencedTable();
    private int steps;

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void extremeFencesAndWritesMakeTheOraclesEventsInBoundedSteps(long seed) {
        int twins = 150;
        var random = new SplittableRandom(seed);
        var inputs = new FenceInputs(random, false);
        inputs.fields = new FieldInputs(seed);
        var oracle = new FenceOracle();
        for (int round = 0; round < 12; round++) {
            List<FenceOp> ops = changes(inputs, random);
            List<Write> writes = writes(inputs, random);
            Step step = steady.after(random.nextLong(1, 50_000)).build();

            take(step, twins(ops, twins), writes);

            oracle.step(step);
            oracle.change(ops);
            IntStream.range(0, writes.size())
                    .filter(i -> steady.outcomes.get(i) == Outcome.APPLIED)
                    .forEach(i -> oracle.apply(writes.get(i)));
        }
        settle();

        assertThat(steady.events.size()).isEqualTo(twins * oracle.events.size()).isGreaterThan(2 * MOST_EVENTS);
        assertThat(stories(
                        steady.events.stream().filter(event -> !event.getFence().contains("/"))))
                .isEqualTo(stories(oracle.events.stream()));
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void withTimersOutagesAndLittleMemoryEveryVisitStillEnds(long seed) {
        var random = new SplittableRandom(seed);
        var inputs = new FenceInputs(random, true);
        limitMemory();
        for (int round = 0; round < 20; round++) {
            long micros = random.nextLong(1, 300_000);
            Step.Builder step = steady.after(micros).setDownMicros(random.nextInt(10) == 0 ? micros : 0);

            take(
                    step.build(),
                    round % 4 == 0 ? twins(changes(inputs, random), 150) : List.of(),
                    writes(inputs, random));

            assertThat(steady.rows.table.weight()).isLessThan(CEILING * 3 / 2);
        }
        change(twins(deletions(6, "f"), 150));
        settle();

        assertThat(steady.events.size()).isGreaterThan(MOST_EVENTS);
        assertThat(kinds().keySet()).allMatch(kinds -> kinds.replace("C", "").matches("(ED?L)*"));
    }

    @Test
    void fixesThatAreAllSentAgainAndAgainGetAllTheirCrossings() {
        change(circles(500, fence -> fence.setCross(true)));
        List<Write> fixes = IntStream.rangeClosed(0, 300)
                .mapToObj(seq -> TestTable.parse("id:'shuttle' seq:" + seq + " lat:1 lon:" + seq % 2 * 2))
                .toList();

        IntStream.range(0, 12).forEach(round -> write(fixes));

        assertThat(steady.outcomes).doesNotContain(Outcome.REFUSED);
        assertThat(steady.events.size()).isEqualTo(300 * 500);
    }

    @Test
    void fourHoursOfFixesAmongAFewFencesApplyAtOnce() {
        change(circles(5, fence -> fence.setCross(true)));

        write(numbered(4 * 3600, "id:'phone' seq:%d" + INSIDE));

        assertThat(steady.outcomes).containsOnly(Outcome.APPLIED);
    }

    @Test
    void carsEnterAStadiumsFencesInTurnAndHoldUpNobodyElse() {
        change(circles(20_000, fence -> {}));
        change(circles(1, fence -> fence.setName("toll").getCircleBuilder().setLon(5)));
        var writes = new ArrayList<>(numbered(8, "id:'%d' seq:1" + INSIDE));
        for (int round = 0; round < 8; round++) {
            writes.add(TestTable.parse("id:'bystander" + round + "' seq:1 lon:5 lat:1"));
            write(writes);
            assertThat(Iterables.getLast(steady.outcomes)).isEqualTo(Outcome.APPLIED);
        }

        assertThat(fences().visitCount()).isEqualTo(8 * 20_001);
        restart();
    }

    @Test
    @ExpectedToFail(
            value = "crash-21: each shard has a budget of its own, so one step of all makes over a million events",
            withExceptions = AssertionError.class)
    void aCrowdInAllShardsMakesNoStepThatTakesSeconds() {
        steady.take(steady.after(1000).build(), circles(20_000, fence -> {}), List.of());

        List<FenceEvent> ofOneShard =
                steady.take(steady.after(1000).build(), List.of(), numbered(500, "id:'%d' seq:1" + INSIDE));

        assertThat(ofOneShard.size() * Shards.COUNT).isLessThan(250_000);
    }

    @Test
    void marksExpireOnTimeAndTheVisitsBetweenThemAreRecordedLater() {
        write(numbered(400, "id:'%d' seq:1" + INSIDE));
        write(numbered(400, "id:'%d' op:MARK ttl_seconds:10 mark{add:'paused' key:'a'}"));
        write(numbered(400, "id:'%d' op:MARK ttl_seconds:11 mark{add:'booked' key:'b'}"));
        change(circles(200, fence -> fence.getFilterBuilder().addNone("paused").addAll("booked")));

        pass(10 * SECOND);
        long expired = steady.rows.snapshot / 1000;
        assertThat(fences().isSettled(Objects.requireNonNull(fences().named("0"))))
                .isFalse();
        pass(SECOND);
        assertThat(steady.rows.table.labels(399).hasMarks()).isFalse();
        settle();

        assertThat(kinds()).isEqualTo(Map.of("EL", 400 * 200L));
        assertThat(steady.events.stream().map(FenceEvent::getTime).distinct()).containsExactly(expired, expired + 1000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void marksThatEndDoNotFillTheMemoryWithVisits(boolean released) {
        limitMemory();
        write(numbered(500, "id:'%d' seq:1" + INSIDE));
        write(numbered(500, "id:'%d' op:MARK ttl_seconds:10 mark{add:'paused' holder:'h' key:'a'}"));
        change(circles(100, fence -> fence.getFilterBuilder().addNone("paused")));

        if (released) {
            write(numbered(500, "id:'%d' op:MARK mark{drop:'paused' holder:'h' key:'b'}"));
            assertThat(steady.outcomes).containsOnly(Outcome.APPLIED);
        }
        IntStream.range(0, 40).forEach(second -> pass(SECOND));
        assertThat(steady.rows.table.weight()).isBetween(CEILING, CEILING * 5 / 4);

        change(deletions(95, ""));
        settle();
        assertThat(kinds()).isEqualTo(Map.of("EL", 500 * 95L, "E", 500 * 5L));
    }

    @Test
    void aRecoveredTableMeetsItsFencesInBoundedSteps() {
        write(numbered(400, "id:'%d' seq:1" + INSIDE));
        var elsewhere = new FencedTable();
        elsewhere.take(elsewhere.after(1).build(), circles(200, fence -> {}), List.of());
        Catalog catalog = elsewhere.catalog;
        for (FencedTable copy : List.of(steady, restarted)) {
            copy.catalog = catalog;
            copy.rows.table.fences.leapTo(
                    catalog, catalog.editions.count(), copy.after(SECOND).build());
        }

        settle();

        assertThat(kinds()).isEqualTo(Map.of("E", 400 * 200L));
    }

    @Test
    void aVisitThatIsRecordedLaterGetsItsDwell() {
        write(numbered(400, "id:'%d' seq:1" + INSIDE));
        write(numbered(400, "id:'%d' op:MARK ttl_seconds:10 mark{add:'paused' key:'a'}"));
        write(numbered(400, "id:'%d' op:MARK ttl_seconds:12 mark{add:'booked' key:'b'}"));
        change(circles(
                200,
                fence -> fence.setDwellSeconds(1)
                        .getFilterBuilder()
                        .addNone("paused")
                        .addAll("booked")));

        pass(10 * SECOND);
        pass(2 * SECOND);
        settle();

        assertThat(kinds()).isEqualTo(Map.of("EDL", 400 * 200L));
    }

    @Test
    void aRecoveredTableTellsOfTheChannelsAndDeletionsThatItHasSkipped() {
        write(numbered(1, "id:'%d' seq:1" + INSIDE));
        var elsewhere = new FencedTable();
        for (String channel : List.of("first", "second")) {
            List<FenceOp> ops =
                    circles(3, fence -> fence.setVersion(channel.length()).setChannel(channel));
            change(ops);
            elsewhere.take(steady.after(1).build(), ops, List.of());
        }
        for (List<FenceOp> ops : List.of(
                circles(
                        2,
                        fence -> fence.setVersion(8).setChannel(fence.getName().equals("1") ? "third" : "second")),
                deletions(1, ""),
                circles(2, fence -> fence.setVersion(9).setChannel("third")))) {
            elsewhere.take(elsewhere.after(1).build(), ops, List.of());
        }
        elsewhere.reload();
        steady.events.clear();
        steady.channels.clear();
        for (FencedTable copy : List.of(steady, restarted)) {
            copy.catalog = elsewhere.catalog;
            copy.rows.table.fences.leapTo(
                    copy.catalog,
                    copy.catalog.editions.count(),
                    copy.after(SECOND).build());
        }
        restart();

        settle();

        assertThat(steady.events)
                .map(event -> event.getKind() + " " + event.getFence())
                .containsExactly("LEAVE 0", "LEAVE 1", "ENTER 1");
        assertThat(steady.channels).containsExactly("second", "second", "third");
    }

    @Test
    void aRecoveredTableEndsItsVisitsThoughTheCatalogHasForgottenTheirChannels() {
        for (FencedTable copy : List.of(steady, restarted)) {
            copy.take(
                    copy.after(1).setLevel(Level.SIX).build(), circles(100, fence -> fence.setChannel("a")), List.of());
            for (List<Write> some : Lists.partition(numbered(400, "id:'%d' seq:1" + INSIDE), 50)) {
                copy.take(copy.after(SECOND).setLevel(Level.SIX).build(), List.of(), some);
            }
        }
        var elsewhere = new FencedTable();
        for (String channel : List.of("a", "bb", "ccc")) {
            elsewhere.take(
                    elsewhere.after(1).build(),
                    circles(100, fence -> fence.setVersion(channel.length()).setChannel(channel)),
                    List.of());
        }
        elsewhere.take(elsewhere.after(1).build(), deletions(60, ""), List.of());
        elsewhere.take(elsewhere.after(FenceRules.DELETION_MICROS).build(), deletions(1, "other"), List.of());
        elsewhere.reload();
        steady.events.clear();
        steady.channels.clear();
        // The second comes before the first has been judged.
        for (int recovery = 0; recovery < 2; recovery++) {
            steady.reload();
            restart();
            for (FencedTable copy : List.of(steady, restarted)) {
                copy.catalog = elsewhere.catalog;
                copy.rows.table.fences.leapTo(
                        copy.catalog,
                        copy.catalog.editions.count(),
                        copy.after(SECOND).build());
            }
            pass(1);
        }

        settle();

        assertThat(IntStream.range(0, steady.events.size())
                        .mapToObj(index -> steady.events.get(index).getKind() + " " + steady.channels.get(index))
                        .collect(Collectors.groupingBy(each -> each, Collectors.counting())))
                .isEqualTo(Map.of("LEAVE a", 400 * 100L, "ENTER ccc", 400 * 40L));
    }

    @Test
    void visitsLackTheNamesOfTheirFencesUntilAStepOfLevelSix() {
        steady.take(steady.after(1).setLevel(Level.FIVE).build(), circles(1, fence -> {}), List.of());
        assertThat(steady.rows.table.fences.hasUnnamedVisits()).isFalse();
        steady.take(steady.after(1).setLevel(Level.FIVE).build(), List.of(), numbered(1, "id:'%d' seq:1" + INSIDE));
        steady.reload();
        assertThat(steady.rows.table.fences.hasUnnamedVisits()).isTrue();

        steady.take(steady.after(1).setLevel(Level.SIX).build(), List.of(), List.of());
        steady.reload();

        assertThat(steady.rows.table.fences.hasUnnamedVisits()).isFalse();
    }

    @Test
    void anObjectMeetsEndlessEditionsOfOneFenceInTurns() {
        write(numbered(1, "id:'%d' seq:1" + INSIDE));
        int editions = 3 * FenceRules.OVERLAPPING;

        change(circles(editions, fence -> {
            int number = Integer.parseInt(fence.getName());
            fence.setName("restless").setVersion(number + 1L).getCircleBuilder().setLon(1 + number % 2);
        }));
        write(numbered(1, "id:'%d' seq:2" + INSIDE));
        assertThat(steady.outcomes).containsExactly(Outcome.REFUSED);
        write(numbered(1, "id:'%d' seq:2" + INSIDE));

        assertThat(steady.outcomes).containsExactly(Outcome.APPLIED);
        assertThat(steady.events.size()).isEqualTo(editions);
    }

    @Test
    void tooManyFencesOnOneSpotOrOneLineAreInvalid() {
        change(circles(FenceRules.OVERLAPPING + 1, fence -> fence.setCross(true)));
        assertThat(steady.results.stream()
                        .filter(result -> result.getOutcome() != Outcome.APPLIED)
                        .map(FenceResult::getError))
                .singleElement()
                .asString()
                .contains("65536");
        change(circles(1, fence -> fence.setVersion(2).setCross(true)));
        assertThat(steady.results.get(0).getOutcome()).isEqualTo(Outcome.APPLIED);
        change(circles(
                1,
                fence -> fence.setName("next").setCross(true).getCircleBuilder().setLon(2)));

        write(Stream.of("id:'a' seq:1 lon:0 lat:1", "id:'a' seq:2 lon:3 lat:1")
                .map(TestTable::parse)
                .toList());
        assertThat(steady.outcomes).containsExactly(Outcome.APPLIED, Outcome.INVALID);
        write(List.of(TestTable.parse("id:'a' seq:2 lon:1.5 lat:1")));
        assertThat(steady.events.size()).isEqualTo(FenceRules.CROSSED);
    }

    private void take(Step step, List<FenceOp> ops, List<Write> writes) {
        List<FenceEvent> events = steady.take(step, ops, writes);
        assertThat(events.size()).as("events of step %d", step.getNumber()).isLessThanOrEqualTo(MOST_EVENTS);
        assertThat(restarted.take(step, ops, writes).equals(events))
                .as("step %d is alike", step.getNumber())
                .isTrue();
        assertThat(restarted.outcomes).isEqualTo(steady.outcomes);
        restarted.events.clear();
        if (++steps % (steps < 30 ? 5 : 40) == 0) {
            restart();
        }
    }

    private void restart() {
        TableImage.partsOf(restarted.rows.table)
                .forEach(part -> assertThat(part.getSerializedSize()).isLessThan(MOST_PART_BYTES));
        restarted.reload();
        assertThat(restarted.digest()).isEqualTo(steady.digest());
    }

    private void pass(long micros) {
        take(steady.after(micros).build(), List.of(), List.of());
    }

    private void write(List<Write> writes) {
        take(steady.after(1000).build(), List.of(), writes);
    }

    private void change(List<FenceOp> ops) {
        take(steady.after(1000).build(), ops, List.of());
    }

    private void settle() {
        do {
            pass(SECOND);
            assertThat(steps).isLessThan(5000);
        } while (fences().chores() > 0);
    }

    private TableFences fences() {
        return steady.rows.table.fences;
    }

    private void limitMemory() {
        steady.rows.limit = GrowthLimit.of(CEILING, true);
        restarted.rows.limit = steady.rows.limit;
    }

    /** How many pairs of an object and a fence have had each series of events, by their initials. */
    private Map<String, Long> kinds() {
        return FenceOracle.byPair(steady.events).values().stream()
                .map(pair -> pair.stream()
                        .map(event -> event.getKind().name().substring(0, 1))
                        .collect(Collectors.joining()))
                .collect(Collectors.groupingBy(kinds -> kinds, Collectors.counting()));
    }

    private static Map<String, List<FenceEvent>> stories(Stream<FenceEvent> events) {
        return FenceOracle.byPair(RandomFencesTest.withoutTimes(events.toList()));
    }

    private List<Write> writes(FenceInputs inputs, SplittableRandom random) {
        return Stream.generate(() -> inputs.write("o" + random.nextInt(200), steady.rows.snapshot))
                .limit(random.nextInt(1, 2000))
                .toList();
    }

    private static List<FenceOp> changes(FenceInputs inputs, SplittableRandom random) {
        return Stream.generate(() -> inputs.change("f" + random.nextInt(6), "all"))
                .limit(3)
                .toList();
    }

    /** Each change for so many fences alike. */
    private static List<FenceOp> twins(List<FenceOp> ops, int count) {
        List<FenceOp> all = new ArrayList<>(ops);
        for (int twin = 1; twin < count; twin++) {
            for (FenceOp op : ops) {
                String name = FenceRules.name(op) + "/" + twin;
                all.add((op.hasPut()
                                ? op.toBuilder().setPut(op.getPut().toBuilder().setName(name))
                                : op.toBuilder()
                                        .setDelete(op.getDelete().toBuilder().setName(name)))
                        .build());
            }
        }
        return all;
    }

    static List<FenceOp> circles(int count, Consumer<Fence.Builder> options) {
        return IntStream.range(0, count)
                .mapToObj(number -> {
                    var fence =
                            Fence.newBuilder().setName(String.valueOf(number)).setVersion(1);
                    fence.getCircleBuilder().setLon(1).setLat(1).setMeters(100);
                    options.accept(fence);
                    return FenceOp.newBuilder().setPut(fence).build();
                })
                .toList();
    }

    private static List<FenceOp> deletions(int count, String prefix) {
        return IntStream.range(0, count)
                .mapToObj(number ->
                        FenceDelete.newBuilder().setName(prefix + number).setVersion(Long.MAX_VALUE))
                .map(delete -> FenceOp.newBuilder().setDelete(delete).build())
                .toList();
    }

    static List<Write> numbered(int count, String format) {
        return IntStream.range(0, count)
                .mapToObj(format::formatted)
                .map(TestTable::parse)
                .toList();
    }
}
