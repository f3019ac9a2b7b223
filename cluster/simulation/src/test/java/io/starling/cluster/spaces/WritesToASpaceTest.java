package io.starling.cluster.spaces;

import static com.google.common.base.Preconditions.checkState;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.starling.api.v1.Circle;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Query;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.port.Answers;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a space other than {@code default} must take, refuse and call stale. */
class WritesToASpaceTest extends ThreeNodes {
    private static final String SPACE = "couriers";

    private long seq;

    @Test
    void aReplyAsksForTheWaitForRoomOnlyIfNothingElseHasFailed() {
        put(named(SPACE).setMaxIds(1).setWritesPerSecond(100));
        write("a", reports(0, 1));
        world.runFor(millis(3_000));
        WriteRequest.Builder mixed = reports(1, 2);
        IntStream.range(0, 200).forEach(fix -> mixed.mergeFrom(reports(0, 1).build()));

        assertThat(write("a", reports(1, 2).mergeFrom(reports(1, 2).build())).getRetryAfterMs())
                .isEqualTo(1_000);
        assertThat(write("a", mixed).getRetryAfterMs()).isBetween(1, 999);
    }

    @Test
    void resultsStayStaleWithoutTheWritesThatTheRateHasRefused() {
        put(named(SPACE).setWritesPerSecond(100));
        checkState(write("a", reports(0, 300)).getReason().contains("writesPerSecond"));

        world.runFor(millis(1_500));

        assertThat(isStaleAt("b")).isTrue();
    }

    @Test
    void writesFromBeforeANewRateDoNotCountAgainstIt() {
        put(named(SPACE));
        NODES.forEach(node -> write(node, reports(0, 3_000)));

        put(named(SPACE).setWritesPerSecond(100));
        world.runFor(millis(1_500));

        assertThat(NODES).map(node -> write(node, reports(0, 1)).getReason()).containsOnly("");
    }

    @Test
    void aSpaceWithinItsRateIsServedAfterAnOutage() {
        put(named(SPACE).setWritesPerSecond(100));
        NODES.forEach(node -> world.network().isolate(List.of(node)));
        for (int second = 0; second < 40; second++) {
            NODES.forEach(node -> in(node, SPACE).writes().write(reports(0, 27).build(), reply -> {}));
            world.runFor(millis(1_000));
        }
        world.network().heal();
        awaitReady();
        world.runFor(millis(3_000));

        assertThat(NODES).map(node -> write(node, reports(0, 1)).getReason()).containsOnly("");
    }

    @Test
    void gatewaysThatFillASmallSpaceAtOncePassItsIdsByHalfAtMost() {
        put(named(SPACE).setMaxIds(10));
        List<Outcome> outcomes = new ArrayList<>();

        for (int i = 0; i < NODES.size(); i++) {
            in(NODES.get(i), SPACE)
                    .writes()
                    .write(reports(10 * i, 10 * (i + 1)).build(), reply -> outcomes.addAll(reply.getOutcomesList()));
        }
        checkState(world.runUntil(() -> outcomes.size() == 30, millis(5_000)));

        assertThat(Collections.frequency(outcomes, Outcome.APPLIED)).isLessThanOrEqualTo(15);
    }

    @Test
    void aLargeRequestTakesAboutAsMuchMemoryAsInTheDefaultSpace() {
        put(named(SPACE));
        WriteRequest.Builder tagged = reports(0, 20_000);
        tagged.getWritesBuilderList()
                .forEach(write -> write.getTagsBuilder().addValues("%0120d".formatted(write.getSeq())));
        WriteRequest request = tagged.build();
        long usualBytes = bytesToTakeIn("default", request);
        checkState(usualBytes > request.getSerializedSize(), "the caller's thread packs the request");

        assertThat(bytesToTakeIn(SPACE, request)).isLessThan(2 * usualBytes);
    }

    private long bytesToTakeIn(String space, WriteRequest request) {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        in("a", space).writes().write(request, reply -> {});
        return threads.getCurrentThreadAllocatedBytes() - before;
    }

    private WriteRequest.Builder reports(int from, int to) {
        var request = WriteRequest.newBuilder();
        IntStream.range(from, to)
                .forEach(car -> request.addWritesBuilder()
                        .setId("car-" + car)
                        .setSeq(++seq)
                        .setLon(1)
                        .setLat(1));
        return request;
    }

    private WriteReply write(String node, WriteRequest.Builder request) {
        return nodes.<WriteReply>ask(reply -> in(node, SPACE).writes().write(request.build(), reply::done))
                .orElseThrow();
    }

    private boolean isStaleAt(String node) {
        Query near = Query.newBuilder()
                .setCircle(Circle.newBuilder().setLon(1).setLat(1).setMeters(100))
                .build();
        return nodes.<Answers>ask(reply -> in(node, SPACE).queries().query(near, reply))
                .orElseThrow()
                .decoded()
                .getStale();
    }
}
