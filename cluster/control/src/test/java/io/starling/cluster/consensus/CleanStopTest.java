package io.starling.cluster.consensus;

import static io.starling.cluster.consensus.Group.ALL;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Disk;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A voter restarts while only a bare majority is there, as when an absent machine or zone keeps its seats. */
class CleanStopTest {
    private Group group;
    private List<String> present;
    private List<String> absent;

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void eachVoterMayBeStoppedAndStartedAgainAndAgain(int voters) {
        cutOffAMinorityOf(voters);

        for (int round = 0; round < 2; round++) {
            for (String voter : present) {
                stop(voter);
                group.start(voter);

                assertThat(group.commitsWithin(2_000))
                        .as("%s: %s", voter, group)
                        .isTrue();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aFolderThatIsRolledBackToSuchAStopWaitsForTheAbsent(int voters) {
        cutOffAMinorityOf(voters);
        stop("a");
        Runnable rollBack = group.world.node("a").backUp();
        group.start("a");
        assertThat(group.commitsWithin(2_000)).isTrue();
        group.world.network().heal();
        group.world.network().isolate(present.subList(1, present.size()));
        group.world.runFor(millis(1_000));
        assertThat(group.commitsWithin(5_000)).isTrue();
        absent.forEach(name -> group.world.node(name).crash());
        group.world.network().heal();

        rollBack.run();

        assertWaitsForTheAbsent();
    }

    @ParameterizedTest
    @ValueSource(strings = {"raft", "farewell"})
    void soDoesOneWithAFileThatHasLostItsEnd(String name) {
        cutOffAMinorityOf(3);
        stop("a");

        try (Disk.File file = group.world.node("a").disk(Address.SEQUENCER).open(name)) {
            file.truncate(Math.min(file.size() - 1, 1_000));
            file.sync();
        }

        assertWaitsForTheAbsent();
    }

    private void assertWaitsForTheAbsent() {
        group.start("a");
        assertThat(group.commitsWithin(5_000)).isFalse();
        group.mend();
        assertThat(group.settlesWithin(10_000)).isTrue();
    }

    private void cutOffAMinorityOf(int voters) {
        group = Group.running(1, voters);
        present = ALL.subList(0, voters / 2 + 1);
        absent = ALL.subList(present.size(), voters);
        group.world.network().isolate(absent);
        group.world.runFor(millis(1_000));
        assertThat(group.commitsWithin(1_000)).isTrue();
    }

    private void stop(String name) {
        var left = new AtomicBoolean();
        group.leave(name, () -> left.set(true));
        assertThat(group.world.runUntil(left::get, millis(1_000))).isTrue();
        group.world.node(name).powerLoss();
        group.world.runFor(millis(500));
    }
}
