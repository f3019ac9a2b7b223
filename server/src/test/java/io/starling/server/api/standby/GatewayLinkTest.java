package io.starling.server.api.standby;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.cluster.port.AdminPort;
import io.starling.cluster.port.Reply;
import io.starling.model.Limits;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.guard.Grants;
import io.starling.server.net.Mtu;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The test plays the gateway, and moves the clock and the timers a millisecond at a time. */
class GatewayLinkTest {
    private static final int NEVER = Integer.MAX_VALUE;

    private final EmbeddedChannel loop = new EmbeddedChannel();
    private final EmbeddedChannel gateway = new EmbeddedChannel();
    private final EmbeddedChannel caller = new EmbeddedChannel();
    private final ByteBuf sent = Unpooled.buffer();
    private final Set<Integer> stalled = new HashSet<>();
    private final GatewayLink link;

    private int nowMs;
    private int polledMs;
    private int longestUnpolledMs;
    private int roundTripMs = 1;
    private int largestBytes = Integer.MAX_VALUE;
    private int answerMs = NEVER;
    private int paddingBytes;
    private long allPaddingBytes;

    GatewayLinkTest() {
        loop.freezeTime();
        var home = new GatewayLink.Home(
                new Serving(),
                () -> new Grants(null, Set.of()),
                () -> new KeptWrites(null, new Budget("copies", 0), () -> 0, Runnable::run),
                loop.eventLoop(),
                () -> MILLISECONDS.toNanos(nowMs),
                () -> polledMs = nowMs,
                2);
        link = new GatewayLink("gateway:7000", home, () -> {}, () -> {});
        link.linger();
        link.onConnected(gateway);
        gateway.<ByteBuf>readOutbound().release();
    }

    /** Its loops can tell a quiet spell from a pause only by their polls. */
    @Test
    void theNodePollsSeveralTimesInTheShortestPatienceOfACaller() {
        link.carry(caller, new EmbeddedChannel());
        runFor(100);
        longestUnpolledMs = 0;
        runFor(1000);
        assertThat(longestUnpolledMs).isLessThanOrEqualTo(Limits.LEAST_PATIENCE_MS / 4);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 200, 300, 400, 500, 600, 700})
    void callersAreHungUpOnWithinASecondOnceLargePacketsAreLost(int fromMs) {
        link.carry(caller, new EmbeddedChannel());
        runFor(fromMs);
        assertThat(link.isUp()).isTrue();
        largestBytes = 1400;
        runFor(900);
        assertThat(caller.isOpen()).isFalse();
    }

    @Test
    void aLinkThatLosesLargePacketsNeverComesUp() {
        largestBytes = 1400;
        runFor(1100);
        assertThat(link.isUp()).isFalse();
        assertThat(link.isOver()).isTrue();
    }

    @Test
    void aLinkWithoutCallersFillsOnlyOnePacket() {
        runFor(10_000);
        assertThat(link.isOver()).isFalse();
        assertThat(allPaddingBytes).isEqualTo(Mtu.bytes());
    }

    @Test
    void aSlowLinkKeepsItsCallersButTellsThemToLeave() {
        link.carry(caller, new EmbeddedChannel());
        runFor(100);
        roundTripMs = Limits.STANDBY_WAIT_MS + 1;
        runFor(900);
        assertThat(link.isLeaving()).isFalse();
        runFor(400);
        assertThat(link.isLeaving()).isTrue();
        roundTripMs = 1;
        runFor(200);
        assertThat(link.isLeaving()).isFalse();
        assertThat(caller.isOpen()).isTrue();
    }

    @Test
    void aLinkThatIsTooSlowOnlyForFirstWritesKeepsItsCallersAndWantsNoNewOnes() {
        link.carry(caller, new EmbeddedChannel());
        roundTripMs = Limits.STANDBY_WAIT_MS / 2;
        runFor(2000);
        assertThat(link.advice()).isEqualTo(StampedBytes.Advice.STAY);
        roundTripMs++;
        runFor(20_000);
        assertThat(link.advice()).isEqualTo(StampedBytes.Advice.STAY_BUT_NO_NEW_ONES);
        assertThat(caller.isOpen()).isTrue();
    }

    @Test
    void theGatewayHearsOfACallerWhoKeepsAReplyWaiting() {
        link.carry(new EmbeddedChannel(), new EmbeddedChannel());
        int number = link.carry(caller, new EmbeddedChannel());
        var unused = caller.write(Unpooled.copyInt(0));
        runFor(200);
        assertThat(stalled).containsExactly(number);
    }

    private void runFor(int ms) {
        for (int endMs = nowMs + ms; nowMs < endMs; ) {
            takeQuestion();
            nowMs++;
            longestUnpolledMs = Math.max(longestUnpolledMs, nowMs - polledMs);
            loop.advanceTimeBy(1, MILLISECONDS);
            if (nowMs == answerMs && gateway.isOpen()) {
                gateway.writeInbound(Unpooled.buffer()
                        .writeLong(MILLISECONDS.toNanos(nowMs))
                        .writeLong(0)
                        .writeZero(paddingBytes));
            }
            loop.runScheduledPendingTasks();
        }
    }

    private void takeQuestion() {
        for (ByteBuf bytes = gateway.readOutbound(); bytes != null; bytes = gateway.readOutbound()) {
            sent.writeBytes(bytes);
            bytes.release();
        }
        while (sent.isReadable()) {
            ByteBuf message = sent.readSlice(sent.readInt());
            if (LinkMessages.isStalls(message)) {
                LinkMessages.readStalls(message).forEach(stalled::add);
            } else if (LinkMessages.isQuestion(message)) {
                paddingBytes = message.readableBytes();
                allPaddingBytes += paddingBytes;
                answerMs = paddingBytes > largestBytes ? NEVER : nowMs + roundTripMs;
            }
        }
    }

    private static final class Serving implements AdminPort {
        @Override
        public Duty duty() {
            return Duty.SERVING;
        }

        @Override
        public void status(Reply<ClusterStatus> reply) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void drain(DrainRequest request, Reply<ClusterStatus> reply) {
            throw new UnsupportedOperationException();
        }
    }
}
