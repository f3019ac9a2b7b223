package io.starling.server.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.starling.api.v1.GetRequest;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Arrival.Kind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Floods of calls that bring no writes. Each is sent while the loop stands still, and the clock moves only by the work that
 * the loop then does.
 */
@Timeout(Served.PATIENCE_SECONDS)
class FloodTest {
    private static final int CROWD = 25;
    private static final GetRequest LOOKUP =
            GetRequest.newBuilder().setId("x".repeat(64)).build();

    private final ScriptedPorts cluster = new ScriptedPorts();
    private final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
    private final List<RawGrpc> callers = new ArrayList<>();
    private final CountDownLatch resume = new CountDownLatch(1);
    private final Semaphore lookedUp = new Semaphore(0);
    private final AtomicLong longestLagNanos = new AtomicLong();
    private Served served;

    @BeforeEach
    void start() throws IOException {
        served = new Served(cluster.ports());
    }

    @AfterEach
    void stop() throws IOException {
        resume.countDown();
        for (RawGrpc caller : callers) {
            caller.close();
        }
        served.close();
    }

    @Test
    void oneConnectionsFloodGivesWay() throws Exception {
        RawGrpc flooder = connect(1).get(0);
        flooder.call("Get", LOOKUP).sync();
        stopLoop(1);
        lookUp(flooder, 5000);

        resume.countDown();

        lookedUp.acquire(5000);
        assertThat(longestLagNanos).hasValueLessThan(MILLISECONDS.toNanos(1000));
    }

    @Test
    void severalConnectionsFloodsHoldTheTimeBackOnlyForTheirFirstReads() throws Exception {
        List<RawGrpc> flooders = connect(3);
        stopLoop(1);
        for (RawGrpc flooder : flooders) {
            lookUp(flooder, 2000);
        }

        resume.countDown();

        lookedUp.acquire(3 * 2000);
        assertThat(longestLagNanos).hasValueLessThan(MILLISECONDS.toNanos(2000));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noTimePassesConnectionsThatAreUnread(boolean inTheirFirstBytes) throws Exception {
        askLittle(inTheirFirstBytes);
        assertThat(longestLagNanos).hasValue(MILLISECONDS.toNanos(CROWD * 100));
    }

    @Test
    @ExpectedToFail(
            value = "hole-1: any unread connection may hold a write, so results wait for it",
            withExceptions = AssertionError.class)
    void manyConnectionsThatEachAskLittleGiveWayToo() throws Exception {
        askLittle(false);
        assertThat(longestLagNanos).hasValueLessThan(MILLISECONDS.toNanos(1000));
    }

    @Test
    @ExpectedToFail(
            value = "hole-1: any unread connection may hold a write, so results wait for it",
            withExceptions = AssertionError.class)
    void andSoTheyDoInTheirFirstBytes() throws Exception {
        askLittle(true);
        assertThat(longestLagNanos).hasValueLessThan(MILLISECONDS.toNanos(1000));
    }

    private void askLittle(boolean inTheirFirstBytes) throws Exception {
        List<RawGrpc> crowd = connect(CROWD);
        for (RawGrpc caller : inTheirFirstBytes ? List.<RawGrpc>of() : crowd) {
            caller.call("Get", LOOKUP).sync();
        }
        stopLoop(100);
        for (RawGrpc caller : crowd) {
            lookUp(caller, 1);
        }

        resume.countDown();

        lookedUp.acquire(CROWD);
    }

    @Test
    void aShortFirstWriteOvertakesAFlood() throws Exception {
        assertThat(writeBehind(100, 1).kind()).isEqualTo(Kind.LIVE);
    }

    @Test
    void noTimePassesAFirstWriteThatWaitsOutAFlood() throws Exception {
        var handedNanos = new AtomicLong();
        cluster.onArrival = arrival -> handedNanos.set(cluster.intake.handedNanos());
        assertThat(writeBehind(1, 100).isAwaited()).isTrue();
        assertThat(handedNanos).hasValue(0);
    }

    @Test
    void aFirstWriteIsTakenInAnyFlood() throws Exception {
        assertThat(writeBehind(1, 100).kind()).isEqualTo(Kind.LIVE);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aFirstWriteOvertakesAFloodOfShorterCallsFromAnotherAddress() throws Exception {
        List<RawGrpc> crowd = connect(CROWD);
        var writer = new RawGrpc(served.connectFromElsewhere());
        callers.add(writer);
        stopLoop(100);
        BlockingQueue<Integer> lookupsBefore = new LinkedBlockingQueue<>();
        cluster.onWrite = (seq, arrival) -> lookupsBefore.add(lookedUp.availablePermits());
        for (RawGrpc caller : crowd) {
            lookUp(caller, 1);
        }
        writer.call("Write", writes(10)).flush();

        resume.countDown();

        assertThat(lookupsBefore.take()).isLessThan(CROWD / 2);
    }

    @Test
    void aCrowdOfNewWritersIsNoFlood() throws Exception {
        List<RawGrpc> crowd = connect(CROWD);
        stopLoop(0);
        cluster.onWrite = (seq, arrival) -> {
            spend(100);
            arrivals.add(arrival);
        };
        for (RawGrpc caller : crowd) {
            caller.call("Write", writes(1)).flush();
        }

        resume.countDown();

        for (int i = 0; i < CROWD; i++) {
            assertThat(arrivals.take()).isEqualTo(Arrival.live(0));
        }
    }

    /** The writer's connection has been silent too, and its bytes come last. */
    private Arrival writeBehind(int lookupsEach, int writes) throws Exception {
        List<RawGrpc> crowd = connect(CROWD);
        RawGrpc writer = connect(1).get(0);
        stopLoop(100);
        for (RawGrpc caller : crowd) {
            lookUp(caller, lookupsEach);
        }
        writer.call("Write", writes(writes)).flush();
        resume.countDown();
        return arrivals.take();
    }

    private List<RawGrpc> connect(int count) throws IOException {
        for (int i = 0; i < count; i++) {
            callers.add(new RawGrpc(served));
        }
        return List.copyOf(callers.subList(callers.size() - count, callers.size()));
    }

    /** Returns once the loop has taken the connections so far, and is stuck in a write. Lookups then take their time. */
    private void stopLoop(int lookupMs) throws Exception {
        var stopped = new CountDownLatch(1);
        cluster.onWrite = (seq, arrival) -> {
            stopped.countDown();
            Uninterruptibles.awaitUninterruptibly(resume);
        };
        connect(1).get(0).call("Write", writes(1)).flush();
        stopped.await();
        cluster.onWrite = (seq, arrival) -> arrivals.add(arrival);
        cluster.onGet = () -> {
            spend(lookupMs);
            lookedUp.release();
        };
    }

    private void spend(int ms) {
        long nowNanos = cluster.nowNanos.addAndGet(MILLISECONDS.toNanos(ms));
        longestLagNanos.accumulateAndGet(nowNanos - cluster.intake.handedNanos(), Math::max);
    }

    private static void lookUp(RawGrpc caller, int count) throws Exception {
        for (int i = 0; i < count; i++) {
            caller.call("Get", LOOKUP);
        }
        caller.flush();
    }

    private static WriteRequest writes(int count) {
        var request = WriteRequest.newBuilder();
        for (int i = 0; i < count; i++) {
            request.addWrites(Write.newBuilder().setId("car").setSeq(1));
        }
        return request.build();
    }
}
