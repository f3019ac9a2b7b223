package io.starling.cluster.ledger.events;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Retention;
import io.starling.cluster.sim.SimDisk;
import io.starling.cluster.wire.EventRecord;
import io.starling.cluster.wire.EventRun;
import io.starling.cluster.wire.EventsAsk;
import io.starling.cluster.wire.EventsFrom;
import io.starling.cluster.wire.EventsResult;
import io.starling.cluster.wire.ShardEvents;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a node that was away for long tells a reader without a cursor. It has one event from before. */
class EventServerTest {
    private static final long OLD = 10;
    private static final long MISSED = 20;
    private static final long PRESENT = 100_000_000;

    private final EventStore store = new EventStore(new SimDisk(), Retention.DEFAULT);

    EventServerTest() {
        store.log(0)
                .add(EventRecord.newBuilder()
                        .setThrough(OLD)
                        .addRuns(EventRun.newBuilder().setSnapshot(OLD))
                        .build());
    }

    @Test
    void itIsSentPastTheEventsThatExpiredMeanwhile() {
        assertThat(answersOf(new EventCopy(PRESENT, MISSED, List.of())))
                .extracting(ShardEvents::getKeptAfter)
                .containsExactly(MISSED);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, OLD})
    void aCopyThatIsEmptyOrFarBehindGivesItNoPlace(long snapshot) {
        assertThat(answersOf(new EventCopy(snapshot, snapshot, List.of()))).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "other-31: a folder of 0.6.0 does not say which events it deleted for room",
            withExceptions = AssertionError.class)
    void whatAnEarlierReleaseDeletedForRoomHasExpired() {
        var disk = new SimDisk();
        EventLog trimmed = new EventStore(disk, Retention.DEFAULT).log(0);
        trimmed.add(EventRecord.newBuilder()
                .setAfter(OLD)
                .setThrough(MISSED)
                .addRuns(EventRun.newBuilder().setSnapshot(MISSED))
                .build());
        trimmed.sync();

        assertThat(new EventStore(disk, Retention.DEFAULT).expiredThrough()).isGreaterThanOrEqualTo(OLD);
    }

    private List<ShardEvents> answersOf(EventCopy copy) {
        var ask = EventsAsk.newBuilder()
                .setSeeksOldest(true)
                .setWaitFor(PRESENT)
                .setMostBytes(1000)
                .addShards(EventsFrom.getDefaultInstance());
        List<EventsResult> results = new ArrayList<>();
        new EventServer(store, shard -> copy).read(ask.build(), shard -> MISSED, results::add);
        return results.get(0).getShardsList();
    }
}
