package io.starling.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import io.starling.api.v1.Circle;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.FencesAtRequest;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.cluster.cuts.Snapshots;
import io.starling.cluster.port.FencePort;
import io.starling.cluster.port.Reply;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.FenceMessage;
import io.starling.cluster.wire.ShardMembers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Hundreds of callers read fences at once. The ledger's work is counted in the members and fences that it sends. */
class ManyReadersTest {
    private static final int MEMBERS = 3_000;
    private static final int FENCES = 2_500;

    /** About a page for each slice, where the ledger would once answer all that waited. */
    private static final int MOST_IN_A_MILLISECOND = 6_000;

    private final LedgerCluster cluster = new LedgerCluster(1);
    private final Multiset<String> sentByNodeAndMillisecond = HashMultiset.create();
    private final List<Long> counts = new ArrayList<>();
    private boolean gone;

    @BeforeEach
    void count() {
        cluster.loaded = false;
        cluster.tap = (from, to, message) -> {
            FenceMessage sent = message.getLedger().getFences();
            sentByNodeAndMillisecond.add(
                    from.node() + " " + cluster.world.nanos() / World.millis(1),
                    sent.getCatalogResult().getFencesCount()
                            + sent.getMembersResult().getShardsList().stream()
                                    .mapToInt(ShardMembers::getMembersCount)
                                    .sum());
            return message;
        };
    }

    @Test
    void thoseWhoAskForOneFencesMembersShareAFewReads() {
        putFences(1);
        enter(0, MEMBERS);
        for (int caller = 0; caller < 300; caller++) {
            readMembers("f0");
        }
        awaitAnswers(300);

        assertThat(counts).containsOnly((long) MEMBERS);
        assertThat(sentByNodeAndMillisecond.size()).isLessThanOrEqualTo(2 * MEMBERS);
    }

    @Test
    void whoeverSharesAReadSeesTheWritesFromBeforeItsCall() {
        putFences(1);
        enter(0, MEMBERS);
        for (int more = 1; more <= 20; more++) {
            enter(MEMBERS + more - 1, MEMBERS + more);
            long least = (long) MEMBERS + more;
            cluster.fences.members("f0", reply(found -> counts.add(countOf(found) - least)));
        }
        awaitAnswers(20);

        assertThat(counts).allMatch(beyondItsOwn -> beyondItsOwn >= 0);
    }

    @Test
    void theMembersOfManyFencesAreSentInSlices() {
        putFences(100);
        enter(0, MEMBERS);
        IntStream.range(0, 100).forEach(fence -> readMembers("f" + fence));
        awaitAnswers(100);

        assertThat(counts).containsOnly((long) MEMBERS);
        assertThat(mostInAMillisecond()).isLessThanOrEqualTo(MOST_IN_A_MILLISECOND);
        assertThat(sentByNodeAndMillisecond.size()).isLessThanOrEqualTo(110 * MEMBERS);
    }

    /** The copies act as if other reads had taken all their images but the last. */
    @Test
    void aReadThatKeepsFindingNoRoomGoesToAMeeting() {
        putFences(1);
        enter(0, 10);
        Set<Long> atMeetings = new HashSet<>();
        cluster.tap = (from, to, message) -> {
            FenceMessage sent = message.getLedger().getFences();
            long snapshot = sent.getMembersAsk().getSnapshot();
            if (sent.hasMembersAsk() && Snapshots.meetingFrom(snapshot) == snapshot) {
                atMeetings.add(sent.getMembersAsk().getToken());
            }
            if (!sent.hasMembersResult()
                    || atMeetings.contains(sent.getMembersResult().getToken())) {
                return message;
            }
            var missed = message.toBuilder();
            missed.getLedgerBuilder()
                    .getFencesBuilder()
                    .getMembersResultBuilder()
                    .getShardsBuilder(0)
                    .setState(ShardMembers.State.MISSED);
            return missed.build();
        };
        readMembers("f0");
        awaitAnswers(1);

        assertThat(counts).containsExactly(10L);
    }

    @Test
    void theFencesAtAPlaceAreSentInSlicesAndEachPageOnce() {
        putFences(FENCES);
        IntStream.range(0, 200).forEach(caller -> readFences());
        awaitAnswers(200);

        assertThat(counts).containsOnly(2_000L);
        assertThat(mostInAMillisecond()).isLessThanOrEqualTo(MOST_IN_A_MILLISECOND);
        assertThat(sentByNodeAndMillisecond.size()).isEqualTo(200 * 2_000);
    }

    @Test
    void littleIsDoneForCallersWhoHaveGone() {
        putFences(FENCES);
        IntStream.range(0, 900).forEach(caller -> readFences());
        awaitAnswers(1);
        gone = true;
        cluster.run(5_000);

        assertThat(sentByNodeAndMillisecond.size()).isLessThanOrEqualTo(100 * 2_000);
    }

    private void putFences(int count) {
        List<FenceResult> results = new ArrayList<>();
        cluster.fences.change(
                IntStream.range(0, count)
                        .mapToObj(number -> FenceOp.newBuilder()
                                .setPut(Fence.newBuilder()
                                        .setName("f" + number)
                                        .setVersion(1)
                                        .setChannel("c")
                                        .setCircle(Circle.newBuilder()
                                                .setLon(5)
                                                .setLat(5)
                                                .setMeters(500)))
                                .build())
                        .toList(),
                results::addAll);
        cluster.run(2_000);
        assertThat(results).hasSize(count).allMatch(result -> result.getOutcome() == Outcome.APPLIED);
    }

    private void enter(int from, int to) {
        Write[] writes = IntStream.range(from, to)
                .mapToObj(id -> Write.newBuilder()
                        .setId("fan-" + id)
                        .setSeq(1)
                        .setLon(5)
                        .setLat(5)
                        .build())
                .toArray(Write[]::new);
        assertThat(cluster.write(writes).getOutcomesList()).containsOnly(Outcome.APPLIED);
    }

    private void readMembers(String fence) {
        cluster.fences.members(fence, reply(found -> counts.add(countOf(found))));
    }

    private static long countOf(Optional<FencePort.Visitors> found) {
        return Streams.stream(found.orElseThrow().parts())
                .mapToLong(part -> part.getMembersCount())
                .sum();
    }

    private void readFences() {
        cluster.fences.listAt(
                FencesAtRequest.newBuilder().setLon(5).setLat(5).build(),
                reply(page -> counts.add((long) page.fences().getFencesCount())));
    }

    private void awaitAnswers(int count) {
        assertThat(cluster.world.runUntil(() -> counts.size() >= count, World.millis(10_000)))
                .isTrue();
    }

    private int mostInAMillisecond() {
        return Collections.max(sentByNodeAndMillisecond.entrySet().stream()
                .map(Multiset.Entry::getCount)
                .toList());
    }

    private <T> Reply<T> reply(Consumer<T> use) {
        return new Reply<>() {
            @Override
            public void done(T value) {
                use.accept(value);
            }

            @Override
            public void unavailable(String reason) {
                if (!gone) {
                    Assertions.fail(reason);
                }
            }

            @Override
            public boolean isAbandoned() {
                return gone;
            }
        };
    }
}
