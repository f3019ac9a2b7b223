package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.Space;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.port.FencePort;
import io.starling.cluster.port.Ports;
import java.util.List;
import java.util.Optional;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;

class RestoredQueueTest {
    private final Disaster cluster = new Disaster(1, 3);
    private final WholeNodes nodes = cluster.nodes;

    @Test
    void thoseWhoEnteredTogetherKeepTheirOrderInAnotherSpace() {
        cluster.putFence("a", "depot", 10);
        cluster.move("a", 10);
        Ports home = nodes.ports("a");
        nodes.<Space>ask(
                reply -> home.spaces().put(Space.newBuilder().setName("copy").build(), reply, Assertions::fail));
        cluster.world.runFor(millis(1_000));
        Ports copy = home.spaces().find("copy").orElseThrow();
        var put = FenceOp.newBuilder();
        put.getPutBuilder()
                .setName("depot")
                .setVersion(1)
                .setChannel("all")
                .getCircleBuilder()
                .setLon(10)
                .setLat(50)
                .setMeters(100);
        copy.fences().change(List.of(put.build()), results -> {});
        cluster.world.runFor(millis(1_000));
        List<String> some = Lists.partition(queue(home), 50).stream()
                .map(part -> part.get(0))
                .toList();

        var restores = WriteRequest.newBuilder();
        some.forEach(id -> restores.addWrites(cluster.backupOf("a", id)));
        nodes.<WriteReply>ask(reply -> copy.writes().write(restores.build(), reply::done));

        List<String> restored = queue(copy);
        Preconditions.checkState(restored.containsAll(some));
        assertThat(restored).isEqualTo(some);
    }

    private List<String> queue(Ports space) {
        return nodes
                .<Optional<FencePort.Visitors>>ask(reply -> space.fences().members("depot", reply))
                .orElseThrow()
                .orElseThrow()
                .parts()
                .next()
                .getMembersList()
                .stream()
                .map(each -> each.getMember().getId())
                .toList();
    }
}
