package io.starling.cluster.node;

import static com.google.common.base.Preconditions.checkState;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.WriteRequest;
import io.starling.cluster.sim.World;
import io.starling.model.SpacePrefix;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sender says that it is behind its queue, while nodes fail. */
class SenderBehindTest {
    private static final List<String> ALL = List.of("a", "b", "c");

    private final WholeNodes nodes = new WholeNodes();
    private final World world = nodes.world;
    private final String leader;
    private final String gateway;
    private final List<Boolean> staleCuts = new ArrayList<>();
    private int unanswered;

    SenderBehindTest() {
        ALL.forEach(name -> nodes.start(name, ALL));
        world.runFor(millis(10_000));
        leader = nodes.status("a").orElseThrow().getLeader();
        gateway = leader.equals("a") ? "b" : "a";
        sayBehind(1000);
        world.network().tap((from, to, message) -> {
            if (message.hasCut() && !to.node().equals(leader)) {
                staleCuts.add(message.getCut().containsWatermarkNanos(SpacePrefix.DEFAULT));
            }
            return message;
        });
    }

    @Test
    void aNewLeaderCallsNothingFreshUntilTheSenderHasCaughtUp() {
        world.node(leader).powerLoss();
        sayBehind(2000);
        assertThat(nodes.status(gateway).orElseThrow().getLeader()).isNotEqualTo(leader);
        assertThat(staleCuts).hasSizeGreaterThan(10).containsOnly(true);
        world.runFor(millis(1000));
        assertThat(staleCuts).endsWith(false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGatewayAnswersOnlyOnceTheLeaderHasTheWord(boolean hearsTheLeader) {
        assertThat(unanswered).isZero();
        ALL.stream().filter(other -> !other.equals(gateway)).forEach(other -> {
            world.network().cut(gateway, other);
            if (!hearsTheLeader) {
                world.network().cut(other, gateway);
            }
        });
        sayBehind(500);
        assertThat(unanswered).isEqualTo(10);
        world.runFor(millis(1100));
        assertThat(unanswered).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void afterAnOutageNothingIsFreshUntilASenderThatKeptUpIsBack(int lost) {
        say(false, 2000);
        assertThat(staleCuts).endsWith(false);

        restart(lost);
        world.runFor(millis(5000));
        assertThat(staleCuts).hasSizeGreaterThan(10).containsOnly(true);

        say(false, 1450);
        assertThat(staleCuts).containsOnly(true);
        say(false, 250);
        assertThat(staleCuts).endsWith(false);
    }

    @Test
    void theFirstThatIsBackDoesNotSpeakForAnotherThatIsBehind() {
        restart(3);
        world.runFor(millis(5000));

        say(false, 1200);
        sayBehind(1000);

        assertThat(staleCuts).hasSizeGreaterThan(10).containsOnly(true);
    }

    @ParameterizedTest(name = "one reaches a node meanwhile: {0}")
    @ValueSource(booleans = {false, true})
    void theWaitBeginsOnlyOnceTheRegionsServeAgain(boolean oneIsDirect) {
        ALL.forEach(name -> world.node(name).powerLoss());
        world.runFor(millis(2000));
        ALL.forEach(name -> nodes.start(name, ALL, 0));
        world.runFor(millis(3000));
        say(false, oneIsDirect ? 3000 : 0);
        world.runFor(millis(12_000));
        assertThat(nodes.status("a").orElseThrow().getProblemsList()).contains("The regions are loading.");

        nodes.start("d", ALL);
        staleCuts.clear();
        world.runFor(millis(5000));
        assertThat(nodes.status("a").orElseThrow().getProblemsList()).doesNotContain("The regions are loading.");
        assertThat(staleCuts).hasSizeGreaterThan(10).containsOnly(true);

        say(false, 1700);
        assertThat(staleCuts).endsWith(false);
    }

    @Test
    void oneThatNeverComesBackIsGivenUp() {
        restart(3);
        world.runFor(millis(15_000));

        assertThat(staleCuts).startsWith(true).endsWith(false);
    }

    @Test
    void anElectionDoesNotProlongTheWaitForIt() {
        restart(3);
        world.runFor(millis(8000));
        String lost = nodes.status("a").orElseThrow().getLeader();
        world.node(lost).powerLoss();
        world.runFor(millis(6000));
        staleCuts.clear();
        world.runFor(millis(1000));
        checkState(!staleCuts.isEmpty());

        assertThat(staleCuts).endsWith(false);
    }

    @Test
    void oneThatHadEndedBeforeTheOutageIsNotWaitedFor() {
        world.runFor(millis(4000));

        restart(3);
        world.runFor(millis(5000));

        assertThat(staleCuts).isNotEmpty().containsOnly(false);
    }

    private void restart(int lost) {
        ALL.subList(0, lost).forEach(name -> world.node(name).powerLoss());
        world.runFor(millis(6000));
        staleCuts.clear();
        ALL.subList(0, lost).forEach(name -> nodes.start(name, ALL));
    }

    private void sayBehind(int forMs) {
        say(true, forMs);
    }

    private void say(boolean behind, int forMs) {
        for (int ms = 0; ms < forMs; ms += 50) {
            unanswered++;
            nodes.ports(gateway)
                    .writes()
                    .write(WriteRequest.newBuilder().setBehind(behind).build(), reply -> unanswered--);
            world.runFor(millis(50));
        }
    }
}
