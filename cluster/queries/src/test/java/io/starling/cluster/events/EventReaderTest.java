package io.starling.cluster.events;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.starling.api.v1.EventsRequest;
import io.starling.api.v1.FenceEvent;
import io.starling.cluster.cuts.ReadBarrier;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Meters;
import io.starling.cluster.env.Sidework;
import io.starling.cluster.port.FencePort;
import io.starling.cluster.port.Reply;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.spaces.Accounts;
import io.starling.cluster.timeline.Timeline;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.EventList;
import io.starling.cluster.wire.EventsAsk;
import io.starling.cluster.wire.EventsFrom;
import io.starling.cluster.wire.EventsResult;
import io.starling.cluster.wire.FenceMessage;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.View;
import io.starling.cluster.writes.StampClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.function.DoubleConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader against three scripted copies, which cut their answers short anywhere, lose them and give them late. */
class EventReaderTest {
    private static final List<String> COPIES = List.of("a", "b", "c");
    private static final long CLUSTER = 7;
    private static final long NEWEST = 8;

    private record Sent(String node, EventsAsk ask) {}

    private final List<FenceEvent> all = new ArrayList<>();
    private final List<Sent> asks = new ArrayList<>();
    private final Map<String, Long> keptAfter = new HashMap<>();
    private final List<FenceEvent> read = new ArrayList<>();
    private final List<String> cursors = new ArrayList<>();
    private final List<String> endings = new ArrayList<>();
    private final List<String> starts = new ArrayList<>();
    private SplittableRandom random = new SplittableRandom(1);
    private long goneThrough;
    private long silenceOfCNanos;
    private long nanos;
    private long progress;
    private String frameCursor = "";
    private boolean asked;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void aReaderThatResumesAnywhereGetsEachEventOnceAndInOrder(long seed) {
        random = new SplittableRandom(seed);
        makeEvents();
        keptAfter.put("b", 4L);
        for (String after = ""; progress < NEWEST && endings.isEmpty(); ) {
            follow(after, read.size() + 40);
            after = frameCursor;
            if (progress < NEWEST && random.nextBoolean()) {
                int kept = read.size() - random.nextInt(30);
                read.subList(kept, read.size()).clear();
                cursors.subList(kept, cursors.size()).clear();
                after = cursors.get(kept - 1);
            }
        }
        assertThat(endings).isEmpty();
        assertThat(read).isEqualTo(all);
    }

    @Test
    void aCursorThatNoCopyCoversIsGoneAndAReaderWithoutOneBeginsAtTheOldest() {
        makeEvents();
        keptAfter.putAll(Map.of("a", 5L, "b", 3L, "c", 4L));
        follow(new Cursors(CLUSTER, "tolls").text(Position.endOf(2)), Integer.MAX_VALUE);
        follow(new Cursors(CLUSTER + 1, "tolls").text(Position.endOf(6)), Integer.MAX_VALUE);
        assertThat(endings).containsExactly("gone", "gone");
        assertThat(read).isEmpty();

        endings.clear();
        all.removeIf(event -> event.getSnapshot() <= 3);
        follow("", Integer.MAX_VALUE);
        assertThat(read).isEqualTo(all);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 2})
    void aReaderWithoutACursorWaitsForEventsThatTwoCopiesHaveYetToFetch(long deleted) {
        makeEvents();
        all.removeIf(event -> event.getSnapshot() <= deleted);
        goneThrough = deleted;
        keptAfter.putAll(Map.of("a", 5L, "b", 5L, "c", deleted));
        silenceOfCNanos = 1_000_000_000;

        follow("", Integer.MAX_VALUE);

        assertThat(read).isEqualTo(all);
    }

    @Test
    void aReaderWithoutACursorDoesNotWaitForEventsThatWereDeleted() {
        makeEvents();
        all.removeIf(event -> event.getSnapshot() <= 3);
        goneThrough = 5;
        keptAfter.putAll(Map.of("a", 3L, "b", 4L));
        silenceOfCNanos = Long.MAX_VALUE;

        follow("", Integer.MAX_VALUE);

        assertThat(read).isEqualTo(all);
    }

    @Test
    void aReaderWithoutACursorGetsOneBeforeItsFirstEvent() {
        makeEvents();

        all.removeIf(event -> event.getSnapshot() <= 3);

        follow("", 1);

        assertThat(Cursors.parse(starts.get(0), "tolls").position())
                .isEqualTo(Position.endOf(all.get(0).getSnapshot() - 1));
    }

    @Test
    void aReaderThatAsksForNowLateGetsWhatHasHappenedSince() {
        makeEvents();

        follow("since-" + StampClock.millisAt(CLUSTER + 1, 0), Integer.MAX_VALUE);
        assertThat(endings).containsExactly("gone");
        endings.clear();
        follow("since-" + StampClock.millisAt(CLUSTER, 0), Integer.MAX_VALUE);

        assertThat(read).isEqualTo(all);
    }

    @Test
    void aDamagedCursorOrAnotherChannelsIsBadInput() {
        String cursor = new Cursors(CLUSTER, "tolls").text(new Position(5, 3, 2));
        assertThat(Cursors.parse(cursor, "tolls").position()).isEqualTo(new Position(5, 3, 2));
        assertThatThrownBy(() -> Cursors.parse(cursor, "queue")).hasMessageContaining("another channel");
        for (int i = 0; i < cursor.length(); i++) {
            String damaged = cursor.substring(0, i) + (cursor.charAt(i) == 'A' ? 'B' : 'A') + cursor.substring(i + 1);
            assertThatThrownBy(() -> Cursors.parse(damaged, "tolls")).hasMessageContaining("is no cursor");
        }
    }

    /** An event's epoch is its shard here. */
    private void makeEvents() {
        for (long snapshot = 1; snapshot <= NEWEST; snapshot += random.nextInt(1, 3)) {
            for (int shard = 0; shard < Shards.COUNT; shard++) {
                for (int count = random.nextInt(-8, 7); count > 0; count--) {
                    all.add(FenceEvent.newBuilder()
                            .setSnapshot(snapshot)
                            .setEpoch(shard)
                            .setSeq(all.size())
                            .build());
                }
            }
        }
    }

    /** Reads at a new gateway until it has so many events in all, or there are no more. */
    private void follow(String after, int enough) {
        Env env = env();
        var timeline = new Timeline(env, new Accounts());
        var barrier = new ReadBarrier(env);
        barrier.onCut(Cut.newBuilder().setFloor(NEWEST).setAskedNanos(nanos + 1).build());
        var reads = new FenceReads(env, timeline, barrier, new Sidework(env), 1 << 18);
        View view = View.newBuilder()
                .setCluster(CLUSTER)
                .addAllShards(Collections.nCopies(
                        Shards.COUNT, Shard.newBuilder().addAllReplicas(COPIES).build()))
                .build();
        Cut.Builder cut = Cut.newBuilder().setSnapshot(NEWEST).setFloor(NEWEST);
        timeline.lease.onView(view);
        timeline.lease.onCut(cut.setAskedNanos(nanos).build());
        reads.onView(view);
        var reader = new EventReader(
                reads,
                EventsRequest.newBuilder().setChannel("tolls").setAfter(after).build());
        reads.start(reader);
        asked = false;
        int ended = endings.size();
        for (int turn = 0; read.size() < enough && progress < NEWEST && endings.size() == ended; turn++) {
            assertThat(turn).as("the reader has stalled").isLessThan(100_000);
            nanos += 2_000_000;
            timeline.lease.onCut(cut.setAskedNanos(nanos).build());
            reads.onCut(cut.build());
            if (!asked && random.nextInt(5) == 0) {
                asked = true;
                reader.next(new FencePort.EventsReply(new Taker(), reason -> endings.add("gone")));
            }
            if (!asks.isEmpty() && random.nextInt(8) == 0) {
                Sent sent = asks.remove(random.nextInt(asks.size()));
                if (random.nextInt(10) > 0 && (nanos > silenceOfCNanos || !sent.node.equals("c"))) {
                    reads.onAnswer(sent.node, answer(sent));
                } else if (random.nextBoolean()) {
                    reads.onLoss(new Address(sent.node, Address.LEDGER));
                }
            }
        }
    }

    private FenceMessage answer(Sent sent) {
        var result = EventsResult.newBuilder().setToken(sent.ask.getToken());
        for (EventsFrom from : sent.ask.getShardsList()) {
            var answer = result.addShardsBuilder().setFrom(from).setThrough(from.getAfter());
            if (keptAfter.getOrDefault(sent.node, 0L) > from.getAfter()) {
                answer.setKeptAfter(keptAfter.getOrDefault(sent.node, 0L)).setGoneThrough(goneThrough);
                continue;
            }
            List<FenceEvent> rest = all.stream()
                    .filter(event -> event.getEpoch() == from.getShard() && event.getSnapshot() > from.getAfter())
                    .skip(from.getSkip())
                    .toList();
            int given = Math.min(rest.size(), random.nextInt(1, 5));
            answer.setThrough(given == rest.size() ? NEWEST : rest.get(given).getSnapshot() - 1)
                    .setEvents(EventList.newBuilder()
                            .addAllEvents(rest.subList(0, given))
                            .build()
                            .toByteString());
        }
        return FenceMessage.newBuilder().setEventsResult(result).build();
    }

    private Env env() {
        DoubleConsumer ignored = value -> {};
        return Reflection.newProxy(Env.class, (proxy, method, arguments) -> switch (method.getName()) {
            case "nanos" -> nanos;
            case "random" -> random;
            case "meters" -> Reflection.newProxy(Meters.class, (meters, kind, names) -> ignored);
            case "send" ->
                asks.add(new Sent(
                        ((Address) arguments[0]).node(),
                        ((Envelope) arguments[1]).getLedger().getFences().getEventsAsk()));
            case "execute" -> Executors.callable((Runnable) arguments[0]).call();
            default -> false;
        });
    }

    private final class Taker implements Reply<FencePort.EventBatch> {
        @Override
        public void done(FencePort.EventBatch batch) {
            try {
                batch.forEach((bytes, from, to, cursor) -> {
                    read.add(FenceEvent.parser().parseFrom(bytes, from, to - from));
                    cursors.add(new String(cursor, StandardCharsets.US_ASCII));
                });
            } catch (IOException broken) {
                throw new UncheckedIOException(broken);
            }
            asked = false;
            starts.add(batch.start());
            progress = batch.progress();
            frameCursor = batch.cursor();
            assertThat(all.subList(read.size(), all.size())).noneMatch(event -> event.getSnapshot() <= progress);
        }

        @Override
        public void unavailable(String reason) {
            endings.add(reason);
        }
    }
}
