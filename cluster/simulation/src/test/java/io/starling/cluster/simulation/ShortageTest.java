package io.starling.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Traffic;
import io.starling.cluster.sequencer.ShortRounds;
import io.starling.cluster.simulation.Shortage.Resource;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The load takes 80% of a resource, and then some trouble comes and goes. */
class ShortageTest {
    private static final double CAP = 1 / 0.8;

    @Test
    void disksRecoverFromAPauseAndASqueeze() {
        var shortage = new Shortage(1, Resource.DISKS, 200);
        String leader = shortage.status().getLeader();
        assertRecoversFromAPause(shortage);

        shortage.cap(0.45);
        assertThat(shortage.run(6).applied()).isGreaterThan(0.8 * 0.45);
        shortage.cap(CAP);

        assertSoonFresh(shortage);
        assertThat(shortage.status().getLeader()).isEqualTo(leader);
        assertThat(shortage.world.network().bytes(Traffic.REPAIR)).doesNotContainKey("images");
    }

    /** The links are sized for what the load needs in short rounds. */
    @Test
    void linksRecoverFromAPause() {
        assertRecoversFromAPause(new Shortage(1, Resource.LINKS, 100, ShortRounds::pass));
    }

    @Test
    @ExpectedToFail("K106")
    void soDoLinksThatLongRoundsNearlyFill() {
        assertRecoversFromAPause(new Shortage(1, Resource.LINKS, 100));
    }

    private static void assertRecoversFromAPause(Shortage shortage) {
        shortage.cap(CAP);
        assertThat(shortage.run(1)).matches(Shortage.Span::isFresh);
        shortage.world.node("n1").pause();
        shortage.run(3);
        shortage.world.node("n1").resume();
        assertSoonFresh(shortage);
    }

    private static void assertSoonFresh(Shortage shortage) {
        shortage.run(3);
        assertThat(shortage.run(4)).matches(Shortage.Span::isFresh);
        assertThat(shortage.status().getShardsList()).allMatch(shard -> shard.getCopies() == 3);
    }
}
