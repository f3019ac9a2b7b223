package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.VouchReply;
import io.starling.api.v1.VouchRequest;
import io.starling.api.v1.Watermark;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.client.Queries;
import io.starling.client.Writes;
import io.starling.cluster.port.Reply;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.sim.World;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sources and {@code forget}, with each kind of fault at each node while a call is under way. */
class UpkeepInFaultsTest {
    private static final int ROUNDS = 15;
    private static final int TRIPS = 200;

    private enum Fault {
        CRASH,
        EMPTY_DISK,
        PAUSE,
        CUT,
        POWER_CUT_OF_ALL
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void aSilentSourceKeepsResultsStaleAndNoSavedBookmarkIsLost(long seed) {
        var run = new Run(seed);
        run.vouch(source().setSnapshot(run.recall().getSnapshot()));
        run.world.runFor(millis(500));
        List<Boolean> staleMarks = new ArrayList<>();
        run.meanwhile = node -> run.nodes
                .ports(node)
                .queries()
                .query(
                        Queries.nearest(0, 0, 1).build(),
                        Reply.of(answer -> staleMarks.add(answer.decoded().getStale()), refusal -> {}));
        List<String> saved = new ArrayList<>(List.of(""));

        for (int round = 0; round < ROUNDS; round++) {
            String bookmark = "%02d".formatted(round);
            var word = source().setSeen(run.recall().getSnapshot()).putBookmarks(0, bookmark);
            run.nodes
                    .ports("a")
                    .writes()
                    .vouch(
                            VouchRequest.newBuilder().addWatermarks(word).build(),
                            Reply.of(reply -> saved.add(reply.getError().isEmpty() ? bookmark : ""), refusal -> {}));
            run.strike(round);

            String kept = run.recall().getBookmarksOrDefault(0, "");
            assertThat(saved).allSatisfy(each -> assertThat(each).isLessThanOrEqualTo(kept));
        }

        assertThat(saved).anyMatch(bookmark -> !bookmark.isEmpty());
        assertThat(staleMarks).containsOnly(true);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void forgettingTakesNoLiveObjectAndLetsNoOldReportBack(long seed) {
        var run = new Run(seed);
        run.cluster.move("a", 10);
        List<Outcome> ofOldReports = new ArrayList<>();

        for (int round = 0; round < ROUNDS; round++) {
            String trip = "trip-" + round + "-";
            long fixTime = run.recall().getSnapshot() / 1000;
            IntFunction<Write.Builder> report =
                    i -> Writes.update(trip + i, 1, 10, 50).setFixTime(fixTime);
            assertThat(run.write(report)).containsOnly(Outcome.APPLIED);
            assertThat(run.write(i -> Writes.remove(trip + i, 2))).containsOnly(Outcome.APPLIED);
            run.world.runFor(millis(61_000));
            var forget = WriteRequest.newBuilder();
            IntStream.range(0, Shards.COUNT)
                    .forEach(shard -> forget.addWritesBuilder()
                            .setOp(Write.Op.FORGET)
                            .getForgetBuilder()
                            .setShard(shard)
                            .setGoneSeconds(60));
            run.nodes.ports("a").writes().write(forget.build(), reply -> {});
            run.strike(round);

            ofOldReports.addAll(run.write(report));
            assertThat(run.cluster.seqs("a"))
                    .hasSize(Disaster.CARS)
                    .allSatisfy((id, seq) -> assertThat(id).startsWith("car-"));
        }

        assertThat(ofOldReports).contains(Outcome.INVALID).isSubsetOf(Outcome.INVALID, Outcome.SUPERSEDED);
    }

    private static Watermark.Builder source() {
        return Watermark.newBuilder().setSource("fixes");
    }

    private static final class Run {
        final Disaster cluster;
        final WholeNodes nodes;
        final World world;

        /** Gets each running node, ten times in each second of a fault. */
        Consumer<String> meanwhile = node -> {};

        private final SplittableRandom random;

        Run(long seed) {
            cluster = new Disaster(seed, 3);
            nodes = cluster.nodes;
            world = cluster.world;
            random = new SplittableRandom(seed);
        }

        void strike(int round) {
            world.runFor(random.nextLong(millis(20)));
            String victim = cluster.names.get(round % cluster.names.size());
            Fault fault = List.of(Fault.values()).get(round % Fault.values().length);
            switch (fault) {
                case CRASH -> world.node(victim).crash();
                case EMPTY_DISK -> world.node(victim).wipe();
                case PAUSE -> world.node(victim).pause();
                case CUT -> world.network().isolate(List.of(victim));
                case POWER_CUT_OF_ALL -> cluster.leaveOnly();
            }
            pass(random.nextInt(2_000));
            if (fault == Fault.PAUSE) {
                world.node(victim).resume();
            }
            world.network().heal();
            cluster.names.stream().filter(node -> !world.node(node).up()).forEach(cluster::start);
            pass(3_000);
            cluster.awaitWhole("a", cluster.names.size());
        }

        VouchReply recall() {
            return vouch(source().setRecall(true));
        }

        VouchReply vouch(Watermark.Builder word) {
            VouchRequest request = VouchRequest.newBuilder().addWatermarks(word).build();
            return nodes.<VouchReply>ask(reply -> nodes.ports("a").writes().vouch(request, reply))
                    .orElseThrow();
        }

        List<Outcome> write(IntFunction<Write.Builder> ofTrip) {
            var request = WriteRequest.newBuilder();
            IntStream.range(0, TRIPS).mapToObj(ofTrip).forEach(request::addWrites);
            return nodes.<WriteReply>ask(reply -> nodes.ports("a").writes().write(request.build(), reply::done))
                    .orElseThrow()
                    .getOutcomesList();
        }

        private void pass(int forMs) {
            for (int ms = 0; ms < forMs; ms += 100) {
                world.runFor(millis(100));
                cluster.names.stream().filter(node -> world.node(node).up()).forEach(meanwhile);
            }
        }
    }
}
