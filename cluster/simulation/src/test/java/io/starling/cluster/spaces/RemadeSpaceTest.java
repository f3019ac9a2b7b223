package io.starling.cluster.spaces;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Circle;
import io.starling.api.v1.EventsRequest;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Query;
import io.starling.api.v1.WatchFrame;
import io.starling.api.v1.WatchRequest;
import io.starling.api.v1.Watermark;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Encodings;
import io.starling.cluster.port.FencePort;
import io.starling.cluster.port.Ports;
import io.starling.cluster.port.QueryPort;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.Stamp;
import io.starling.cluster.port.Writes;
import io.starling.cluster.wire.CommonRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A space that is made again under its name is never taken for the former one. */
class RemadeSpaceTest extends ThreeNodes {
    private static final String FLEET = "fleet";

    private long seq;

    @BeforeEach
    void fill() {
        put(named(FLEET));
        assertThat(write(in("a", FLEET), "old")).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void aStreamOfEventsEndsWithItsSpace() {
        FencePort.Events events = events();
        assertThat(next(events)).isPresent();

        remake();

        assertThat(next(events)).isEmpty();
    }

    @Test
    void anOldStreamsWritesDoNotReachTheNextSpace() {
        Ports old = in("b", FLEET);

        remake();

        assertThat(write(old, "late")).isEqualTo(Outcome.REFUSED);
    }

    @Test
    void aGatewayThatMissesTheDeletionCallsNothingFresh() {
        FencePort.Events events = events();
        assertThat(next(events)).isPresent();
        Watcher watcher = watch("c", 0);
        assertThat(watcher.last().getProgress().getStale()).isFalse();
        keepTheListFromC();

        remake();
        world.runFor(millis(100));

        assertThat(watcher.last().getProgress().getStale()).isTrue();
        for (int i = 0; i < 5; i++) {
            assertThat(next(events).orElseThrow().stale()).isTrue();
        }
    }

    @Test
    void aWriteThatSuchAGatewayFailsCountsInTheNextSpace() {
        keepTheListFromC();
        remake();
        Watcher watcher = watch("a", 0);
        assertThat(watcher.last().getProgress().getStale()).isFalse();
        var request = WriteRequest.newBuilder();
        request.addWritesBuilder().setId("new").setSeq(1).setLon(13).setLat(52);
        var port = nodes.ports("c").writes();
        port.tickets().open(FLEET, port.nanos()).fail(Writes.of(request.build()));
        world.runFor(millis(1000));
        assertThat(watcher.last().getProgress().getStale()).isTrue();
    }

    @Test
    void aFailedWriteOfTheFormerSpaceIsNotPassedWithTheListOfTheNext() {
        fail("new", 13);
        world.runFor(millis(500));
        // The ledger would write it off while there is no such space.
        world.network().tap((from, to, message) -> message.hasSieve() ? null : message);
        remake();
        Watcher watcher = watch("a", 0);
        fail("far", 139);
        world.runFor(millis(1000));

        assertThat(watcher.last().getProgress().getStale()).isTrue();
    }

    @Test
    void aWatchThatHoldsTheFormerSpacesResultBeginsAnew() {
        Watcher old = watch("c", 0);
        keepTheListFromC();
        remake();
        write(
                in("a", FLEET),
                "new",
                WriteRequest.newBuilder().setSent(in("a", FLEET).writes().stampTime()));
        world.runFor(millis(300));

        Watcher next = watch("a", old.last().getProgress().getSnapshot());

        assertThat(next.frames.stream().flatMap(frame -> frame.getResultsList().stream()))
                .singleElement()
                .satisfies(result -> assertThat(result.getChange().getReset()).isTrue())
                .satisfies(result ->
                        assertThat(result.getChange().getEnteredList()).hasSize(1));
    }

    @Test
    void noReportAppliesAfterTheDeletion() {
        WriteRequest.Builder request = WriteRequest.newBuilder();
        for (int id = 0; id < 30_000; id++) { // More than one step clears away.
            request.addWritesBuilder()
                    .setId("car" + id)
                    .setSeq(++seq)
                    .setLon(14)
                    .setLat(52);
        }
        Ports old = in("c", FLEET);
        nodes.<WriteReply>ask(reply -> old.writes().write(request.build(), reply::done));
        world.runFor(millis(1_000));
        keepTheListFromC();
        List<WriteReply> replies = new ArrayList<>();
        for (int round = 0; round < 100; round++) {
            var some = WriteRequest.newBuilder()
                    .addAllWrites(request.getWritesList().subList(29_900, 30_000))
                    .addWrites(request.getWrites(0));
            some.getWritesBuilderList().forEach(write -> write.setSeq(++seq));
            world.after(millis(round), () -> old.writes().write(some.build(), replies::add));
        }

        delete(FLEET, 0);

        long deleted = nodes.ask(nodes.ports("a").spaces()::list).orElseThrow().getVersion();
        assertThat(replies).hasSize(100).flatMap(WriteReply::getSnapshotsList).allMatch(applied -> applied < deleted);
    }

    @Test
    void aWatermarkOfTheFormerSpaceRegistersNoSource() {
        var word = Watermark.newBuilder().setSource("fixes");
        word.setSnapshot(vouch(in("a", FLEET), word).getSnapshot());

        remake();

        assertThat(vouch(in("a", FLEET), word).getError()).contains("before the space fleet was made");
        assertThat(vouch(in("a", FLEET), word.clearSnapshot().setRecall(true)).getRegistered())
                .isFalse();
    }

    @Test
    void aLateCopyOfAStampedWriteDoesNotReachTheNextSpace() {
        var request = WriteRequest.newBuilder().setSent(in("b", FLEET).writes().stampTime());
        request.addWritesBuilder().setId("late").setSeq(1).setLon(14).setLat(52);
        Supplier<Outcome> attempt =
                () -> nodes.<WriteReply>ask(reply -> in("c", FLEET).writes().write(request.build(), reply::done))
                        .orElseThrow()
                        .getOutcomes(0);
        assertThat(attempt.get()).isEqualTo(Outcome.APPLIED);
        remake();
        long rightAfter = in("b", FLEET).writes().stampTime();

        assertThat(attempt.get()).isEqualTo(Outcome.REFUSED);

        request.setSent(rightAfter);
        assertThat(attempt.get()).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void aSenderThatDoesNotKnowTheTimeYetMustLearnItBeforeItWritesToTheNextSpace() {
        var request = WriteRequest.newBuilder().setSent(0);
        request.addWritesBuilder().setId("first").setSeq(1).setLon(14).setLat(52);
        Supplier<WriteReply> attempt =
                () -> nodes.<WriteReply>ask(reply -> in("c", FLEET).writes().write(request.build(), reply::done))
                        .orElseThrow();
        assertThat(attempt.get().getOutcomes(0)).isEqualTo(Outcome.APPLIED);
        remake();

        WriteReply late = attempt.get();

        assertThat(late.getOutcomes(0)).isEqualTo(Outcome.REFUSED);
        assertThat(late.getOlderThanSpace()).isTrue();
        request.setSent(late.getTime());
        assertThat(attempt.get().getOutcomes(0)).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void aLateCopyOfAStampedChangeOfFencesDoesNotReachTheNextSpace() {
        var delete = FenceOp.newBuilder();
        delete.getDeleteBuilder().setName("toll").setVersion(9);
        Function<Stamp, Outcome> attempt = stamp -> nodes.<List<FenceResult>>ask(
                        reply -> in("c", FLEET).changeFences(List.of(delete.build()), 0, stamp, reply::done))
                .orElseThrow()
                .get(0)
                .getOutcome();
        var old = new Stamp(in("b", FLEET).writes().stampTime(), 0);
        assertThat(attempt.apply(old)).isEqualTo(Outcome.APPLIED);

        remake();

        assertThat(attempt.apply(old)).isEqualTo(Outcome.REFUSED);
        assertThat(attempt.apply(Stamp.UNTIMED)).isEqualTo(Outcome.REFUSED);
        assertThat(attempt.apply(new Stamp(in("b", FLEET).writes().stampTime(), 0)))
                .isEqualTo(Outcome.APPLIED);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 12_345})
    void whatHasNoStampOfThisClusterIsRefusedForAMinute(long sentMs) {
        Supplier<List<Outcome>> attempts = () -> {
            Ports ports = in("b", FLEET);
            var request = WriteRequest.newBuilder();
            request.addWritesBuilder().setId("late").setSeq(++seq).setLon(14).setLat(52);
            var stamp = new Stamp(sentMs, 0);
            WriteReply written = nodes.<ByteString>ask(reply -> ports.writes()
                            .write(
                                    Writes.of(request.build()).stamped(stamp),
                                    Arrival.live(ports.writes().nanos()),
                                    reply::done))
                    .map(encoded -> Encodings.parse(WriteReply.parser(), encoded))
                    .orElseThrow();
            List<FenceResult> fenced = nodes.<List<FenceResult>>ask(
                            reply -> ports.changeFences(List.of(toll()), 0, stamp, reply::done))
                    .orElseThrow();
            return List.of(written.getOutcomes(0), fenced.get(0).getOutcome());
        };
        assertThat(attempts.get()).containsOnly(Outcome.APPLIED);

        remake();

        assertThat(attempts.get()).containsOnly(Outcome.REFUSED);
        world.runFor(millis(58_000));
        assertThat(attempts.get()).containsOnly(Outcome.REFUSED);
        world.runFor(millis(2_000));
        assertThat(attempts.get()).containsOnly(Outcome.APPLIED);
    }

    @Test
    void aSpaceOfAnotherNameNeedsNoStamp() {
        delete(FLEET, 0);
        put(named("other"));

        assertThat(write(in("b", "other"), "new")).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void theLedgerIsToldWhenEachPutOfAFenceWasSent() {
        long before = nodes.ask(nodes.ports("a").spaces()::list).orElseThrow().getVersion();
        Set<Long> told = new TreeSet<>();
        world.network().tap((from, to, message) -> {
            message.getLedger().getBatches().getBatchesList().stream()
                    .flatMap(batch -> batch.getCommonList().stream())
                    .filter(CommonRow::hasPutSeen)
                    .forEach(row -> told.add(Math.min(row.getPutSeen(), before)));
            return message;
        });

        for (Stamp stamp : List.of(
                Stamp.NONE, Stamp.UNTIMED, new Stamp(in("b", FLEET).writes().stampTime(), 0))) {
            nodes.<List<FenceResult>>ask(reply -> in("c", FLEET).changeFences(List.of(toll()), 0, stamp, reply::done));
        }

        assertThat(told).containsExactly(0L, 1L, before);
    }

    private static FenceOp toll() {
        var put = FenceOp.newBuilder();
        put.getPutBuilder()
                .setName("toll")
                .setVersion(1)
                .setChannel("tolls")
                .getCircleBuilder()
                .setLon(13)
                .setLat(52)
                .setMeters(9);
        return put.build();
    }

    private void fail(String id, double lon) {
        var request = WriteRequest.newBuilder();
        request.addWritesBuilder().setId(id).setSeq(1).setLon(lon).setLat(52);
        var port = in("c", FLEET).writes();
        port.write(Writes.of(request.build()), new Arrival(port.nanos(), Arrival.Kind.OVERDUE), reply -> {});
    }

    private void remake() {
        delete(FLEET, 0);
        put(named(FLEET));
    }

    private void keepTheListFromC() {
        world.network()
                .tap((from, to, message) ->
                        to.node().equals("c") && message.getLedger().getSpaces().hasNews() ? null : message);
    }

    private Outcome write(Ports ports, String id) {
        return write(ports, id, WriteRequest.newBuilder());
    }

    private Outcome write(Ports ports, String id, WriteRequest.Builder request) {
        request.addWritesBuilder().setId(id).setSeq(++seq).setLon(13).setLat(52);
        return nodes.<WriteReply>ask(reply -> ports.writes().write(request.build(), reply::done))
                .orElseThrow()
                .getOutcomes(0);
    }

    private FencePort.Events events() {
        return in("c", FLEET)
                .fences()
                .events(EventsRequest.newBuilder().setChannel("tolls").build());
    }

    private Optional<FencePort.EventBatch> next(FencePort.Events events) {
        return nodes.ask(
                (Reply<FencePort.EventBatch> reply) -> events.next(new FencePort.EventsReply(reply, Assertions::fail)));
    }

    private Watcher watch(String node, long since) {
        var watcher = new Watcher();
        var request = WatchRequest.newBuilder();
        request.addOpsBuilder()
                .getWatchBuilder()
                .setName("block")
                .setSince(since)
                .setQuery(Query.newBuilder()
                        .setCircle(Circle.newBuilder().setLon(13).setLat(52).setMeters(100)));
        in(node, FLEET).queries().open(watcher).submit(request.build());
        world.runFor(millis(300));
        return watcher;
    }

    private static final class Watcher implements QueryPort.Subscriber {
        final List<WatchFrame> frames = new ArrayList<>();

        WatchFrame last() {
            return frames.get(frames.size() - 1);
        }

        @Override
        public void frame(ByteString frame) {
            frames.add(Encodings.parse(WatchFrame.parser(), frame));
        }

        @Override
        public long backlogBytes() {
            return 0;
        }

        @Override
        public void ended(String reason) {}
    }
}
