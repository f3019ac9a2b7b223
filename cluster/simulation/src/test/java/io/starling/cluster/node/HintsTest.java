package io.starling.cluster.node;

import static io.starling.api.v1.Outcome.APPLIED;
import static io.starling.api.v1.Outcome.REFUSED;
import static io.starling.api.v1.Outcome.SUPERSEDED;
import static io.starling.cluster.sim.World.millis;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Forget;
import io.starling.api.v1.GetReply;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Tags;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.env.Address;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Encodings;
import io.starling.cluster.port.ReportVersion;
import io.starling.cluster.port.Turn;
import io.starling.cluster.port.Writes;
import io.starling.cluster.rows.IdBytes;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.ShardExceptions;
import io.starling.cluster.wire.WriteBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When gateway "a" sends the car's reports with a handle, and what happens if that has gone stale. */
class HintsTest {
    private static final List<String> ALL = List.of("a", "b", "c");
    private static final String CAR = "the-car";
    private static final int SHARD = shardOf(CAR);
    private static final String NEIGHBOUR = IntStream.iterate(0, number -> number + 1)
            .mapToObj(number -> "van-" + number)
            .filter(id -> shardOf(id) == SHARD)
            .findFirst()
            .orElseThrow();

    private final WholeNodes nodes = new WholeNodes();
    private final World world = nodes.world;
    private final List<WriteBatch> sent = new ArrayList<>();
    private long neighbourSeq;
    private boolean losesBatches;
    private boolean hidesForgetting;

    @BeforeEach
    void start() {
        ALL.forEach(name -> nodes.start(name, ALL));
        world.runFor(millis(5000));
        world.network().tap(this::tap);
        assertThat(nodes.write("a", report(CAR, 1).setTtlSeconds(1).build())).isEqualTo(APPLIED);
    }

    @Test
    void laterReportsGoWithoutTheIdAndAreReplayedAfterAPowerCut() {
        assertThat(wentWithId()).isTrue();

        assertThat(nodes.write("a", report(CAR, 2).build())).isEqualTo(APPLIED);

        assertThat(wentWithId()).isFalse();
        ALL.forEach(name -> world.node(name).powerLoss());
        ALL.forEach(name -> nodes.start(name, ALL));
        world.runFor(millis(5000));
        assertThat(stored(CAR).getSeq()).isEqualTo(2);
    }

    @Test
    void tagsThatAnotherGatewayHasChangedAreSetAgain() {
        nodes.write("a", tagged(2, "free"));
        nodes.write("b", tagged(3, "busy"));

        nodes.write("a", tagged(4, "free"));

        assertThat(stored(CAR).getTagsList()).containsExactly("free");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aForgottenIdComesBackAtOnceThoughLateReportsForItKeptComing(boolean busy) {
        for (int second = 0; second < 65; second += 5) {
            assertThat(nodes.write("a", report(CAR, 0).build())).isEqualTo(SUPERSEDED);
            world.runFor(millis(5000));
        }
        assertThat(nodes.write("b", forget())).isEqualTo(APPLIED);
        moveNeighbour(busy ? "a" : "b");

        assertThat(nodes.write("a", report(CAR, 2).build())).isEqualTo(APPLIED);

        assertThat(stored(NEIGHBOUR).getSeq()).isEqualTo(1);
    }

    @Test
    void aBusyGatewayKeepsTheHintsOfObjectsThatReportSeldom() {
        world.runFor(millis(70_000));
        moveNeighbour("a");
        sent.clear();

        assertThat(nodes.write("a", report(CAR, 2).build())).isEqualTo(APPLIED);

        assertThat(wentWithId()).isFalse();
    }

    @Test
    void aRequestMayForgetAnIdAndBringItBack() {
        world.runFor(millis(65_000));
        moveNeighbour("a");
        List<Outcome> outcomes = new ArrayList<>();

        send(outcomes, forget(), report(CAR, 0).build());

        world.runUntil(() -> !outcomes.isEmpty(), millis(1000));
        assertThat(outcomes).containsExactly(APPLIED, APPLIED);
    }

    @Test
    void aStaleHandleMovesNobodyAndKeepsResultsStaleUntilItsRetry() {
        world.runFor(millis(65_000));
        hidesForgetting = true;
        assertThat(nodes.write("b", forget())).isEqualTo(APPLIED);
        moveNeighbour("a");

        assertThat(nodes.write("a", report(CAR, 2).build())).isEqualTo(REFUSED);

        assertThat(stored(NEIGHBOUR).getSeq()).isEqualTo(1);
        List<Envelope> findings = new ArrayList<>();
        world.network().tap((from, to, message) -> {
            if (message.getSieve().getMissingCount() > 0) {
                findings.add(message);
            }
            return message;
        });
        world.runFor(millis(600));
        assertThat(findings).isNotEmpty();
        world.network().tap(this::tap);
        moveNeighbour("a");
        assertThat(nodes.write("a", report(CAR, 2).build())).isEqualTo(APPLIED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLaterPartOfItsBodyDoesNotOvertakeAReportWithAStaleHandle(boolean removes) {
        world.runFor(millis(65_000));
        hidesForgetting = true;
        assertThat(nodes.write("b", forget())).isEqualTo(APPLIED);
        moveNeighbour("a");
        Write later = removes
                ? Write.newBuilder()
                        .setOp(Write.Op.REMOVE)
                        .setId(CAR)
                        .setEpoch(1)
                        .setSeq(0)
                        .build()
                : report(CAR, 3).build();
        Turn first = Turn.first().next();

        assertThat(inTurn(first, report(CAR, 2).build())).containsExactly(REFUSED);
        assertThat(inTurn(first.next(), later, report(NEIGHBOUR, 9).build())).containsExactly(REFUSED, APPLIED);

        assertThat(inTurn(Turn.first(), report(CAR, 2).build(), later)).containsExactly(APPLIED, APPLIED);
    }

    @Test
    void aMarkDoesNotOvertakeARefusedReportOfItsRequest() {
        world.runFor(millis(65_000));
        hidesForgetting = true;
        assertThat(nodes.write("b", forget())).isEqualTo(APPLIED);
        moveNeighbour("a");
        Write.Builder claim = Write.newBuilder().setOp(Write.Op.MARK).setId(CAR);
        claim.getMarkBuilder().addAdd("claimed").setKey("ride");

        Turn first = Turn.first().next();
        assertThat(inTurn(first, report(CAR, 2).build())).containsExactly(REFUSED);
        assertThat(inTurn(first.next(), claim.build())).containsExactly(REFUSED);
        assertThat(inTurn(Turn.first(), report(CAR, 2).build(), claim.build())).containsExactly(APPLIED, APPLIED);
    }

    @Test
    void aReportAwaitsOneThatFailedBeforeItsTurnsUntilAnyNodeHasTakenThat() {
        var second = Map.of(0, new Turn.Awaited(new ReportVersion(0, 2), true));
        Write third = report(CAR, 3).build();

        assertThat(inTurn(
                        Turn.first().next(second::get),
                        third,
                        report(NEIGHBOUR, 9).build()))
                .containsExactly(REFUSED, APPLIED);
        assertThat(nodes.write("b", report(CAR, 2).build())).isEqualTo(APPLIED);
        assertThat(inTurn(Turn.first().next(second::get), third)).containsExactly(APPLIED);
    }

    @Test
    void aRetryDoesNotAwaitTheNewerReportThatAwaitsIt() {
        var awaited = Map.of(0, new Turn.Awaited(new ReportVersion(0, 2), true), 1, new Turn.Awaited(null, true));

        assertThat(inTurn(
                        Turn.first().next(awaited::get),
                        report(CAR, 3).build(),
                        report(CAR, 2).build()))
                .containsExactly(REFUSED, APPLIED);
    }

    @Test
    void aBodyHearsOfItsInvalidWritesBeforeItOrdersTheValidOnes() {
        List<String> calls = new ArrayList<>();
        Turn turn = Turn.first().next(new Turn.Retries() {
            @Override
            public Turn.Awaited awaitedBy(int write) {
                calls.add("valid " + write);
                return new Turn.Awaited(null, true);
            }

            @Override
            public void onInvalid(int write) {
                calls.add("invalid " + write);
            }
        });

        inTurn(
                turn,
                report(CAR, 2).build(),
                report(CAR, 3).setLat(999).build(),
                report(CAR, 4).build());

        assertThat(calls).containsExactly("invalid 1", "valid 0", "valid 2");
    }

    @Test
    void aBatchWithHandlesThatIsLostOrVoidStillApplies() {
        List<Outcome> outcomes = new ArrayList<>();
        sent.clear();
        losesBatches = true;
        send(outcomes, report(CAR, 2).build());
        world.runFor(millis(1000));

        losesBatches = false;

        world.runUntil(() -> !outcomes.isEmpty(), millis(3000));
        assertThat(outcomes).containsExactly(APPLIED);
        assertThat(wentWithId()).isFalse();
        assertThat(stored(CAR).getSeq()).isEqualTo(2);
    }

    private @Nullable Envelope tap(Address from, Address to, Envelope message) {
        if (message.getLedger().getBatches().getBatchesCount() > 0
                && from.node().equals("a")) {
            sent.addAll(message.getLedger().getBatches().getBatchesList());
            return losesBatches ? null : message;
        } else if (hidesForgetting
                && message.getLedger().hasOutcomes()
                && to.node().equals("a")) {
            var hidden = message.toBuilder();
            hidden.getLedgerBuilder()
                    .getOutcomesBuilder()
                    .getOutcomesBuilderList()
                    .forEach(outcome ->
                            outcome.getExceptionsBuilderList().forEach(ShardExceptions.Builder::clearForgottenThrough));
            return hidden.build();
        }
        return message;
    }

    /** Since the last call. */
    private boolean wentWithId() {
        assertThat(sent).isNotEmpty();
        boolean named = sent.stream()
                .anyMatch(batch -> batch.toByteString().toString(ISO_8859_1).contains(CAR));
        sent.clear();
        return named;
    }

    private void send(List<Outcome> outcomes, Write... writes) {
        var port = nodes.ports("a").writes();
        port.write(
                WriteRequest.newBuilder().addAllWrites(List.of(writes)).build(),
                new Arrival(port.nanos(), Arrival.Kind.BULK),
                reply -> outcomes.addAll(reply.getOutcomesList()));
    }

    private List<Outcome> inTurn(Turn turn, Write... writes) {
        List<Outcome> outcomes = new ArrayList<>();
        var port = nodes.ports("a").writes();
        port.write(
                Writes.of(WriteRequest.newBuilder()
                                .addAllWrites(List.of(writes))
                                .build())
                        .inTurn(turn),
                new Arrival(port.nanos(), Arrival.Kind.LIVE),
                reply -> outcomes.addAll(
                        Encodings.parse(WriteReply.parser(), reply).getOutcomesList()));
        world.runUntil(() -> !outcomes.isEmpty(), millis(1000));
        return outcomes;
    }

    private void moveNeighbour(String gateway) {
        assertThat(nodes.write(gateway, report(NEIGHBOUR, ++neighbourSeq).build()))
                .isEqualTo(APPLIED);
    }

    private StoredObject stored(String id) {
        return nodes.<GetReply>ask(reply -> nodes.ports("c").writes().get(id, reply))
                .orElseThrow()
                .getObject();
    }

    private static Write.Builder report(String id, long seq) {
        return Write.newBuilder().setId(id).setSeq(seq).setLon(13).setLat(52);
    }

    private static Write tagged(long seq, String tag) {
        return report(CAR, seq).setTags(Tags.newBuilder().addValues(tag)).build();
    }

    private static Write forget() {
        return Write.newBuilder()
                .setOp(Write.Op.FORGET)
                .setForget(Forget.newBuilder().setShard(SHARD).setGoneSeconds(60))
                .build();
    }

    private static int shardOf(String id) {
        return IdBytes.shard(id.getBytes(ISO_8859_1));
    }
}
