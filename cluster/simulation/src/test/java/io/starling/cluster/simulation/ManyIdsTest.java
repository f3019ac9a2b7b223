package io.starling.cluster.simulation;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Write;
import io.starling.client.ClientOptions;
import io.starling.client.Queries;
import io.starling.client.StandingQuery;
import io.starling.client.StarlingClient;
import io.starling.client.Writes;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.NodeRoom;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.FollowOrders;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Queries that follow far more ids than the seeds' do. */
class ManyIdsTest {
    private static final int IDS = 1_000;

    private final World world = new World(1);
    private final Cluster cluster = new Cluster(world, 3, 1);
    private final StarlingClient client = cluster.connect(
            servers -> ClientOptions.servers(servers.subList(0, 1)).pinned(true));
    private final Set<Long> sessions = new HashSet<>();
    private long reportedBytes;
    private long orderedIds;

    @BeforeEach
    void start() {
        while (!cluster.isWhole()) {
            cluster.askStatus();
            world.runFor(millis(100));
        }
        world.network().tap((from, to, message) -> {
            if (message.getLedger().hasFollowOrders()) {
                FollowOrders orders = message.getLedger().getFollowOrders();
                sessions.add(orders.getSession());
                orderedIds += orders.getFollowCount();
            }
            reportedBytes += message.getLedger().getFollowReport().getSerializedSize();
            return message;
        });
    }

    @Test
    void longLabelsLeaveTheLedgerNoFasterThanTheGatewayTakesThem() {
        String[] tags = IntStream.range(0, 64).mapToObj("%0128d"::formatted).toArray(String[]::new);
        List<Write> writes = IntStream.range(0, 3 * IDS)
                .mapToObj(i -> Writes.update("car-" + i, 1, 13.4, 52.5)
                        .setTags(Writes.tags(tags))
                        .build())
                .toList();
        for (int from = 0; from < writes.size(); from += 100) {
            var written = new AtomicBoolean();
            client.write(writes.subList(from, from + 100), results -> written.set(true));
            assertThat(world.runUntil(written::get, millis(5_000))).isTrue();
        }

        List<StandingQuery> queries = watch(3);
        assertThat(world.runUntil(() -> orderedIds > 0, millis(1_000))).isTrue();
        world.node("n0").stall(Address.QUERIES, millis(80));
        world.runFor(millis(70));
        assertThat(reportedBytes).as("of 25 MB").isBetween(1L << 20, 10L << 20);

        assertThat(world.runUntil(() -> areFresh(queries), millis(1_000))).isTrue();
        assertThat(queries).allMatch(query -> query.result().members().size() == IDS);
        assertThat(queries.get(0).result().members().get(0).getTagsList()).containsExactly(tags);
    }

    @Test
    void manyIdsStartASliceAtATimeAndOutwaitAShortPause() {
        List<StandingQuery> queries = watch(60);
        assertThat(world.runUntil(() -> orderedIds > 0, millis(1_000))).isTrue();
        world.runFor(millis(1));
        assertThat(orderedIds).isLessThan(10_000);
        assertThat(world.runUntil(() -> areFresh(queries), millis(5_000))).isTrue();
        world.runFor(millis(1_000));

        cluster.names().forEach(name -> {
            world.node(name).stall(Address.LEDGER, millis(180));
            world.runFor(millis(1_000));
        });
        assertThat(orderedIds).isEqualTo(60 * IDS);
        assertThat(areFresh(queries)).isTrue();
    }

    @Test
    void idsThatALedgerNodeHasNoRoomForRestAndGoToNoOtherCopy() {
        List<NodeRoom> rooms =
                cluster.names().stream().map(name -> world.node(name).room()).toList();
        StandingQuery rider = client.watch("rider", Queries.ids("car-0").build(), (query, changes) -> {});
        assertThat(world.runUntil(() -> !rider.isStale(), millis(1_000))).isTrue();
        List<StandingQuery> queries = watch(60);
        assertThat(world.runUntil(() -> orderedIds > 40 * IDS, millis(1_000))).isTrue();
        rooms.forEach(room -> room.onMeasured(room.limitBytes()));
        world.runFor(millis(2_000));

        assertThat(queries).anyMatch(StandingQuery::isStale);
        assertThat(rider.isStale()).isFalse();
        assertThat(sessions).hasSizeLessThanOrEqualTo(cluster.names().size());
        rooms.forEach(room -> room.onMeasured(0));
        assertThat(world.runUntil(() -> areFresh(queries), millis(8_000))).isTrue();
    }

    private List<StandingQuery> watch(int queries) {
        return IntStream.range(0, queries)
                .mapToObj(query -> {
                    String[] ids = IntStream.range(query * IDS, (query + 1) * IDS)
                            .mapToObj(i -> "car-" + i)
                            .toArray(String[]::new);
                    return client.watch("q" + query, Queries.ids(ids).build(), (same, changes) -> {});
                })
                .toList();
    }

    private static boolean areFresh(List<StandingQuery> queries) {
        return queries.stream().noneMatch(StandingQuery::isStale);
    }
}
