package io.starling.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.StreamObserver;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Tags;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a client says and does about live writes that have no outcome yet. */
class WaitingWritesTest extends TwoGateways {
    private final List<WriteRequest> words = new ArrayList<>();

    WaitingWritesTest() {
        first.creditMs = 100;
        first.onWord = words::add;
    }

    /** A client's close waits for its writes. */
    @AfterEach
    void endWrites() {
        time.advance(60_000);
    }

    @Test
    void theWaitCountsFromTheCallThroughRetriesUntilTheOutcome() {
        refuse(100);
        StarlingClient client = connect(options(first).pinned(true));
        var result = report(client, 1);
        time.advance(1000);

        assertThat(lastWord().getHoldingMs()).isBetween(900, 1001);
        assertThat(isStale(client)).isTrue();

        first.onWrite = (request, replies) -> replies.onNext(ScriptedGateway.reply(request, Outcome.APPLIED));
        time.await(result);
        time.advance(50);
        assertThat(lastWord().getHoldingMs()).isZero();
        assertThat(isStale(client)).as("at a snapshot before the write's").isTrue();
        first.onQuestion =
                answered -> answered.setAnswer(answered.getAnswer().toBuilder().setSnapshot(42));
        assertThat(isStale(client)).isFalse();
    }

    @Test
    void reportsThatFindNoRoomMakeNothingStaleNorDoThoseBehindThem() {
        refuse(1000);
        StarlingClient client = connect(options(first).pinned(true));
        for (int seq = 1; seq < 30; seq++) {
            var unused = report(client, seq);
            time.advance(500);
            assertThat(isStale(client)).isFalse();
        }
        time.advance(30_000);

        assertThat(words).noneMatch(word -> word.getHoldingMs() >= 100 || word.getDroppedMs() > 0);
    }

    @Test
    void aReportCountsBehindOneWhoseTagsFindNoRoom() {
        first.onWrite = (request, replies) -> replies.onNext(ScriptedGateway.reply(request, Outcome.REFUSED).toBuilder()
                .setSnapshots(0, 0)
                .setRetryAfterMs(1000)
                .setLaterMayFit(true)
                .build());
        StarlingClient client = connect(options(first).pinned(true));
        var unused = report(client, 1);
        time.advance(2000);
        assertThat(isStale(client)).isFalse();

        unused = report(client, 2);
        time.advance(600);

        assertThat(isStale(client)).isTrue();
        time.advance(30_000);
    }

    @Test
    void andIsSentMeanwhile() {
        first.onWrite = (request, replies) -> replies.onNext(
                request.getWrites(0).hasTags()
                        ? ScriptedGateway.reply(request, Outcome.REFUSED).toBuilder()
                                .setSnapshots(0, 0)
                                .setRetryAfterMs(1000)
                                .setLaterMayFit(true)
                                .build()
                        : ScriptedGateway.reply(request, Outcome.APPLIED));
        StarlingClient client = connect(options(first).pinned(true));
        var unused = client.write(Writes.update("car", 1, 13.4, 52.5)
                .setTags(Tags.newBuilder().addValues("new"))
                .build());
        time.advance(2000);

        var later = report(client, 2);
        time.advance(2000);

        assertThat(later).isDone();
    }

    @Test
    void aWriteGoesRoundAFrozenNodeBehindABalancerAndTheSpareLinkEnds() {
        StarlingClient client = connect(options(first).pinned(true));
        time.await(report(client, 1));
        int streams = first.openStreamsFor.size();
        freezeNextCarrier();
        var result = report(client, 2);
        time.advance(450);
        boolean inTime = result.isDone();
        time.advance(60_000);

        assertThat(inTime).isTrue();
        assertThat(result.join().isApplied()).isTrue();
        assertThat(first.openStreamsFor).hasSize(streams);
    }

    @Test
    void aWriteThatIsGivenUpUnansweredCountsUntilALaterOneApplies() {
        StarlingClient client = connect(options(first).pinned(true).retryFor(Duration.ZERO));
        time.await(report(client, 1));
        freezeNextCarrier();
        assertThat(time.await(report(client, 2)).outcome()).isEqualTo(Outcome.UNKNOWN);
        time.advance(3000);
        assertThat(lastWord().getDroppedMs()).isGreaterThan(2900);

        time.await(report(client, 3));
        time.advance(50);
        assertThat(lastWord().getDroppedMs()).isZero();
    }

    @Test
    void aRefusedWriteThatIsGivenUpCountsUntilANodeHasTakenItOver() {
        refuse(100);
        StarlingClient client = connect(options(first).pinned(true).retryFor(Duration.ZERO));
        assertThat(time.await(report(client, 1)).outcome()).isEqualTo(Outcome.REFUSED);
        time.advance(300);
        assertThat(lastWord().getDroppedMs())
                .as("while a retry would be in time")
                .isZero();
        time.advance(2700);
        assertThat(lastWord().getHoldingMs()).isGreaterThan(2900);
        assertThat(isStale(client)).isTrue();

        first.onWrite = (request, replies) -> replies.onNext(WriteReply.newBuilder()
                .setNumber(request.getNumber())
                .setTakenOver(
                        request.getGivenUpMs() > 2900 && request.getWrites(0).getSeq() == 1)
                .build());
        time.advance(600);
        assertThat(lastWord().getHoldingMs()).isZero();
        assertThat(isStale(client)).isFalse();
    }

    @Test
    void aWriteThatHasAppliedInTimeMakesEarlierSnapshotsStaleHalfASecondAfterItsCall() {
        StarlingClient client = connect(options(first).pinned(true));
        time.await(report(client, 1));
        time.advance(400);
        assertThat(isStale(client)).isFalse();
        time.advance(100);
        assertThat(isStale(client)).isTrue();
    }

    @Test
    void wordsThatGetNoAnswerAreNotRepeated() {
        StarlingClient client = connect(options(first).pinned(true));
        time.await(report(client, 1));
        first.silent = true;
        first.onWrite = (request, replies) -> {};
        var unused = report(client, 2);
        time.advance(900);

        long sender = words.get(0).getSender();
        assertThat(words).filteredOn(word -> word.getSender() != sender).hasSizeBetween(1, 9);
    }

    @Test
    void aWaitForTheClustersIdIsToldAndWithdrawn() {
        second.silent = true;
        var result = report(connect(options(first, second)), 1);
        time.advance(300);
        assertThat(lastWord().getHoldingMs()).isGreaterThan(200);
        time.await(result);
        time.advance(200);
        assertThat(words.stream()
                        .collect(Collectors.toMap(
                                WriteRequest::getSender, WriteRequest::getHoldingMs, (old, next) -> next))
                        .values())
                .containsOnly(0);
    }

    @Test
    void aGatewayThatDrainsHearsOfAWaitAndGetsTheWriteIfNoOtherAnswers() {
        both.forEach(
                each -> each.status = ScriptedGateway.cluster("c", first.node().setDraining(true), second.node()));
        StarlingClient client = connect(options(first, second));
        time.await(report(client, 1));
        second.silent = true;
        second.onWrite = (request, replies) -> {};
        var result = report(client, 2);
        time.advance(400);
        assertThat(words).anyMatch(word -> word.getHoldingMs() >= 200);
        assertThat(result).isDone();
    }

    @Test
    void aClientThatNeverRetriesSoonGivesUpASilentGatewayBesideOneThatDrains() {
        both.forEach(
                each -> each.status = ScriptedGateway.cluster("c", first.node().setDraining(true), second.node()));
        StarlingClient client = connect(options(first, second).retryFor(Duration.ZERO));
        time.await(report(client, 1));
        second.silent = true;
        second.onWrite = (request, replies) -> {};
        var result = report(client, 2);
        time.advance(700);

        assertThat(result).isCompletedWithValueMatching(ended -> ended.outcome() == Outcome.UNKNOWN);
    }

    @ParameterizedTest
    @ValueSource(ints = {3000, 3200, 3400})
    void aGatewayThatReturnsSoonHearsOfAWait(int awayMs) {
        refuse(100);
        first.down = true;
        var unused = report(connect(options(first).pinned(true)), 1);
        time.advance(awayMs);
        first.down = false;
        time.advance(120);
        assertThat(lastWord().getHoldingMs()).isGreaterThan(awayMs);
    }

    private void freezeNextCarrier() {
        List<StreamObserver<WriteReply>> frozen = first.frozen;
        first.onWrite = (request, replies) -> {
            if (frozen.isEmpty()) {
                frozen.add(replies);
            } else if (!frozen.contains(replies)) {
                replies.onNext(ScriptedGateway.reply(request, Outcome.APPLIED));
            }
        };
    }

    private void refuse(int retryAfterMs) {
        first.onWrite = (request, replies) -> {
            var reply =
                    ScriptedGateway.reply(request, Outcome.REFUSED).toBuilder().clearSnapshots();
            request.getWritesList().forEach(write -> reply.addSnapshots(0));
            replies.onNext(reply.setRetryAfterMs(retryAfterMs).build());
        };
    }

    private WriteRequest lastWord() {
        assertThat(words).isNotEmpty();
        return words.get(words.size() - 1);
    }

    private boolean isStale(StarlingClient client) {
        return time.await(client.query(Queries.nearest(13.4, 52.5, 1).build())).getStale();
    }

    private static CompletableFuture<WriteResult> report(StarlingClient client, long seq) {
        return client.write(Writes.update("car", seq, 13.4, 52.5).build());
    }
}
