package io.starling.cluster.spaces;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Answer;
import io.starling.api.v1.Circle;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Query;
import io.starling.api.v1.ShardStatus;
import io.starling.api.v1.SpaceUse;
import io.starling.api.v1.VouchReply;
import io.starling.api.v1.VouchRequest;
import io.starling.api.v1.WatchFrame;
import io.starling.api.v1.WatchRequest;
import io.starling.api.v1.Watermark;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.env.Address;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Encodings;
import io.starling.cluster.port.QueryPort;
import io.starling.cluster.port.WritePort;
import io.starling.model.SourceRules;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Limits, staleness and deletion, on three simulated nodes. */
class SpaceLimitsTest extends ThreeNodes {
    private static final Query NEAR = Query.newBuilder()
            .setCircle(Circle.newBuilder().setLon(13).setLat(52).setMeters(100))
            .build();

    private long seq;

    @BeforeEach
    void start() {
        put(named("other"));
    }

    @Test
    void aSpaceTakesJustItsIdsThroughAnyGatewayAndItsKnownOnesGoOnMoving() {
        put(named("small").setMaxIds(100));

        assertThat(applied(write("a", "small", 0, 60))).isEqualTo(60);
        WriteReply over = write("b", "small", 60, 200);

        assertThat(applied(over)).isEqualTo(40);
        assertThat(over.getOutcomesList().subList(0, 40)).containsOnly(Outcome.APPLIED);
        assertThat(over.getReason()).contains("maxIds of 100");
        assertThat(applied(write("c", "small", 200, 210))).isZero();
        assertThat(applied(write("c", "small", 0, 60))).isEqualTo(60);
        assertThat(applied(write("c", "other", 0, 500))).isEqualTo(500);
        assertThat(use("small").getIds()).isEqualTo(100);
    }

    @Test
    void marksTakeNoPlaceFromANewIdBehindThem() {
        put(named("small").setMaxIds(100));
        write("a", "small", 0, 60);
        var request = WriteRequest.newBuilder();
        reports(0, 60)
                .getWritesList()
                .forEach(known -> request.addWritesBuilder()
                        .setOp(Write.Op.MARK)
                        .setId(known.getId())
                        .setMark(Mark.newBuilder().addAdd("seen").setKey("k")));

        assertThat(applied(write("a", "small", request.mergeFrom(reports(60, 61).build()))))
                .isEqualTo(61);
    }

    @Test
    void aNewIdThatIsRefusedThoughThereIsRoomCountsAsLate() {
        put(named("small").setMaxIds(100));
        world.network()
                .tap((from, to, message) -> message.getLedger().getSpaces().hasTurn() ? null : message);

        WriteReply reply = write(followers().get(0), "small", 0, 50);
        world.runFor(millis(1_000));

        assertThat(reply.getOutcomesList()).containsOnly(Outcome.REFUSED);
        assertThat(query("b", "small").getStale()).isTrue();
        assertThat(query("b", "other").getStale()).isFalse();
        assertThat(reply.getReason()).contains("close to its limit");
    }

    @Test
    void gatewaysThatFillASpaceAtOnceShareWhatIsLeft() {
        put(named("small").setMaxIds(2000));

        for (int i = 0; i < NODES.size(); i++) {
            in(NODES.get(i), "small")
                    .writes()
                    .write(reports(2000 * i, 2000 * (i + 1)).build(), reply -> {});
        }
        world.runFor(millis(500));

        assertThat(use("small").getIds()).isBetween(2000L, 3000L);
    }

    @Test
    void reportsBehindOneThatFoundNoPlaceMakeNoOtherSpaceStale() {
        put(named("full").setMaxIds(0));

        WriteReply reply =
                write("a", "full", reports(0, 5).mergeFrom(reports(0, 5).build()));
        world.runFor(millis(1_500));

        assertThat(reply.getOutcomesList()).containsOnly(Outcome.REFUSED);
        assertThat(reply.getReason()).contains("maxIds");
        assertThat(query("b", "other").getStale()).isFalse();
    }

    @Test
    void theRateHoldsForAllGatewaysTogetherAndMakesOnlyItsOwnSpaceStale() {
        put(named("slow").setWritesPerSecond(1000));
        var applied = new AtomicLong();

        for (int round = 0; round < 100; round++) {
            NODES.forEach(node -> in(node, "slow")
                    .writes()
                    .write(reports(0, 100).build(), reply -> applied.addAndGet(applied(reply))));
            world.runFor(millis(50));
        }

        assertThat(applied.get()).isBetween(5_500L, 6_500L);
        assertThat(query("a", "slow").getStale()).isTrue();
        assertThat(query("a", "other").getStale()).isFalse();
        assertThat(query("a", "default").getStale()).isFalse();
        assertThat(write("a", "slow", 0, 2000).getReason()).contains("writesPerSecond of 1000");
    }

    @ParameterizedTest
    @CsvSource({"maxIds, false", "writesPerSecond, true", "none, true"})
    void aFailedWriteMakesNoOtherSpaceStale(String limit, boolean stale) {
        put(
                switch (limit) {
                    case "maxIds" -> named("own").setMaxIds(10);
                    case "writesPerSecond" -> named("own").setWritesPerSecond(10);
                    default -> named("own");
                });
        for (int i = 0; i < 10; i++) {
            write("a", "own", 0, 20);
            world.runFor(millis(200));
        }

        WritePort writes = in("a", "own").writes();
        writes.write(reports(20, 30).build(), new Arrival(writes.nanos(), Arrival.Kind.OVERDUE), reply -> {});
        world.runFor(millis(1_500));

        assertThat(query("b", "own").getStale()).isEqualTo(stale);
        assertThat(query("b", "other").getStale()).isFalse();
    }

    @Test
    void standingQueriesCountAtAllGatewaysAndALostOneGivesItsBack() {
        put(named("few").setStandingQueries(3));

        assertThat(watch("a", "few", 2).errors).containsExactly("", "");
        assertThat(watch("b", "few", 2).errors)
                .satisfiesExactly(
                        first -> assertThat(first).isEmpty(),
                        second -> assertThat(second).contains("standingQueries of 3"));
        assertThat(watch("b", "other", 4).errors).containsOnly("");

        world.node("a").powerLoss();
        world.runFor(millis(3_000));
        assertThat(watch("c", "few", 2).errors).containsExactly("", "");
    }

    @Test
    void theLimitsHoldBehindABrokenLinkBetweenGateways() {
        put(named("few").setStandingQueries(2).setWritesPerSecond(1000));
        List<String> pair = followers();
        watch(pair.get(0), "few", 2);
        world.network()
                .tap((from, to, message) -> List.of(from.node(), to.node()).containsAll(pair) ? null : message);
        for (int i = 0; i < 10; i++) {
            assertThat(watch(pair.get(1), "few", 1).errors)
                    .singleElement()
                    .asString()
                    .contains("standingQueries");
        }
        var applied = new AtomicLong();

        for (int round = 0; round < 100; round++) {
            pair.forEach(node -> in(node, "few")
                    .writes()
                    .write(reports(0, 100).build(), reply -> applied.addAndGet(100 - refused(reply))));
            world.runFor(millis(50));
        }

        assertThat(applied.get()).isBetween(5_500L, 6_500L);
    }

    @Test
    void aGatewayThatHasYetToHearOfNewIdsLearnsOfThemWithItsTurn() {
        put(named("small").setMaxIds(10));
        world.network()
                .tap((from, to, message) ->
                        to.node().equals("b") && message.getLedger().getSpaces().hasNews() ? null : message);

        assertThat(applied(write("a", "small", 0, 8))).isEqualTo(8);
        assertThat(applied(write("b", "small", 10, 20))).isEqualTo(2);
    }

    @Test
    void theLimitsHoldJustAfterALinkHasBroken() {
        put(named("few").setStandingQueries(1));
        List<String> pair = followers();
        world.network().cut(pair.get(0), pair.get(1));
        watch(pair.get(0), "few", 1);

        assertThat(watch(pair.get(1), "few", 1).errors).doesNotContain("");
    }

    @Test
    void aGatewayThatGetsNoTurnRefusesOnlyNewIdsAndHoldsUpNoOtherSpace() {
        put(named("small").setMaxIds(10));
        write("a", "small", 0, 5);
        world.network().tap((from, to, message) -> to.slot() == Address.AGENT && message.hasLedger() ? null : message);
        List<WriteReply> replies = new ArrayList<>();

        in("b", "small").writes().write(reports(4, 6).build(), replies::add);
        assertThat(applied(write("b", "other", 0, 1))).isOne();
        assertThat(replies).isEmpty();
        world.runFor(millis(400));

        assertThat(replies.get(0).getOutcomesList()).containsExactly(Outcome.APPLIED, Outcome.REFUSED);
        world.network().tap((from, to, message) -> message);
        assertThat(applied(write("b", "small", 5, 20))).isEqualTo(5);
    }

    @Test
    void aSpaceThatTakesAllTheSourcesItCanLeavesAnotherItsFirstAndItsBookmarks() {
        var word = Watermark.newBuilder().setSource("stopped");
        word.setSnapshot(vouch(in("a", "default"), word).getSnapshot());
        vouch(in("a", "default"), word.clone().setEnd(true).putBookmarks(0, "5"));

        for (int source = 0; source < SourceRules.SOURCES; source++) {
            assertThat(vouch(in("a", "other"), word.setSource("s" + source)).getError())
                    .isEmpty();
        }

        assertThat(vouch(in("a", "other"), word.setSource("next")).getError()).contains("limit");
        assertThat(vouch(in("a", "default"), word).getError()).isEmpty();
        assertThat(vouch(in("a", "default"), word.clear().setSource("stopped").setRecall(true))
                        .getBookmarksMap())
                .containsEntry(0, "5");
    }

    @ParameterizedTest
    @CsvSource({"other, default", "default, other"})
    void aSourceThatStopsMakesOnlyItsOwnSpaceStaleAlsoUnderTheNextLeader(String behind, String fresh) {
        register(behind);
        String leader = nodes.status("a").orElseThrow().getLeader();
        String survivor = leader.equals("a") ? "b" : "a";
        world.runFor(millis(1_000));
        assertThat(List.of(
                        query(survivor, behind).getStale(),
                        query(survivor, fresh).getStale()))
                .containsExactly(true, false);

        world.node(leader).powerLoss();
        world.runFor(millis(2_000));
        assertThat(List.of(
                        query(survivor, behind).getStale(),
                        query(survivor, fresh).getStale()))
                .containsExactly(true, false);
    }

    @Test
    void aDeletedSpaceLeavesNothingAlsoThroughAPowerCut() {
        put(named("gone"));
        write("a", "gone", 0, 300);
        write("a", "other", 0, 100);
        register("gone");
        var fence =
                Fence.newBuilder().setName("f").setVersion(1).setChannel("c").setCircle(NEAR.getCircle());
        in("a", "gone")
                .fences()
                .change(List.of(FenceOp.newBuilder().setPut(fence).build()), results -> {});
        Subscriber watching = watch("c", "gone", 1);
        long made = put(named("gone")).getMade();

        assertThat(delete("gone", made)).isTrue();
        assertThat(NODES)
                .allMatch(node -> nodes.ports(node).spaces().find("gone").isEmpty());
        put(named("gone"));
        assertThat(delete("gone", made)).isFalse();
        assertThat(query("b", "gone").getMembersList()).isEmpty();
        world.runFor(millis(200));
        assertThat(watching.end).contains("deleted");

        NODES.forEach(node -> world.node(node).powerLoss());
        NODES.forEach(node -> nodes.start(node, NODES));
        awaitReady();
        world.runFor(millis(62_000));

        ClusterStatus status = nodes.status("a").orElseThrow();
        assertThat(status.getShardsList().stream()
                        .mapToLong(ShardStatus::getIds)
                        .sum())
                .isEqualTo(100);
        assertThat(status.getFences().getFences()).isZero();
        assertThat(status.getSourcesList()).isEmpty();
        assertThat(status.getProblemsList()).isEmpty();
        assertThat(query("b", "other").getMembersList()).hasSize(100);
    }

    @Test
    void forgettingFreesThePlacesOfItsOwnSpaceOnly() {
        put(named("small").setMaxIds(10));
        List<String> spaces = List.of("small", "other", "default");
        for (String space : spaces) {
            var brief = reports(0, 10);
            brief.getWritesBuilderList().forEach(write -> write.setTtlSeconds(1));
            write("a", space, brief);
        }
        world.runFor(millis(62_000));
        assertThat(applied(write("a", "small", 10, 20))).isZero();

        var request = WriteRequest.newBuilder();
        for (int shard = nodes.status("a").orElseThrow().getShardsCount() - 1; shard >= 0; shard--) {
            request.addWritesBuilder()
                    .setOp(Write.Op.FORGET)
                    .getForgetBuilder()
                    .setShard(shard)
                    .setGoneSeconds(60);
        }
        write("a", "small", request);
        world.runFor(millis(1_500));

        assertThat(spaces).map(space -> use(space).getIds()).containsExactly(0L, 10L, 10L);
        assertThat(applied(write("b", "small", 10, 30))).isEqualTo(10);
    }

    @Test
    void aRestartedGatewayIgnoresWhatTheLedgerSaysToItsPreviousProcess() {
        write("a", "other", 0, 60);
        world.runFor(millis(1_000));
        List<Runnable> lateAnswers = new ArrayList<>();
        world.network().tap((from, to, message) -> {
            if (from.node().equals("b")
                    && to.node().equals("a")
                    && message.getLedger().getSpaces().hasNews()) {
                lateAnswers.add(() -> world.node("b").env(from.slot()).send(to, message));
                return null;
            }
            return message;
        });
        assertThat(world.runUntil(() -> !lateAnswers.isEmpty(), millis(2_000))).isTrue();
        world.network().tap((from, to, message) -> message);

        world.node("a").crash();
        nodes.start("a", NODES);
        world.runFor(millis(1));
        lateAnswers.forEach(Runnable::run);
        awaitReady();

        assertThat(nodes.ports("a").spaces().find("other")).isPresent();
        assertThat(use("other").getIds()).isEqualTo(60);
    }

    private SpaceUse use(String name) {
        return nodes.ask(nodes.ports("a").spaces()::list).orElseThrow().getSpacesList().stream()
                .filter(space -> space.getName().equals(name))
                .findAny()
                .orElseThrow()
                .getUse();
    }

    private WriteRequest.Builder reports(int from, int to) {
        var request = WriteRequest.newBuilder();
        for (int id = from; id < to; id++) {
            request.addWritesBuilder()
                    .setId("%064d".formatted(id))
                    .setSeq(++seq)
                    .setLon(13)
                    .setLat(52);
        }
        return request;
    }

    private WriteReply write(String node, String space, int from, int to) {
        return write(node, space, reports(from, to));
    }

    private WriteReply write(String node, String space, WriteRequest.Builder request) {
        return nodes.<WriteReply>ask(reply -> in(node, space).writes().write(request.build(), reply::done))
                .orElseThrow();
    }

    private static long applied(WriteReply reply) {
        return reply.getOutcomesList().stream().filter(Outcome.APPLIED::equals).count();
    }

    private static int refused(WriteReply reply) {
        return Collections.frequency(reply.getOutcomesList(), Outcome.REFUSED);
    }

    private List<String> followers() {
        String leader = nodes.status("a").orElseThrow().getLeader();
        return NODES.stream().filter(node -> !node.equals(leader)).toList();
    }

    private Answer query(String node, String space) {
        return nodes.<Answers>ask(reply -> in(node, space).queries().query(NEAR, reply))
                .orElseThrow()
                .decoded();
    }

    private void register(String space) {
        var word = Watermark.newBuilder().setSource("fixes");
        for (int i = 0; i < 2; i++) {
            var request = VouchRequest.newBuilder().addWatermarks(word).build();
            word.setSnapshot(
                    nodes.<VouchReply>ask(reply -> in("a", space).writes().vouch(request, reply))
                            .orElseThrow()
                            .getSnapshot());
        }
    }

    private Subscriber watch(String node, String space, int count) {
        var subscriber = new Subscriber();
        var request = WatchRequest.newBuilder();
        for (int i = 0; i < count; i++) {
            request.addOpsBuilder().getWatchBuilder().setName("q" + i).setQuery(NEAR);
        }
        in(node, space).queries().open(subscriber).submit(request.build());
        world.runFor(millis(300));
        return subscriber;
    }

    private static final class Subscriber implements QueryPort.Subscriber {
        final List<String> errors = new ArrayList<>();
        String end = "";

        @Override
        public void frame(ByteString frame) {
            Encodings.parse(WatchFrame.parser(), frame)
                    .getReceiptsList()
                    .forEach(receipt -> errors.add(receipt.getError()));
        }

        @Override
        public long backlogBytes() {
            return 0;
        }

        @Override
        public void ended(String reason) {
            end = reason;
        }
    }
}
