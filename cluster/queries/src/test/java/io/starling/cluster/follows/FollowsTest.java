package io.starling.cluster.follows;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Member;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.sim.World;
import io.starling.cluster.spaces.Accounts;
import io.starling.cluster.timeline.Timeline;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.FollowReport;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.View;
import io.starling.model.SpacePrefix;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class FollowsTest implements Followed.Listener {
    @Test
    void idsStayWhileTheirNodesFallBehindTogether() {
        assertThat(endedSessionsInTenSeconds(node -> 0.5)).isZero();
    }

    @Test
    void idsLeaveTheOneNodeThatFallsBehind() {
        assertThat(endedSessionsInTenSeconds(node -> node.equals("a") ? 0.5 : 1))
                .isEqualTo(1);
    }

    /** Each of two nodes reports at every cut, but gets on only at its pace. */
    private int endedSessionsInTenSeconds(ToDoubleFunction<String> pace) {
        var world = new World(1);
        world.node("gateway").boot().spawn(Address.QUERIES, env -> (from, message) -> {});
        Env env = world.node("gateway").env(Address.QUERIES);
        var timeline = new Timeline(env, new Accounts());
        var follows = new Follows(env, timeline, 1L << 30);
        View.Builder view = View.newBuilder();
        for (int i = 0; i < Shards.COUNT; i++) {
            view.addShards(Shard.newBuilder().addAllReplicas(i % 2 == 0 ? List.of("a", "b") : List.of("b", "a")));
            follows.follow(SpacePrefix.DEFAULT, "car-" + i, this);
        }
        follows.onView(view.build());
        Map<String, FollowReport.Builder> reports = new LinkedHashMap<>();
        int[] ended = {0};
        world.network().tap((from, to, message) -> {
            var orders = message.getLedger().getFollowOrders();
            ended[0] += orders.getEnd() ? 1 : 0;
            if (orders.getNumber() == 1) {
                reports.put(to.node(), FollowReport.newBuilder().setSession(orders.getSession()));
            }
            return message;
        });
        env.repeat(millis(10), () -> {
            timeline.onCut(
                    Cut.newBuilder().setSnapshot(timeline.newest() + 10_000).build());
            follows.onCut();
            reports.forEach((node, report) -> {
                report.setNumber(report.getNumber() + 1)
                        .setThrough((long) (pace.applyAsDouble(node) * (double) timeline.newest()));
                follows.onReport(node, report.build());
            });
        });
        world.runFor(millis(10_000));
        return ended[0];
    }

    @Override
    public void onSighting(Followed object, @Nullable Member before) {}

    @Override
    public void onLost() {}

    @Override
    public void onRefused(String node) {}
}
