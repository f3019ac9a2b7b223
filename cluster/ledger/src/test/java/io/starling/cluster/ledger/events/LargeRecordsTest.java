package io.starling.cluster.ledger.events;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.api.v1.FenceEvent;
import io.starling.cluster.env.Retention;
import io.starling.cluster.sim.SimDisk;
import io.starling.cluster.wire.EventList;
import io.starling.cluster.wire.EventRecord;
import io.starling.cluster.wire.EventRun;
import io.starling.cluster.wire.EventsFrom;
import io.starling.cluster.wire.RecordsAsk;
import io.starling.cluster.wire.RecordsChunk;
import io.starling.cluster.wire.ShardEvents;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One step's events lie in one record, as release 0.6.0 stores any number of them. */
class LargeRecordsTest {
    private static final long SNAPSHOT = 10;
    private static final EventCopy COPY = new EventCopy(SNAPSHOT, SNAPSHOT, List.of("peer"));
    private static final EventCopy.All COPIES = shard -> shard == 0 ? COPY : null;

    @ParameterizedTest
    @CsvSource({"3000, true", "68000, false"})
    void aLargeRecordGoesFromNodeToNodeInPieces(int events, boolean fitsAMessage) {
        List<EventRun> runs = List.of(run("few", 3), run("many", events), run("some", 1500));
        var store = new EventStore(new SimDisk(), Retention.DEFAULT);
        store.log(0)
                .add(EventRecord.newBuilder()
                        .setThrough(SNAPSHOT)
                        .addAllRuns(runs)
                        .build());

        for (int heir = 0; heir < 2; heir++) {
            store = refillFrom(new EventServer(store, COPIES));
        }

        for (EventRun run : runs) {
            assertThat(read(store.log(0), run.getChannel()).equals(run.getEvents()))
                    .as(run.getChannel())
                    .isTrue();
        }
        List<RecordsChunk> forOldNode = new ArrayList<>();
        new EventServer(store, COPIES)
                .read(RecordsAsk.newBuilder().setThrough(SNAPSHOT).build(), forOldNode::add);
        assertThat(forOldNode.get(0).getRecordsList().stream()
                        .map(record -> record.getRunsList().equals(runs)))
                .isEqualTo(fitsAMessage ? List.of(true) : List.of());
    }

    /** Returns the new store after a restart. */
    private static EventStore refillFrom(EventServer peer) {
        var disk = new SimDisk();
        var asks = new ArrayDeque<RecordsAsk>();
        var repair =
                new EventRepair(new EventStore(disk, Retention.DEFAULT), COPIES, () -> 0, (node, ask) -> asks.add(ask));
        repair.tick(SNAPSHOT);
        while (!asks.isEmpty()) {
            peer.read(asks.remove(), chunk -> {
                assertThat(chunk.getSerializedSize()).isLessThan(2 << 20);
                repair.onChunk("peer", chunk);
            });
        }
        return new EventStore(disk, Retention.DEFAULT);
    }

    private static ByteString read(EventLog log, String channel) {
        ByteString all = ByteString.EMPTY;
        for (var from = EventsFrom.newBuilder(); from.getAfter() < SNAPSHOT; ) {
            var reader = new ChannelReader(channel, from.build(), 700_000);
            assertThat(log.read(from.getAfter(), reader, () -> {})).isTrue();
            ShardEvents answer = reader.result(COPY).build();
            assertThat(answer.getEvents().size()).isBetween(1, 710_000);
            all = all.concat(answer.getEvents());
            int count = Pieces.prefix(answer.getEvents(), Integer.MAX_VALUE, Integer.MAX_VALUE)
                    .events();
            from.setAfter(answer.getThrough()).setSkip(from.getSkip() + count);
        }
        return all;
    }

    private static EventRun run(String channel, int count) {
        var events = EventList.newBuilder();
        String name = "x".repeat(1000);
        for (int seq = 0; seq < count; seq++) {
            events.addEvents(FenceEvent.newBuilder().setFence(name).setSeq(seq));
        }
        return EventRun.newBuilder()
                .setSnapshot(SNAPSHOT)
                .setChannel(channel)
                .setEvents(events.build().toByteString())
                .build();
    }
}
