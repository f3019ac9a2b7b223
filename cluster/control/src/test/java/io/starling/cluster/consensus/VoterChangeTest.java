package io.starling.cluster.consensus;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.sim.Network;
import io.starling.cluster.wire.RaftEntry;
import io.starling.cluster.wire.RaftPacket;
import io.starling.cluster.wire.Roster;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Every change of voters passes through an even number of them, of which half must never be enough. */
class VoterChangeTest {
    enum Change {
        REPLACE_ONE_OF_THREE(3, 1, 1),
        REPLACE_ONE_OF_FIVE(5, 1, 1),
        SHRINK_TO_THREE(5, 2, 0),
        GROW_TO_FIVE(3, 0, 2);

        final int voters;
        final int leaving;
        final int joining;

        Change(int voters, int leaving, int joining) {
            this.voters = voters;
            this.leaving = leaving;
            this.joining = joining;
        }
    }

    static Stream<Arguments> cases() {
        return Stream.of(Change.values()).flatMap(change -> Group.seeds().mapToObj(seed -> Arguments.of(change, seed)));
    }

    /**
     * The leader is cut off just as it logs the step away from the even roster. Its successor knows nothing of that
     * step, and is at once cut off with half of the even roster, while the first leader can win a majority of the odd one.
     */
    @ParameterizedTest
    @MethodSource("cases")
    void twoPartitionsInARowLeaveOneLog(Change change, long seed) {
        Group group = Group.running(seed, change.voters);
        Network network = group.world.network();
        network.delay(millis(1), millis(3));
        group.world.runFor(millis(200) + group.world.random().nextLong(millis(10)));
        String first = group.leader().orElseThrow();
        List<String> wanted = new ArrayList<>(group.wanted);
        wanted.remove(first);
        wanted.subList(0, change.leaving).clear();
        wanted.add(first);
        wanted.addAll(Group.ALL.subList(change.voters, change.voters + change.joining));
        group.wanted = wanted;

        Roster even = awaitRoster(group, roster -> roster.getVotersCount() % 2 == 0);
        Roster odd =
                awaitRoster(group, roster -> roster.getIndex() > even.getIndex() && roster.getVotersCount() % 2 == 1);
        String second = awaitAppendFromOtherThan(group, first);
        List<String> half = new ArrayList<>(Rosters.voterNames(even));
        half.remove(first);
        half.sort(Comparator.comparing((String node) -> !node.equals(second))
                .thenComparing(Rosters.voterNames(odd)::contains));
        network.heal();
        network.isolate(half.subList(0, even.getVotersCount() / 2));
        group.world.runFor(millis(3_000));
        network.heal();

        assertThat(group.settlesWithin(10_000)).as("%s", group).isTrue();
    }

    @Test
    void aLearnerThatIsFarAwayGetsItsVote() {
        Group group = Group.running(1, 3);
        for (String voter : group.wanted) {
            group.world.network().lengthen(voter, "d", millis(60));
            group.world.network().lengthen("d", voter, millis(60));
        }

        group.wanted = List.of("a", "b", "d");

        assertThat(group.settlesWithin(5_000)).as("%s", group).isTrue();
    }

    /** Runs until a leader sends such a roster. If that is odd, the leader is cut off before it leaves. */
    private static Roster awaitRoster(Group group, Predicate<Roster> awaited) {
        List<Roster> sent = new ArrayList<>();
        group.world.network().tap((from, to, message) -> {
            for (RaftEntry entry : message.getConsensus().getRaft().getEntriesList()) {
                Roster roster = entry.getChange().getRoster();
                if (entry.hasChange() && sent.isEmpty() && awaited.test(roster)) {
                    sent.add(roster);
                    if (roster.getVotersCount() % 2 == 1) {
                        group.world.network().isolate(List.of(from.node()));
                    }
                }
            }
            return message;
        });
        assertThat(group.world.runUntil(() -> !sent.isEmpty(), millis(3_000))).isTrue();
        return sent.get(0);
    }

    /** Runs until another node leads, and loses its first messages. */
    private static String awaitAppendFromOtherThan(Group group, String former) {
        List<String> senders = new ArrayList<>();
        group.world.network().tap((from, to, message) -> {
            RaftPacket packet = message.getConsensus().getRaft();
            if (message.getConsensus().hasRaft()
                    && packet.getKind() == RaftPacket.Kind.APPEND
                    && !from.node().equals(former)) {
                senders.add(from.node());
                return null;
            }
            return message;
        });
        assertThat(group.world.runUntil(() -> !senders.isEmpty(), millis(3_000)))
                .isTrue();
        group.world.network().tap((from, to, message) -> message);
        return senders.get(0);
    }
}
