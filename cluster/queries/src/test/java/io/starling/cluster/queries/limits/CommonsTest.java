package io.starling.cluster.queries.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.NodeRoom;
import io.starling.cluster.memory.Share;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class CommonsTest {
    private final List<Commons> actors = Commons.among(4, 4000);
    private final NodeRoom node = new NodeRoom(1 << 20);
    private final List<SharedRoom> rooms = actors.stream()
            .map(each -> each.room(Commons.Room.ONE_SHOTS, node, 4))
            .toList();

    @Test
    void onlyTheActorThatHoldsMostIsOverdrawn() {
        rooms.get(0).charge(400);
        rooms.get(1).charge(900);

        assertThat(rooms.get(2).fits(1)).isFalse();
        assertThat(rooms).extracting(SharedRoom::isOverdrawn).containsExactly(false, true, false, false);
    }

    @Test
    void anActorMayKeepWhatTheOthersLeaveButMustGiveUpTheirShare() {
        Share one = actors.get(0).share(Commons.Buffer.BACKLOGS, 1000);
        Share other = actors.get(1).share(Commons.Buffer.BACKLOGS, 1000);
        one.settle(1000);
        assertThat(one.most()).isEqualTo(1000);

        other.settle(250);
        one.settle(1000);
        assertThat(other.most()).isEqualTo(250);
        assertThat(one.most()).isEqualTo(750);
    }

    @Test
    void chargesFromSeveralThreadsAddUp() {
        rooms.parallelStream()
                .forEach(room -> IntStream.range(0, 100_001).forEach(i -> room.charge(i % 2 == 0 ? 7 : -7)));

        assertThat(node.usedBytes()).isEqualTo(4 * 7);
        assertThat(rooms.get(0).spareBytes(false)).isEqualTo(1250 - 4 * 7);
    }
}
