package io.starling.cluster.ledger.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.v1.FenceEvent;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.Write;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Level;
import io.starling.cluster.env.Retention;
import io.starling.cluster.ledger.LoneCopy;
import io.starling.cluster.ledger.events.EventCopy;
import io.starling.cluster.ledger.events.EventServer;
import io.starling.cluster.ledger.events.EventStore;
import io.starling.cluster.sim.SimDisk;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.EventList;
import io.starling.cluster.wire.EventsAsk;
import io.starling.cluster.wire.EventsFrom;
import io.starling.cluster.wire.EventsResult;
import io.starling.cluster.wire.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Steps of level 5, which the log of release 0.6.0 may hold. */
class UnboundedStepsTest {
    private static final List<String> CHANNELS = List.of("a", "a", "a", "b", "c", "c", "c", "c", "c", "d");

    private final FencedTable table = new FencedTable();
    private final Step step = table.after(1000).setLevel(Level.FIVE).build();

    private final List<FenceOp> fences = BoundedStepsTest.circles(500, fence -> {
        String channel = CHANNELS.get(Integer.parseInt(fence.getName()) % CHANNELS.size());
        fence.setCross(true).setChannel(channel).setName(channel.repeat(120) + fence.getName());
    });
    private final List<Write> fixes = IntStream.range(0, 600)
            .mapToObj(seq -> TestTable.parse("id:'" + "x".repeat(64) + "' seq:" + seq + " lat:1 lon:" + seq % 2 * 2))
            .toList();

    @Test
    void eventsThatFindNoRoomStopTheNodeBeforeTheDiskIsFullAndLeaveNothing() {
        SimNode node = new World(1).node("a");
        node.diskBytes(100 << 20);
        var store = new EventStore(node.disk(Address.LEDGER), Retention.DEFAULT);
        table.rows.table.fences.spillTo(head -> store.spill(0, head));

        assertThatThrownBy(() -> table.take(step, fences, fixes)).hasMessageContaining("more than the 100 MB");

        assertThat(node.usedBytes()).isZero();
    }

    @Test
    void eventsThatGoByTheDiskAreTheSameWithTheSameDigest() throws InvalidProtocolBufferException {
        var disk = new SimDisk();
        var store = new EventStore(disk, Retention.DEFAULT);
        var spilling = new FencedTable();
        spilling.rows.table.fences.spillTo(head -> store.spill(0, head));

        assertThat(table.take(step, fences, fixes).size()).isEqualTo(599 * 500);
        assertThat(spilling.take(step, fences, fixes).size())
                .as("events in memory")
                .isZero();

        assertThat(spilling.digest()).isEqualTo(table.digest());
        assertThat(disk.list()).hasSize(1);
        var copy = new EventCopy(step.getSnapshot(), step.getSnapshot(), List.of());
        var server = new EventServer(new EventStore(disk, Retention.DEFAULT), shard -> copy);
        for (String channel : CHANNELS.stream().distinct().toList()) {
            List<FenceEvent> expected = table.events.stream()
                    .filter(event -> event.getFence().startsWith(channel))
                    .toList();
            assertThat(read(server, channel).equals(expected)).as(channel).isTrue();
        }
    }

    @Test
    void aReplayNamesAHeapThatItsVisitsFit() {
        table.take(
                step,
                BoundedStepsTest.circles(150, fence -> {}),
                BoundedStepsTest.numbered(1000, "id:'%d' seq:1 lon:1 lat:1"));
        var copy = new LoneCopy(table.catalog, table.rows.table, step);

        assertThatThrownBy(() -> copy.checkFits(4 << 20)).hasMessageContaining("-Xmx15m");
        copy.checkFits(15 << 20);
    }

    private List<FenceEvent> read(EventServer server, String channel) throws InvalidProtocolBufferException {
        List<FenceEvent> events = new ArrayList<>();
        for (long after = 0; after < step.getSnapshot(); ) {
            var from = EventsFrom.newBuilder().setAfter(after).setSkip(events.size());
            List<EventsResult> results = new ArrayList<>();
            server.read(
                    EventsAsk.newBuilder()
                            .setChannel(channel)
                            .setMostBytes(1 << 21)
                            .addShards(from)
                            .build(),
                    shard -> 0,
                    results::add);
            assertThat(results.get(0).getShards(0).getEvents().size()).isPositive();
            events.addAll(
                    EventList.parseFrom(results.get(0).getShards(0).getEvents()).getEventsList());
            after = results.get(0).getShards(0).getThrough();
        }
        return events;
    }
}
