package io.starling.cluster.simulation;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.env.Address;
import io.starling.cluster.node.WholeNodes;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.sim.Network;
import io.starling.cluster.sim.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write waits at a gateway that is out of touch for 600 ms, while another gateway calls its results fresh. */
class SealTest {
    private static final List<String> ALL = List.of("a", "b", "c");
    private static final Write WAITING =
            Write.newBuilder().setId("waiting").setSeq(1).setLon(13).setLat(52).build();

    /** A tick between the seal and the next log refuses the write in any case, so the return comes at many phases. */
    private static final List<Integer> ABSENCES_MS = List.of(600, 603, 607, 612, 618, 625, 633, 642, 652, 663);

    private final WholeNodes nodes = new WholeNodes();
    private final World world = nodes.world;
    private final History history = new History(world, List.of(WAITING.getId()));

    /** The write stays in its socket until the gateway is back, so that no tick can refuse it. */
    private boolean readsLate;

    @Test
    void theWriteIsRefused() {
        for (int awayMs : ABSENCES_MS) {
            var run = new SealTest();
            assertThat(run.play((from, to, message) -> message, awayMs)).isEqualTo(Outcome.REFUSED);
            run.history.judge();
        }
    }

    @Test
    void soItIsIfTheGatewayReadsItOnlyOnceItHasItsNextLog() {
        readsLate = true;

        assertThat(play((from, to, message) -> message, 600)).isEqualTo(Outcome.REFUSED);
        history.judge();
    }

    @Test
    void theOracleComplainsIfItGoesIntoTheNextLog() {
        readsLate = true;

        assertThat(play(PlantedBug.OLD_WRITES_AFTER_A_SEAL.newTap(), 600)).isEqualTo(Outcome.APPLIED);
        assertThatThrownBy(history::judge).hasMessageContainingAll("FRESH", "does not cover the write");
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 700})
    void aGatewayThatIsStillHeardKeepsItsWritesThroughAGap(int gapMs) {
        Outcome outcome = play((from, to, message) -> message, gapMs, away -> {
            keepWriting(away, 1);
            world.runFor(millis(100));
            world.node(away).stall(Address.WRITES, millis(gapMs));
        });

        assertThat(outcome).isEqualTo(Outcome.APPLIED);
        history.judge();
    }

    /** In the first gap a write fails that nobody retries, which makes results stale for 10 s. */
    @Test
    void aGatewayWhoseSealKeptNothingFreshIsSparedAtItsNextGap() {
        Outcome second = play((from, to, message) -> message, 400, away -> {
            world.network().isolate(List.of(away));
            WritePort port = nodes.ports(away).writes();
            port.tickets().open("default", port.nanos()).fail();
            world.runFor(millis(400));
            world.network().heal();
            world.runFor(millis(12_000));
            world.network().isolate(List.of(away));
        });

        assertThat(second).isEqualTo(Outcome.APPLIED);
        history.judge();
    }

    /** Its loss may well be why results are stale. */
    @Test
    void aLostLeaderIsNotSpared() {
        ALL.forEach(name -> nodes.start(name, ALL));
        world.runFor(millis(10_000));
        String leader = nodes.status("a").orElseThrow().getLeader();
        WritePort other =
                nodes.ports(ALL.get((ALL.indexOf(leader) + 1) % ALL.size())).writes();
        other.tickets().open("default", other.nanos()).fail();
        world.runFor(millis(500));
        List<String> sealed = new ArrayList<>();
        world.network().tap((from, to, message) -> {
            sealed.add(message.getSieve().getSealed().getNode());
            return message;
        });

        world.node(leader).pause();
        world.runFor(millis(550));

        assertThat(sealed).contains(leader);
    }

    private Outcome play(Network.Tap bug, int awayMs) {
        return play(bug, awayMs, away -> world.network().isolate(List.of(away)));
    }

    private Outcome play(Network.Tap bug, int awayMs, Consumer<String> fault) {
        ALL.forEach(name -> nodes.start(name, ALL));
        world.runFor(millis(10_000));
        String leader = nodes.status("a").orElseThrow().getLeader();
        String away = ALL.get((ALL.indexOf(leader) + 1) % ALL.size());
        world.network().tap((from, to, message) -> {
            if (to.node().equals(leader) && message.getCut().hasCoveredNanos()) {
                long ageNanos =
                        nodes.ports(leader).writes().nanos() - message.getCut().getCoveredNanos();
                history.covers("a cut", message.getCut().getSnapshot(), world.nanos() - ageNanos);
            }
            return bug.pass(from, to, message);
        });
        keepWriting(leader, 1);
        world.runFor(millis(500));

        fault.accept(away);
        long sentNanos = world.nanos();
        List<WriteReply> replies = new ArrayList<>();
        WritePort port = nodes.ports(away).writes();
        var arrival = new Arrival(port.nanos(), Arrival.Kind.LIVE);
        Runnable read =
                () -> port.write(WriteRequest.newBuilder().addWrites(WAITING).build(), arrival, replies::add);
        if (readsLate) {
            world.after(millis(awayMs + 150), read);
        } else {
            read.run();
        }
        world.runFor(millis(awayMs));
        world.network().heal();
        world.runUntil(() -> !replies.isEmpty(), millis(5000));

        WriteReply reply = replies.get(0);
        if (reply.getOutcomes(0) == Outcome.APPLIED) {
            history.settled(new Timeline.Event(WAITING, reply.getSnapshots(0), true), sentNanos);
        }
        return reply.getOutcomes(0);
    }

    private void keepWriting(String gateway, long seq) {
        nodes.send(gateway, seq, Arrival.Kind.LIVE, outcome -> {});
        world.after(millis(5), () -> keepWriting(gateway, seq + 1));
    }
}
