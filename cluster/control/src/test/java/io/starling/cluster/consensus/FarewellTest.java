package io.starling.cluster.consensus;

import static com.google.common.base.Preconditions.checkState;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.sim.SimNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class FarewellTest {
    @Test
    @ExpectedToFail(
            value = "hang-23: a voter that stopped cleanly needs the very voter that first answered its farewell",
            withExceptions = AssertionError.class)
    void aVoterThatStoppedCleanlyGoesOnWithEitherOther() {
        for (String lost : List.of("b", "c")) {
            Group group = Group.running(1, 3);
            SimNode stopping = group.world.node("a");
            group.leave("a", () -> group.world.after(0, stopping::crash));
            group.world.runFor(millis(2_000));
            checkState(!stopping.up());

            group.world.node(lost).crash();
            group.start("a");

            assertThat(group.commitsWithin(30_000))
                    .as("commits without %s", lost)
                    .isTrue();
        }
    }

    /** To a and the voter that was cut off, this looks just like the case above. */
    @ParameterizedTest
    @CsvSource({"b, c", "c, b"})
    void oneFarewellNeverServesTwoLives(String first, String second) {
        Group group = Group.running(1, 3);
        SimNode stopping = group.world.node("a");
        group.leave("a", () -> group.world.after(0, stopping::crash));
        group.world.runFor(millis(2_000));
        Runnable rollBack = stopping.backUp();
        group.world.network().isolate(List.of(second));
        group.start("a");
        boolean committedWithFirst = group.commitsWithin(5_000);

        group.world.node(first).crash();
        rollBack.run();
        group.world.runFor(millis(2_000));
        group.world.network().heal();
        group.start("a");

        assertThat(List.of(committedWithFirst, group.commitsWithin(5_000))).containsExactlyInAnyOrder(true, false);
    }
}
