package io.starling.cluster.consensus;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.wire.ConsensusMessage;
import io.starling.cluster.wire.RaftPacket;
import io.starling.cluster.wire.RaftPacket.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Orders of events that random faults do not find. Each needs one rule, and fails without it. */
class RareOrdersTest {
    private Group group;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aVoterThatForgotItsVoteForAnUnheardCandidateDoesNotVoteTwice(long seed) {
        start(seed, 5, 60_000);
        Runnable rollBack = group.world.node("c").backUp();
        List<ConsensusMessage> delayed = new ArrayList<>();
        pass((link, message) -> {
            if (link.equals("bd") && is(message, Kind.VOTE_WANTED)) {
                delayed.add(message);
                return false;
            }
            return link.matches(delayed.isEmpty() ? "b[cd]|[cd]b" : "bc|cb") && !isCanvassBy("[cd]", link, message);
        });
        group.world.runUntil(() -> !delayed.isEmpty(), millis(200));
        group.world.runFor(millis(2));
        rollBack.run();
        pass((link, message) -> !link.contains("b") && !is(message, Kind.CANVASS));
        group.start("c");
        group.world.runFor(millis(200));

        pass((link, message) -> link.matches("[ace]{2}"));
        group.replicas.get("a").consensus.handOver("e");
        group.world.runFor(millis(5));
        pass((link, message) -> link.equals("db"));
        group.replicas.get("d").consensus.onMessage("b", delayed.get(0));
        group.world.runFor(millis(5));

        assertThat(group.replicas.get("b").consensus.leader()).isEqualTo("b");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void anUnheardLeaderCannotCommitWithAForgottenAcknowledgement(long seed) {
        start(seed, 5, 10);
        Runnable rollBack = group.world.node("b").backUp();
        pass((link, message) -> link.matches("ab|ba"));
        group.world.runFor(millis(30));
        rollBack.run();
        pass((link, message) -> !link.contains("a") && !message.hasRaft());
        group.start("b");
        group.world.runFor(millis(220));

        pass((link, message) -> link.matches("ac|ca"));
        group.world.runFor(millis(50));
        pass((link, message) -> link.matches("[bde]{2}"));

        assertThat(group.commitsWithin(2_000)).isTrue();
        settle();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aRestartedVoterHearsAllOfFourSinceTwoOfThemMayBeAMajorityOfTheLastRoster(long seed) {
        start(seed, 3, 10);
        Runnable rollBack = group.world.node("b").backUp();
        group.wanted = List.of("a", "b", "d");
        pass((link, message) ->
                group.replicas.get("a").consensus.voters().size() < 4 || link.matches("[ad]{2}|[bc]{2}"));
        group.world.runUntil(() -> group.replicas.get("d").consensus.voters().size() == 4, millis(1_000));
        group.wanted = List.of("a", "b", "c");
        assertThat(group.commitsWithin(1_000)).isTrue();

        rollBack.run();
        pass((link, message) -> !link.contains("c"));
        group.start("b");

        assertThat(group.commitsWithin(2_000)).isFalse();
        settle();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aLearnerDoesNotBlockEveryElectionWithAnEntryThatOnlyAWipedLeaderHad(long seed) {
        start(seed, 3, 10);
        group.wanted = List.of("a", "b", "d");
        Consensus first = group.replicas.get("a").consensus;
        pass((link, message) -> first.voters().size() < 4
                || link.matches("cd|dc")
                || (link.matches("bc|cb") && !is(message, Kind.APPEND) && !isCanvassBy("b", link, message)));
        group.world.runUntil(() -> "c".equals(group.replicas.get("d").consensus.leader()), millis(1_000));
        group.world.runFor(millis(10));

        group.world.node("c").wipe();
        group.start("c");

        settle();
    }

    /** Figure 8 of the Raft paper. It takes a log so long that the new leader's own entry comes in a later batch. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void anEntryOfAnEarlierTermIsNotCommittedByCountingItsCopies(long seed) {
        start(seed, 3, 3);
        pass((link, message) -> link.matches("bc|cb") && !is(message, Kind.APPEND) && !isCanvassBy("b", link, message));
        group.world.runUntil(() -> "c".equals(group.replicas.get("c").consensus.leader()), millis(1_000));
        pass((link, message) -> false);
        group.world.runFor(millis(1_000));
        int committed = group.history.size();

        pass((link, message) ->
                link.matches("ab|ba") && !isCanvassBy("b", link, message) && !hasOwnEntry(message.getRaft()));
        group.world.runFor(millis(500));

        assertThat(group.history).hasSize(committed);
        pass((link, message) -> link.matches("bc|cb"));
        assertThat(group.commitsWithin(5_000)).isTrue();
        settle();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aRestartedVoterOfTwoHearsTheLearnerThatItMayHavePromoted(long seed) {
        start(seed, 2, 10);
        group.wanted = List.of("a", "b", "c");
        Consensus first = group.replicas.get("a").consensus;
        pass((link, message) -> !link.equals("ca") || !message.hasRaft());
        group.world.runUntil(() -> group.replicas.get("c").applied > 0, millis(1_000));
        Runnable rollBack = group.world.node("a").backUp();
        assertThat(first.voters()).hasSize(2);
        pass((link, message) -> link.matches("ac|ca"));
        assertThat(group.commitsWithin(1_000)).isTrue();
        group.world.runFor(millis(100));
        assertThat(first.voters()).hasSize(3);

        rollBack.run();
        pass((link, message) -> link.matches("ab|ba"));
        group.start("a");

        assertThat(group.commitsWithin(2_000)).isFalse();
        settle();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aRestartedVoterOfTwoHearsTheThirdWhoseRemovalWasNeverCommitted(long seed) {
        start(seed, 3, 10);
        Runnable rollBack = group.world.node("b").backUp();
        Consensus first = group.replicas.get("a").consensus;
        group.wanted = List.of("a", "b");
        pass((link, message) -> first.voters().size() == 3 || link.matches("bc|cb"));
        assertThat(group.world.runUntil(() -> first.voters().size() == 2, millis(1_000)))
                .isTrue();
        group.wanted = List.of("a", "b", "c");
        group.world.runFor(millis(1_000));
        assertThat(group.commitsWithin(1_000)).isTrue();

        rollBack.run();
        pass((link, message) -> link.matches("ab|ba"));
        group.start("b");

        assertThat(group.commitsWithin(2_000)).isFalse();
        settle();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void soDoesOneThatIsRolledBackToItsOwnProposalOfThatRemoval(long seed) {
        start(seed, 3, 10);
        Consensus first = group.replicas.get("a").consensus;
        group.wanted = List.of("a", "b");
        pass((link, message) -> first.voters().size() == 3
                || (link.matches("bc|cb") && !is(message, Kind.APPEND) && !isCanvassBy("b", link, message)));
        assertThat(group.world.runUntil(() -> first.voters().size() == 2, millis(1_000)))
                .isTrue();
        group.wanted = List.of("a", "b", "c");
        group.world.runFor(millis(20));
        Runnable rollBack = group.world.node("a").backUp();
        Consensus third = group.replicas.get("c").consensus;
        assertThat(group.world.runUntil(() -> "c".equals(third.leader()), millis(1_000)))
                .isTrue();
        pass((link, message) -> link.matches("ac|ca"));
        assertThat(group.commitsWithin(1_000)).isTrue();

        rollBack.run();
        pass((link, message) -> link.matches("ab|ba"));
        group.start("a");

        assertThat(group.commitsWithin(2_000)).isFalse();
        settle();
    }

    private void start(long seed, int voters, long periodMillis) {
        group = Group.running(seed, voters);
        group.periodNanos = millis(periodMillis);
        group.world.runFor(millis(1_200));
        assertThat(group.leader()).contains("a");
    }

    /** From now on only these messages arrive. A link is the sender's name and then the receiver's. */
    private void pass(BiPredicate<String, ConsensusMessage> passes) {
        group.world
                .network()
                .tap((from, to, message) ->
                        passes.test(from.node() + to.node(), message.getConsensus()) ? message : null);
    }

    private void settle() {
        pass((link, message) -> true);
        assertThat(group.settlesWithin(5_000)).as("%s", group).isTrue();
    }

    private static boolean is(ConsensusMessage message, Kind kind) {
        return message.hasRaft() && message.getRaft().getKind() == kind;
    }

    private static boolean isCanvassBy(String senders, String link, ConsensusMessage message) {
        return is(message, Kind.CANVASS) && link.matches(senders + ".");
    }

    private static boolean hasOwnEntry(RaftPacket packet) {
        return packet.getEntriesList().stream().anyMatch(entry -> entry.getTerm() == packet.getTerm());
    }
}
