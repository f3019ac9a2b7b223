package io.starling.cluster.queries;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Answer;
import io.starling.api.v1.Circle;
import io.starling.api.v1.Query;
import io.starling.cluster.port.Reply;
import io.starling.cluster.wire.LateSpot;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One stream has many circles of 10 km around one place, and 20,000 late writes lie near that. Another is far away. */
final class ManyLateWritesTest {
    private final Rig rig = new Rig(1, 20);
    private final CheckingSubscriber wide = new CheckingSubscriber(rig, true);
    private final CheckingSubscriber bystander = new CheckingSubscriber(rig, true);

    @BeforeEach
    void watch() {
        for (int i = 0; i < 200; i++) {
            wide.watch("q" + i, circle(10, 10_000 + i), false, 0);
        }
        wide.watch("far", circle(20, 100), false, 0);
        bystander.watch("far", circle(20, 100), false, 0);
        assertThat(rig.world.runUntil(() -> wide.allFresh() && bystander.allFresh(), millis(1000)))
                .isTrue();
    }

    @Test
    void oneOverdueWriteInAQuerySparesTheSearchAmongTheOthers() {
        lateWritesAt(0);

        assertThat(wide.isStale("q0")).isTrue();
        assertThat(wide.isStale("far")).isFalse();
        assertThat(bystander.allFresh()).isTrue();
    }

    @Test
    void aStreamThatWouldHaveToTestThemAllIsStaleInstead() {
        lateWritesAt(800_000); // Within the circles' bounds, and outside the circles.

        assertThat(wide.progress.getStale()).isTrue();
        assertThat(bystander.allFresh()).isTrue();
    }

    @Test
    void soAreTheLaterAnswersOfABatchWhileAnOrdinaryQueryIsStillJudged() {
        lateWritesAt(800_000);
        List<Answer> answers = new ArrayList<>();
        rig.gateway.queryAll(
                IntStream.range(0, 200).mapToObj(i -> circle(10, 10_000 + i)).toList(),
                Reply.of(all -> all.forEach(each -> answers.add(each.decoded())), Assertions::fail));
        rig.world.runFor(millis(500));

        assertThat(answers).hasSize(200);
        assertThat(answers.stream().filter(answer -> !answer.getStale()).count())
                .as("answers that were tested against all 20,000")
                .isBetween(1L, 20L);

        rig.gateway.query(circle(20, 100), Reply.of(one -> answers.add(0, one.decoded()), Assertions::fail));
        rig.world.runFor(millis(200));
        assertThat(answers).hasSize(201).first().matches(answer -> !answer.getStale());
    }

    private void lateWritesAt(int offsetE7) {
        rig.lateSpots = IntStream.range(0, 20_000)
                .mapToObj(key -> LateSpot.newBuilder()
                        .setKey(key)
                        .setId("late-" + key)
                        .setLonE7(100_000_000 + offsetE7 + key % 100)
                        .setLatE7(offsetE7 + key / 100)
                        .setAgeMs(1000 + key)
                        .build())
                .toList();
        rig.world.runFor(millis(1000));
    }

    private static Query circle(double lon, double meters) {
        return Query.newBuilder()
                .setCircle(Circle.newBuilder().setLon(lon).setLat(0).setMeters(meters))
                .build();
    }
}
