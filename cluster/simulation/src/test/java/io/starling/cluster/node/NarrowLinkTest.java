package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Arrival.Kind;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.sim.World;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A gateway is given more bytes than its links carry, while live cars report there. */
class NarrowLinkTest {
    private static final List<String> ALL = List.of("a", "b", "c");
    private static final int STEP_MS = 50;

    /** By then, results no longer wait for a write that failed and was not sent again. */
    private static final int GIVEN_UP_MS = 11_000;

    private final WholeNodes nodes = new WholeNodes();
    private final World world = nodes.world;
    private final String gateway;
    private final List<Reply> car = new ArrayList<>();
    private final List<Reply> others = new ArrayList<>();
    private final List<Boolean> staleCuts = new ArrayList<>();
    private final Random random = new Random(1);
    private int largestBytes = Integer.MAX_VALUE;
    private boolean anotherGatewayIsBusy;
    private boolean anyFailure;

    private record Reply(Outcome outcome, long waitNanos) {}

    NarrowLinkTest() {
        ALL.forEach(name -> nodes.start(name, ALL));
        world.runFor(millis(20_000));
        gateway = nodes.status("a").orElseThrow().getLeader().equals("a") ? "b" : "a";
        world.network().tap((from, to, message) -> {
            if (message.hasCut() && to.node().equals("c")) {
                staleCuts.add(message.getCut().getClear().getOverdue());
            }
            anyFailure |= message.getCuts().getBeat().getWord().getSpacesList().stream()
                    .anyMatch(space -> space.getLeftNanos() > 0);
            return message.getSerializedSize() > largestBytes ? null : message;
        });
    }

    @Test
    void aLiveWriteDoesNotWaitBehindAWholeLoad() {
        narrow(100);
        for (int i = 0; i < 100; i++) {
            send(Kind.BULK, 1000, others);
        }
        drive(3000);

        assertThat(others).hasSize(100).allMatch(reply -> reply.outcome == Outcome.APPLIED);
        assertThat(car).allMatch(reply -> reply.outcome == Outcome.APPLIED && reply.waitNanos < millis(250));
        assertThat(staleCuts).containsOnly(false);
    }

    @Test
    void norBehindOneLargeRequestOfIt() {
        narrow(10);
        send(Kind.BULK, 12_000, others);
        drive(3000);

        assertThat(car).allMatch(reply -> reply.outcome == Outcome.APPLIED && reply.waitNanos < millis(250));
    }

    @Test
    void whatCannotBeSentInTimeIsRefusedAndHarmsNobody() {
        narrow(25);
        for (int i = 0; i < 120; i++) {
            send(Kind.BULK, 1000, others);
        }
        drive(3000);

        assertThat(others).hasSize(120).extracting(Reply::outcome).containsOnly(Outcome.APPLIED, Outcome.REFUSED);
        assertThat(car).extracting(Reply::outcome).containsOnly(Outcome.APPLIED);
        assertThat(staleCuts).containsOnly(false);
    }

    @Test
    void resultsStayStaleForTheRetryOfALargeLiveRequestThoughOthersApply() {
        largestBytes = 100_000;
        send(Kind.LIVE, 40_000, others);
        drive(2000);
        staleCuts.clear();

        drive(2800);
        assertThat(others).extracting(Reply::outcome).containsExactly(Outcome.UNKNOWN);
        assertThat(car).extracting(Reply::outcome).contains(Outcome.APPLIED);
        assertThat(staleCuts).containsOnly(true);

        drive(GIVEN_UP_MS);
        assertThat(staleCuts).endsWith(false);
    }

    @ParameterizedTest(name = "{0} ms apart")
    @ValueSource(ints = {100, 500, 1500})
    void andBetweenTheTriesOfOneOfAClientsSize(int pauseMs) {
        largestBytes = 100_000;
        anotherGatewayIsBusy = true;
        for (int tries = 1; tries <= 5; tries++) {
            send(Kind.LIVE, 4000, others);
            while (others.size() < tries) {
                drive(STEP_MS);
            }
            if (tries == 2) {
                drive(200);
                staleCuts.clear();
            }
            drive(pauseMs);
        }

        assertThat(others).extracting(Reply::outcome).containsOnly(Outcome.REFUSED);
        assertThat(staleCuts).containsOnly(true);
        drive(GIVEN_UP_MS);
        assertThat(staleCuts).endsWith(false);
    }

    @Test
    void andFromItsFirstFailureOn() {
        largestBytes = 100_000;
        anotherGatewayIsBusy = true;
        send(Kind.LIVE, 4000, others);
        drive(600);
        staleCuts.clear();

        drive(1000);

        assertThat(staleCuts).containsOnly(true);
    }

    @Test
    void laterWritesThatAreOnlySlowDoNotCountAsFailed() {
        writeSlowlyAfterAFailure();
        assertThat(anyFailure).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "writes through a gateway that is 100 ms from the other nodes make results stale",
            withExceptions = AssertionError.class)
    void butNotForLaterWritesThatAreOnlySlow() {
        writeSlowlyAfterAFailure();
        assertThat(staleCuts).containsOnly(false);
    }

    private void writeSlowlyAfterAFailure() {
        ALL.stream().filter(other -> !other.equals(gateway)).forEach(other -> {
            world.network().lengthen(gateway, other, millis(100));
            world.network().lengthen(other, gateway, millis(100));
        });
        largestBytes = 100_000;
        send(Kind.LIVE, 40_000, others);
        drive(7000 + GIVEN_UP_MS);
        assertThat(staleCuts).contains(true);
        staleCuts.clear();
        anyFailure = false;
        car.clear();

        drive(1000);

        assertThat(car)
                .isNotEmpty()
                .allMatch(reply -> reply.outcome == Outcome.APPLIED && reply.waitNanos > millis(150));
    }

    @Test
    void norForOvertakenWritesThatFailSinceTheirGatewayPausesAgainAndAgain() {
        anotherGatewayIsBusy = true;
        for (int pauses = 0; pauses < 4; pauses++) {
            world.node(gateway).pause();
            nodes.send(gateway, world.nanos(), Kind.LIVE, outcome -> others.add(new Reply(outcome, 0)));
            world.runFor(millis(300));
            world.node(gateway).resume();
            drive(2200);
        }

        assertThat(others).extracting(Reply::outcome).containsOnly(Outcome.REFUSED);
        assertThat(staleCuts).containsOnly(false);
    }

    @Test
    void aLiveBacklogIsNotSealedOut() {
        narrow(20);
        anotherGatewayIsBusy = true;
        int sent = 0;
        for (int ms = 0; ms < 10_000 && applied() < 3; ms += STEP_MS) {
            for (; sent - others.size() + applied() < 3; sent++) {
                send(Kind.LIVE, 10_000, others);
            }
            drive(STEP_MS);
        }

        assertThat(others).extracting(Reply::outcome).containsOnly(Outcome.APPLIED);
        assertThat(applied()).isEqualTo(3);
        drive(4000);
        assertThat(staleCuts).endsWith(false);
    }

    private static Outcome firstFailure(WriteReply reply) {
        return reply.getOutcomesList().stream()
                .filter(outcome -> outcome != Outcome.APPLIED)
                .findFirst()
                .orElse(Outcome.APPLIED);
    }

    private long applied() {
        return others.stream().filter(reply -> reply.outcome == Outcome.APPLIED).count();
    }

    private void narrow(int megabitsPerSecond) {
        ALL.stream()
                .filter(other -> !other.equals(gateway))
                .forEach(other -> world.network().narrow(gateway, other, megabitsPerSecond));
    }

    private void drive(int forMs) {
        for (int ms = 0; ms < forMs; ms += STEP_MS) {
            send(Kind.LIVE, 1, car);
            for (int part = 0; part < STEP_MS; part += 10) {
                if (anotherGatewayIsBusy) {
                    nodes.send("c", world.nanos(), Kind.LIVE, outcome -> {});
                }
                world.runFor(millis(10));
            }
        }
    }

    private void send(Kind kind, int count, List<Reply> replies) {
        byte[] id = new byte[32];
        var request = WriteRequest.newBuilder();
        for (int i = 0; i < count; i++) {
            random.nextBytes(id); // So that the rows cannot be shortened.
            request.addWrites(Write.newBuilder()
                    .setId(HexFormat.of().formatHex(id))
                    .setSeq(1)
                    .setLon(13)
                    .setLat(52));
        }
        WritePort writes = nodes.ports(gateway).writes();
        long sentNanos = world.nanos();
        writes.write(
                request.build(),
                new Arrival(writes.nanos(), kind),
                reply -> replies.add(new Reply(firstFailure(reply), world.nanos() - sentNanos)));
    }
}
