package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.GetReply;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.env.Address;
import io.starling.cluster.sim.World;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClaimsInOutagesTest {
    private static final List<String> NAMES = List.of("a", "b", "c");
    private static final long TTL_MILLIS = 3000;

    private final WholeNodes nodes = new WholeNodes();
    private final World world = nodes.world;

    @BeforeEach
    void claim() {
        NAMES.forEach(name -> nodes.start(name, NAMES));
        world.runFor(millis(8000));
        assertThat(nodes.place("a", 1)).isEqualTo(Outcome.APPLIED);
        assertThat(nodes.write("a", claim("ride", false))).isEqualTo(Outcome.APPLIED);
    }

    /** The cuts go on, so nothing but the waiting renewal shows the outage in its first second. */
    @ParameterizedTest(name = "the ledgers stall {0} ms before it expires, for {1} ms")
    @CsvSource({"60, 5000", "200, 5000", "500, 5000", "900, 5000", "200, 400", "500, 900"})
    void aClaimThatWouldExpireEarlyInAnOutageOutlivesIt(long leftMillis, long outageMillis) {
        world.runFor(millis(TTL_MILLIS - leftMillis));
        NAMES.forEach(name -> world.node(name).stall(Address.LEDGER, millis(outageMillis)));

        Outcome renewal;
        do {
            renewal = nodes.write("a", claim("ride", true));
            world.runFor(millis(10));
        } while (renewal == Outcome.UNKNOWN || renewal == Outcome.REFUSED);

        assertThat(renewal).isEqualTo(Outcome.APPLIED);
        assertThat(nodes.write("b", claim("rival", false))).isEqualTo(Outcome.CONFLICT);
    }

    /** Nodes that stop together go on making cuts while they wait for their last words. */
    @ParameterizedTest(name = "{0} ports are closed")
    @CsvSource({"3, CONFLICT", "2, APPLIED"})
    void aClaimAgesOnlyWhileSomePortIsOpen(int closed, Outcome ofRival) {
        NAMES.subList(0, closed)
                .forEach(name -> nodes.ports(name).writes().tickets().onClosing());
        world.runFor(millis(TTL_MILLIS + 2000));
        NAMES.forEach(name -> world.node(name).crash());

        NAMES.forEach(name -> nodes.start(name, NAMES));
        world.runUntil(() -> nodes.ports("b").queries().unready().isEmpty(), millis(10_000));
        while (nodes.place("b", 2) != Outcome.APPLIED) {
            world.runFor(millis(10));
        }

        assertThat(nodes.write("b", claim("rival", false))).isEqualTo(ofRival);
    }

    /** Nothing is sent meanwhile, as in a cluster that nobody writes to. */
    @Test
    void aClaimOutlivesTheWaitForHostsThatGetNoFeedsAndThatWaitEnds() {
        world.network().tap((from, to, message) -> message.hasFeed() ? null : message);
        long end = world.nanos() + millis(5000);
        for (int seq = 1; reportCrowd(seq); seq++) {
            assertThat(world.nanos()).isLessThan(end);
        }
        long expires = lookUp().getObject().getMarkExpiresOrThrow("claimed");
        while (nodes.place("a", 2) != Outcome.APPLIED) {
            assertThat(world.nanos()).isLessThan(end);
        }

        assertThat(lookUp().getObject().getMarkExpiresOrDefault("claimed", 0)).isGreaterThan(expires + 250_000);
    }

    /** Returns whether the reports were answered at once. */
    private boolean reportCrowd(int seq) {
        var request = WriteRequest.newBuilder();
        for (int id = 0; id < 1000; id++) {
            request.addWritesBuilder()
                    .setId("walker-" + id)
                    .setSeq(seq)
                    .setLon(13)
                    .setLat(52);
        }
        var answered = new AtomicBoolean();
        nodes.ports("a").writes().write(request.build(), reply -> answered.set(true));
        return world.runUntil(answered::get, millis(100));
    }

    @Test
    void aClaimEndsOnTimeWhileNobodyWrites() {
        world.runFor(millis(TTL_MILLIS - 50));
        assertThat(marks()).containsExactly("claimed");
        world.runFor(millis(50));
        marks(); // A lookup is answered from the cut before the one that it causes.
        assertThat(marks()).isEmpty();
    }

    /** The wait turns out to be no outage, so no snapshot past the claim's end may have shown it. */
    @Test
    void aClaimEndsAtItsExpiresWhileASlowWriteIsAwaited() {
        long expires = lookUp().getObject().getMarkExpiresOrThrow("claimed");
        world.runFor(millis(TTL_MILLIS - 60));
        assertThat(nodes.place("a", 2)).isEqualTo(Outcome.APPLIED);
        world.network().tap((from, to, message) -> message.getLedger().hasBatches() ? null : message);
        var request = WriteRequest.newBuilder().addWrites(claim("rival", false));
        nodes.ports("a").writes().write(request.build(), reply -> {});

        for (long end = world.nanos() + millis(200); world.nanos() < end; world.runFor(millis(10))) {
            GetReply seen = lookUp();
            assertThat(seen.getObject().getMarksCount()).isEqualTo(seen.getSnapshot() < expires ? 1 : 0);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void amongRandomHandoversAndOutagesOnlyTheOutagesProlongAClaim(long seed) {
        var random = new SplittableRandom(seed);
        var claim = claim("ride", false).toBuilder().setTtlSeconds(900);
        claim.getMarkBuilder().setKey("long").getConditionBuilder().addNone("long");
        claim.getMarkBuilder().addAdd("long");
        assertThat(nodes.write("a", claim.build())).isEqualTo(Outcome.APPLIED);

        for (int round = 0; round < 8; round++) {
            long before = lookUp().getObject().getMarkExpiresOrThrow("claimed");
            long outageMillis = random.nextInt(3) == 0 ? random.nextLong(300, 5000) : 0;
            if (outageMillis == 0) {
                handOver();
            } else {
                NAMES.forEach(name -> world.node(name).pause());
                world.runFor(millis(outageMillis));
                NAMES.forEach(name -> world.node(name).resume());
            }
            world.runFor(millis(random.nextLong(8000, 9000)));

            // A quiet cluster counts a second more, and may have an election first.
            assertThat(lookUp().getObject().getMarkExpiresOrThrow("claimed") - before)
                    .as("round %d", round)
                    .isBetween(1000 * outageMillis, outageMillis == 0 ? 0 : 1000 * (outageMillis + 2000));
            assertThat(nodes.write("a", claim.build())).isEqualTo(Outcome.APPLIED);
        }
    }

    private void handOver() {
        String leader = nodes.status("a").orElseThrow().getLeader();
        String other = leader.equals("a") ? "b" : "a";
        var drain = DrainRequest.newBuilder().setNode(leader);
        nodes.<ClusterStatus>ask(reply -> nodes.ports(other).admin().drain(drain.build(), reply));
        world.runFor(millis(3000));
        assertThat(nodes.status(other).orElseThrow().getLeader()).isNotEqualTo(leader);
        nodes.<ClusterStatus>ask(
                reply -> nodes.ports(other).admin().drain(drain.setUndo(true).build(), reply));
    }

    private List<String> marks() {
        return lookUp().getObject().getMarksList();
    }

    private GetReply lookUp() {
        return nodes.<GetReply>ask(reply -> nodes.ports("b").writes().get("car", reply))
                .orElseThrow();
    }

    private static Write claim(String holder, boolean renew) {
        return Write.newBuilder()
                .setOp(Write.Op.MARK)
                .setId("car")
                .setTtlSeconds(TTL_MILLIS / 1e3)
                .setMark(Mark.newBuilder()
                        .addAdd("claimed")
                        .setHolder(holder)
                        .setRenew(renew)
                        .setKey(renew ? "" : holder))
                .build();
    }
}
