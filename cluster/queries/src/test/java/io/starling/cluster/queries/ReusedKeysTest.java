package io.starling.cluster.queries;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Query;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A member's key goes to another object. The subscriber compares each result with a full scan. */
class ReusedKeysTest {
    private static final int MIDDLE = Town.STEP_E7 * Town.STEPS / 2;
    private static final int BEFORE_BORDER = MIDDLE - Town.STEP_E7;

    private final Rig rig = new Rig(1, 8);

    enum Shape {
        AREA_IN_ONE_BOX(Callers.square(-Town.STEP_E7, -Town.STEP_E7, 4), 0, 1),
        AREA_IN_ALL_BOXES(Callers.square(0, 0, Town.STEPS), 0, 1),
        AREA_ACROSS_A_BORDER(Callers.square(0, 0, Town.STEPS), BEFORE_BORDER, MIDDLE),
        NEAREST_IN_ONE_BOX(Callers.nearest(0, 3, 100), 0, 1),
        NEAREST_ACROSS_A_BORDER(Callers.nearest(MIDDLE, 3), BEFORE_BORDER, MIDDLE);

        final Query query;
        final int fromE7;
        final int toE7;

        Shape(Query query, int fromE7, int toE7) {
            this.query = query;
            this.fromE7 = fromE7;
            this.toE7 = toE7;
        }
    }

    enum Delay {
        NONE,
        SLOW_READER,
        PAUSED_GATEWAY,
        PAUSED_HOST,
        HELD_FRAMES
    }

    static Stream<Arguments> cases() {
        return Stream.of(Shape.values())
                .flatMap(shape -> Stream.of(Delay.values()).map(delay -> Arguments.of(shape, delay)));
    }

    @ParameterizedTest
    @MethodSource("cases")
    void theNewObjectComesUnderItsOwnId(Shape shape, Delay delay) {
        CheckingSubscriber subscriber = watching(shape);
        int results = subscriber.results;
        switch (delay) {
            case NONE -> {}
            case SLOW_READER -> subscriber.backlogBytes = 1 << 30;
            case PAUSED_GATEWAY -> rig.world.node(Rig.GATEWAY).pause();
            case PAUSED_HOST -> rig.world.node("h0").pause();
            case HELD_FRAMES -> rig.world.network().hold("h0", Rig.GATEWAY);
        }
        rig.world.runFor(millis(300));
        if (delay != Delay.NONE) {
            rig.town.report(0, -100 * MIDDLE, 0, "free");
            rig.world.runFor(millis(20));
        }
        rig.town.reuse(0, shape.toE7, shape.toE7, "free");
        rig.world.runFor(millis(200));
        subscriber.backlogBytes = 0;
        rig.world.node(Rig.GATEWAY).resume();
        rig.world.node("h0").resume();
        rig.world.network().heal();
        rig.world.runFor(millis(2000));

        assertThat(subscriber.results).isGreaterThan(results);
        assertThat(subscriber.allFresh()).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void aMemberThatOnlyMovesNeverLeaves(Shape shape) {
        CheckingSubscriber subscriber = watching(shape);
        int results = subscriber.results;

        rig.town.report(0, shape.toE7, shape.toE7, "free");
        rig.world.runFor(millis(100));

        assertThat(subscriber.results - results).isEqualTo(shape.query.hasNearest() ? 1 : 0);
    }

    private CheckingSubscriber watching(Shape shape) {
        rig.changesPerCut = 0;
        rig.town.report(0, shape.fromE7, shape.fromE7, "free");
        CheckingSubscriber subscriber = new CheckingSubscriber(rig);
        subscriber.watch("query", shape.query, false, 0);
        rig.world.runFor(millis(500));
        return subscriber;
    }
}
