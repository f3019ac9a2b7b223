package io.starling.cluster.sources;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;
import io.starling.api.v1.VouchReply;
import io.starling.api.v1.VouchRequest;
import io.starling.api.v1.WatchFrame;
import io.starling.api.v1.WatchRequest;
import io.starling.api.v1.Watermark;
import io.starling.cluster.node.WholeNodes;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.Encodings;
import io.starling.cluster.port.QueryPort;
import io.starling.cluster.port.Reply;
import io.starling.cluster.sim.World;
import io.starling.model.SourceRules;
import io.starling.model.SpacePrefix;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Readers of a queue vouch for their watermarks on three whole nodes, and a subscriber notes what it is told. */
class SourcesTest {
    private static final List<String> ALL = List.of("a", "b", "c");
    private static final long HOUR_MICROS = 3_600_000_000L;
    private static final Query NEAREST = Query.newBuilder()
            .setNearest(Nearest.newBuilder().setLon(13).setLat(52).setK(1))
            .build();

    private final WholeNodes nodes = new WholeNodes();
    private final World world = nodes.world;
    private final List<Told> told = new ArrayList<>();
    private final String leader;
    private final String watched;
    private final String third;

    private record Told(long nanos, boolean stale) {}

    SourcesTest() {
        ALL.forEach(name -> nodes.start(name, ALL));
        world.runFor(millis(10_000));
        leader = nodes.status("a").orElseThrow().getLeader();
        List<String> others = ALL.stream().filter(name -> !name.equals(leader)).toList();
        watched = others.get(0);
        third = others.get(1);
        subscribe();
    }

    @ParameterizedTest(name = "the leader is lost {0} ms later")
    @ValueSource(ints = {0, 200, 350, 2000})
    void nothingIsFreshHalfASecondAfterASilentSourcesWatermark(int leaderLostMs) {
        Reader reader = settled(new Reader(word()));

        reader.stopped = true;
        world.after(millis(leaderLostMs), world.node(leader)::powerLoss);
        world.runFor(millis(15_000));

        assertFreshOnlyNear(reader);
        assertThat(status().getProblemsList())
                .anyMatch(problem ->
                        SpacePrefix.plain(problem).matches("The source fixes is (14\\.[5-9]|15\\.[0-4]) s.*"));
    }

    @ParameterizedTest(name = "the leader: {0}, paused: {1}")
    @CsvSource({"true,false", "true,true", "false,false", "false,true"})
    void aHealthySourceStaysFreshWhenANodeIsLost(boolean isLeader, boolean paused) {
        settled(new Reader(word()));

        var lost = world.node(isLeader ? leader : third);
        world.after(0, paused ? lost::pause : lost::powerLoss);
        world.runFor(millis(3000));

        assertThat(told).hasSizeGreaterThan(20).noneMatch(Told::stale);
    }

    @Test
    void oneOfTwoReadersCannotSpeakForTheOther() {
        var staying = new Reader(word().setParts(3).addReads(0).addReads(2));
        Reader leaving = settled(new Reader(word().setParts(3).addReads(1)));

        leaving.stopped = true;
        world.runFor(millis(1000));
        assertFreshOnlyNear(leaving);
        assertThat(status().getSources(0).getFirstBehindList()).containsExactly(1);

        staying.word.addReads(1);
        settled(staying);
    }

    @Test
    void aPartCountsOnceAnyReaderHasNamedItUntilOneKnowsThatItIsGone() {
        Reader reader = settled(new Reader(word().setParts(1).addReads(0)));

        say(word().setSnapshot(snapshot()).setParts(2));
        assertThat(isStale()).isTrue();
        world.runFor(millis(2000));
        assertThat(isStale()).isTrue();

        reader.word.setNoMoreParts(true);
        settled(reader);
    }

    @ParameterizedTest(name = "the clocks move by {0} h")
    @ValueSource(ints = {0, -1, 1})
    void afterARestartNothingIsFreshUntilTheSourceIsBackAndThenAtOnce(int hours) {
        Reader reader = settled(new Reader(word()));
        reader.stopped = true;
        ALL.forEach(name -> world.node(name).powerLoss());
        world.runFor(millis(60_000));
        ALL.forEach(name -> world.node(name).jumpClock(hours * HOUR_MICROS));
        ALL.forEach(name -> nodes.start(name, ALL));
        world.runFor(millis(15_000));
        assertThat(isStale()).isTrue();

        // Each of these was true when it was said, during the outage.
        for (int afterMs = 0; afterMs < 20_000; afterMs += 200) {
            say(word().setSnapshot(reader.snapshot).setAfterMs(afterMs));
            assertThat(isStale()).isTrue();
        }

        new Reader(word());
        world.runFor(millis(200));
        assertThat(isStale()).isFalse();
    }

    @ParameterizedTest(name = "the clocks jump by {0} h")
    @ValueSource(ints = {-1, 1})
    void wrongClocksMakeNoWatermarkLater(int hours) {
        ALL.forEach(name -> world.node(name).jumpClock(hours * HOUR_MICROS));
        Reader reader = settled(new Reader(word()));

        reader.lagMs = 490;
        world.runFor(millis(3000));
        reader.stopped = true;
        world.runFor(millis(1000));

        assertFreshOnlyNear(reader);
    }

    @Test
    void aBacklogStaysStaleWhenSnapshotTimeJumpsToClocksThatAreSetRight() {
        Reader reader = settled(new Reader(word()));
        reader.lagMs = 30_000;
        ALL.forEach(name -> world.node(name).powerLoss());
        world.runFor(millis(60_000));
        ALL.forEach(name -> world.node(name).jumpClock(-HOUR_MICROS));
        ALL.forEach(name -> nodes.start(name, ALL));
        world.runFor(millis(10_500)); // Until then, the power cut alone makes results stale.
        told.clear();
        subscribe();
        long before = snapshot();

        ALL.forEach(name -> world.node(name).jumpClock(HOUR_MICROS));
        world.runFor(millis(2000));

        assertThat(snapshot() - before).isGreaterThan(60_000_000);
        assertThat(told).isNotEmpty().allMatch(Told::stale);
        reader.lagMs = 100;
        settled(reader);
    }

    @Test
    void aRepeatedWordAndOneFromTheFutureVouchForNothing() {
        Watermark.Builder once = word().setSnapshot(snapshot());
        for (int repeat = 0; repeat < 12; repeat++) {
            assertThat(say(once).getError()).isEmpty();
            world.runFor(millis(50));
        }
        assertThat(say(word().setSnapshot(snapshot() + HOUR_MICROS)).getError()).contains("has not reached");
        assertThat(say(once.setAfterMs(60_000)).getError()).contains("have not passed");

        assertThat(isStale()).isTrue();
    }

    @Test
    void lateWordsUndoNeitherARetirementNorTheNextRegistration() {
        Watermark.Builder early = word().setSnapshot(snapshot());
        say(early);
        Watermark.Builder end = word().setSnapshot(snapshot()).setEnd(true);
        assertThat(say(end).getError()).isEmpty();

        assertThat(say(early).getError()).contains("too old");
        world.runFor(millis(1000));
        assertThat(status().getSourcesList()).isEmpty();
        assertThat(isStale()).isFalse();

        say(word().setSnapshot(snapshot()));
        assertThat(say(end).getError()).contains("too old");
        world.runFor(millis(1000));
        assertThat(isStale()).isTrue();
    }

    @Test
    void bookmarksOutliveARetirementAndARestart() {
        say(word().setSnapshot(snapshot()).setParts(2).putBookmarks(0, "5").putBookmarks(1, "6"));
        say(word().setSnapshot(snapshot()).setParts(2).putBookmarks(1, "7").setEnd(true));

        ALL.forEach(name -> world.node(name).powerLoss());
        ALL.forEach(name -> nodes.start(name, ALL));
        world.runFor(millis(10_000));

        assertThat(say(word().setRecall(true)).getBookmarksMap()).isEqualTo(Map.of(0, "5", 1, "7"));
        world.runFor(millis(500)); // Until then, any write may be missing that failed as the power went.
        assertThat(isStale()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, SourceRules.SOURCES})
    void onlyRetiredSourcesMakeRoomForNewOnes(int count) {
        long snapshot = snapshot();
        for (int source = 0; source < count; source++) {
            say(word().setSource("s" + source).setSnapshot(snapshot).setParts(SourceRules.PARTS / count));
        }
        assertThat(say(word().setSnapshot(snapshot)).getError()).contains("limit");

        say(word().setSource("s0").setSnapshot(snapshot()).setEnd(true));

        assertThat(say(word().setSnapshot(snapshot)).getError()).isEmpty();
        world.runFor(millis(500));
        assertThat(status().getSourcesList()).hasSize(count);
    }

    @Test
    void aWatermarkFromTheFutureRegistersNothingAndSavesNoBookmark() {
        VouchReply reply = say(word().setSnapshot(snapshot()).setAfterMs(60_000).putBookmarks(0, "5"));
        world.runFor(millis(2_000));

        assertThat(reply.getError()).contains("have not passed");
        assertThat(isStale()).isFalse();
        assertThat(say(word().setRecall(true)).getBookmarksMap()).isEmpty();
    }

    private Reader settled(Reader reader) {
        world.runFor(millis(500));
        told.clear();
        world.runFor(millis(500));
        assertThat(told).isNotEmpty().noneMatch(Told::stale);
        return reader;
    }

    private void assertFreshOnlyNear(Reader stopped) {
        assertThat(told)
                .filteredOn(each -> each.nanos - stopped.watermarkNanos > millis(500))
                .isNotEmpty()
                .allMatch(Told::stale);
    }

    private static Watermark.Builder word() {
        return Watermark.newBuilder().setSource("fixes");
    }

    private long snapshot() {
        return say(word()).getSnapshot();
    }

    private VouchReply say(Watermark.Builder word) {
        return nodes.<VouchReply>ask(reply -> send(watched, word, reply)).orElseThrow();
    }

    private void send(String gateway, Watermark.Builder word, Reply<VouchReply> reply) {
        nodes.ports(gateway)
                .writes()
                .vouch(VouchRequest.newBuilder().addWatermarks(word).build(), reply);
    }

    private ClusterStatus status() {
        return nodes.status(watched).orElseThrow();
    }

    private boolean isStale() {
        return nodes.<Answers>ask(reply -> nodes.ports(watched).queries().query(NEAREST, reply))
                .orElseThrow()
                .decoded()
                .getStale();
    }

    private void subscribe() {
        var request = WatchRequest.newBuilder();
        request.addOpsBuilder().getWatchBuilder().setName("near").setQuery(NEAREST);
        nodes.ports(watched)
                .queries()
                .open(new QueryPort.Subscriber() {
                    @Override
                    public void frame(ByteString encoded) {
                        WatchFrame frame = Encodings.parse(WatchFrame.parser(), encoded);
                        if (frame.hasProgress()) {
                            told.add(new Told(
                                    world.nanos(),
                                    frame.getProgress().getStale()
                                            || frame.getProgress().getExceptCount() > 0));
                        }
                    }

                    @Override
                    public long backlogBytes() {
                        return 0;
                    }

                    @Override
                    public void ended(String reason) {
                        told.add(new Told(world.nanos(), true));
                    }
                })
                .submit(request.build());
    }

    /** Speaks through every node that runs, fifty times a second. */
    private final class Reader implements Reply<VouchReply> {
        final Watermark.Builder word;
        int lagMs = 100;
        boolean stopped;
        long snapshot;
        long watermarkNanos;
        private long heardNanos;

        Reader(Watermark.Builder word) {
            this.word = word;
            world.after(0, this::speak);
        }

        private void speak() {
            if (!stopped) {
                watermarkNanos = world.nanos() - millis(lagMs);
                word.setSnapshot(snapshot).setAfterMs((int) Math.floorDiv(watermarkNanos - heardNanos, millis(1)));
                ALL.stream().filter(name -> world.node(name).up()).forEach(name -> send(name, word, this));
                world.after(millis(20), this::speak);
            }
        }

        @Override
        public void done(VouchReply reply) {
            if (reply.getSnapshot() > snapshot) {
                snapshot = reply.getSnapshot();
                heardNanos = world.nanos();
            }
        }

        @Override
        public void unavailable(String reason) {}
    }
}
