package io.starling.cluster.ledger.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.FenceEvent;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.Write;
import io.starling.cluster.env.Level;
import io.starling.cluster.simulation.FenceInputs;
import io.starling.cluster.simulation.FenceOracle;
import io.starling.cluster.simulation.FieldInputs;
import io.starling.cluster.wire.Step;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RandomFencesTest {
    private final FencedTable steady = new FencedTable();
    private final FencedTable reloaded = new FencedTable();
    private final FenceOracle oracle = new FenceOracle();

    private FieldInputs fields = FieldInputs.NONE;
    private Supplier<String> channels = () -> "all";
    private int stepsPerOutage = 30;
    private int level = Level.ofThisRelease();

    static LongStream seeds() {
        return LongStream.range(0, 5);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aSmallTableMakesTheOraclesEventsInTheirSteps(long seed) {
        run(seed, 6, 3000, 3, true);

        assertThat(steady.events)
                .extracting(FenceEvent::getKind)
                .contains(FenceEvent.Kind.DWELL, FenceEvent.Kind.CROSS);
        assertSamePairs(steady.events, oracle.events);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aScanInSlicesMakesTheSameEventsLater(long seed) {
        run(seed, 600, 150, 100, false);

        assertThat(steady.events.stream().mapToLong(FenceEvent::getTime).sum())
                .isGreaterThan(
                        oracle.events.stream().mapToLong(FenceEvent::getTime).sum());
        assertSamePairs(withoutTimes(steady.events), withoutTimes(oracle.events));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void copiesAgreeWhileTimersAndScansAreBehind(long seed) {
        run(seed, 1500, 100, 400, true);

        for (List<FenceEvent> pair : FenceOracle.byPair(steady.events).values()) {
            assertThat(pair.stream()
                            .map(event -> event.getKind().name().substring(0, 1))
                            .collect(Collectors.joining())
                            .replace("C", ""))
                    .matches("(ED?L)*(ED?)?");
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void fencesWithRangesFollowTheFields(long seed) {
        fields = new FieldInputs(seed);
        aSmallTableMakesTheOraclesEventsInTheirSteps(seed);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void eventsHaveTheirTimesAndChannelsThroughManyOutages(long seed) {
        var random = new SplittableRandom(seed);
        channels = () -> random.nextBoolean() ? "billing" : "trial";
        stepsPerOutage = 3;

        run(seed, 6, 3000, 3, true);

        assertSamePairs(withChannels(steady.events, steady.channels), withChannels(oracle.events, oracle.channels));
        assertThat(steady.events).allMatch(event -> event.getTime() >= event.getEntered());
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void levelSixKeepsItsOwnRules(long seed) {
        level = Level.SIX;
        eventsHaveTheirTimesAndChannelsThroughManyOutages(seed);
    }

    private static List<FenceEvent> withChannels(List<FenceEvent> events, List<String> channels) {
        return IntStream.range(0, events.size())
                .mapToObj(i -> events.get(i).toBuilder()
                        .setFence(events.get(i).getFence() + " on " + channels.get(i))
                        .build())
                .toList();
    }

    private void run(long seed, int objects, int steps, int mostWrites, boolean timed) {
        var random = new SplittableRandom(seed);
        var inputs = new FenceInputs(random, timed);
        inputs.fields = fields;
        for (int left = steps; left > 0 || steady.rows.table.fences.chores() > 0; left--) {
            List<FenceOp> ops = Stream.generate(() -> inputs.change("f" + random.nextInt(6), channels.get()))
                    .limit(left > 0 && random.nextInt(8) == 0 ? random.nextInt(1, 4) : 0)
                    .toList();
            List<Write> writes = Stream.generate(
                            () -> inputs.write("o" + random.nextInt(objects), steady.rows.snapshot))
                    .limit(left > 0 ? random.nextInt(mostWrites) : 0)
                    .toList();
            long micros = random.nextLong(1, timed && random.nextBoolean() ? 200_000 : 5_000);
            Step.Builder next = steady.after(micros).setLevel(level);
            if (random.nextInt(stepsPerOutage) == 0) {
                next.setDownMicros(micros);
            } else if (ops.isEmpty() && writes.isEmpty() && random.nextInt(4) == 0) {
                next.setSnapshot(next.getSnapshot() - micros + 1); // Time is in doubt.
            }
            Step step = next.build();

            oracle.step(step);
            oracle.change(ops);
            writes.forEach(oracle::apply);
            assertThat(reloaded.take(step, ops, writes)).isEqualTo(steady.take(step, ops, writes));
            if (random.nextInt(5) == 0) {
                reloaded.reload();
                assertThat(reloaded.digest()).isEqualTo(steady.digest());
            }
        }
    }

    private static void assertSamePairs(List<FenceEvent> made, List<FenceEvent> expected) {
        Map<String, List<FenceEvent>> byPair = FenceOracle.byPair(made);
        FenceOracle.byPair(expected).forEach((pair, events) -> {
            List<FenceEvent> own = byPair.getOrDefault(pair, List.of());
            for (int i = 0; i < Math.min(own.size(), events.size()); i++) {
                assertThat(own.get(i)).as("event %d of %s", i, pair).isEqualTo(events.get(i));
            }
            assertThat(own).as(pair).hasSameSizeAs(events);
        });
        assertThat(made).hasSameSizeAs(expected);
    }

    static List<FenceEvent> withoutTimes(List<FenceEvent> events) {
        return events.stream()
                .map(event -> event.toBuilder()
                        .clearSnapshot()
                        .clearTime()
                        .clearEntered()
                        .build())
                .toList();
    }
}
