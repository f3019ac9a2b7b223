package io.starling.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.StreamObserver;
import io.starling.api.v1.Answer;
import io.starling.api.v1.AnswerList;
import io.starling.api.v1.Answered;
import io.starling.api.v1.EventsFrame;
import io.starling.api.v1.FenceList;
import io.starling.api.v1.FenceMembers;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Query;
import io.starling.api.v1.WatchFrame;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;

/** How a client's own writes count against all that it hands out. The gateway answers only when it is told to. */
class OwnWritesTest extends TwoGateways {
    private static final Query QUERY = Queries.nearest(13, 52, 1).build();
    private static final Write CAR = Writes.update("car", 1, 13, 52).build();

    /** Snapshots are times in microseconds. */
    private static final long OF_THE_CALL = 1_000_000;

    private record Held(WriteRequest request, StreamObserver<WriteReply> replies) {
        void answer(WriteReply.Builder reply) {
            replies.onNext(reply.setNumber(request.getNumber()).build());
        }
    }

    private final List<Held> attempts = new ArrayList<>();
    private final List<Held> names = new ArrayList<>();
    private final List<StreamObserver<EventsFrame>> readers = new ArrayList<>();
    private final List<StreamObserver<FenceMembers>> askedForMembers = new ArrayList<>();
    private final List<StreamObserver<AnswerList>> askedForAll = new ArrayList<>();
    private final Map<String, CompletableFuture<Boolean>> staleness = new TreeMap<>();
    private final Feeder feeder = new Feeder(List.of(first));

    OwnWritesTest() {
        first.creditMs = 100;
        first.holdsAnswers = true;
        first.onEvents = (request, frames) -> readers.add(frames);
        first.onMembers = askedForMembers::add;
        first.onQueryAll = askedForAll::add;
        first.onWrite = (request, replies) -> (request.getWaitingMs() + request.getGivenUpMs() > 0 ? names : attempts)
                .add(new Held(request, replies));
    }

    @AfterEach
    void endWrites() {
        time.advance(60_000);
    }

    @ParameterizedTest(name = "{0}")
    @CsvFileSource(files = "../clients/own-writes.csv", numLinesToSkip = 1)
    void theTableOfAllClientsHolds(
            String name,
            boolean live,
            @Nullable Integer named,
            @Nullable Integer ends,
            @Nullable String outcome,
            int asked,
            boolean has,
            int shown,
            String verdict)
            throws InterruptedException {
        boolean givesUp = "refused".equals(outcome);
        StarlingClient client =
                connect(options(first).pinned(true).live(live).retryFor(Duration.ofSeconds(givesUp ? 0 : 10)));
        StandingQuery watch = client.watch("rider", QUERY, (query, changes) -> {});
        EventStream events = client.fences().events("tolls", EventStream.OLDEST);
        time.advance(100);
        for (int round = 0; round < 20; round++) {
            time.advance(50);
            feeder.round(false);
        }
        readers.get(0).onNext(EventsFrame.newBuilder().setProgress(OF_THE_CALL).build());
        time.settle();
        assertThat(events.next(Duration.ZERO)).isNotNull();
        long snapshot = OF_THE_CALL + 1000L * asked;
        var unused = client.write(CAR);

        for (int millis = 0; millis <= shown; millis++) {
            time.advance(millis == 0 ? 0 : 1);
            if (Objects.equals(named, millis)) {
                names.get(0).answer(WriteReply.newBuilder().setTakenOver(true));
            } else if (Objects.equals(ends, millis)) {
                end(Objects.requireNonNull(outcome), has ? snapshot : snapshot + 1);
            } else if (millis == asked) {
                ask(client, snapshot);
            }
        }
        answer(snapshot);

        staleness.put("watch", CompletableFuture.completedFuture(watch.isStale()));
        staleness.put(
                "events",
                CompletableFuture.completedFuture(events.next(Duration.ZERO).getStale()));
        assertThat(staleness)
                .allSatisfy((kind, stale) -> assertThat(stale).as(kind).isCompletedWithValue(verdict.equals("stale")));
    }

    @Test
    void aWriteThatWaitsForMemoryCountsFromItsCall() throws InterruptedException {
        List<WriteRequest> words = new ArrayList<>();
        first.onWord = words::add;
        first.holdsAnswers = false;
        StarlingClient client = connect(options(first).pinned(true).maxPendingBytes(1));
        var unused = client.write(Writes.update("van", 1, 13, 52).build());
        time.advance(280);
        names.get(0).answer(WriteReply.newBuilder().setTakenOver(true));
        time.advance(20);
        var caller = new Thread(() -> client.write(List.of(CAR), results -> {}));
        caller.start();
        while (caller.getState() != Thread.State.WAITING) {
            caller.join(1);
        }

        time.advance(450);
        boolean wasStale = time.await(client.query(QUERY)).getStale();
        time.advance(150);
        boolean isStale = time.await(client.query(QUERY)).getStale();
        int toldMillis = words.get(words.size() - 1).getHoldingMs();
        caller.interrupt();
        caller.join();

        assertThat(List.of(wasStale, isStale)).containsExactly(false, true);
        assertThat(toldMillis).isBetween(500, 620);
    }

    @Test
    void soDoesOneThatWasRefusedSinceItsCallerCouldNotWait() {
        first.holdsAnswers = false;
        StarlingClient client = connect(options(first).pinned(true));
        time.advance(100);
        Thread.currentThread().interrupt();
        var result = client.write(CAR);
        assertThat(Thread.interrupted()).isTrue();
        assertThat(result.join().outcome()).isEqualTo(Outcome.REFUSED);

        time.advance(500);

        assertThat(time.await(client.query(QUERY)).getStale()).isTrue();
    }

    @Test
    void writesWithoutRoomDoNotFillTheMemory() {
        var result = connect(options(first).pinned(true).maxPendingBytes(500)).write(CAR);
        time.advance(50);
        end("noRoom", 0);

        assertThat(result).isCompletedWithValueMatching(ended -> ended.outcome() == Outcome.REFUSED);
    }

    @Test
    void aFrameOfEventsThatHasWaitedIsStale() throws InterruptedException {
        EventStream events = connect(options(first).pinned(true)).fences().events("tolls", EventStream.OLDEST);
        for (int frame = 1; frame <= 10; frame++) {
            time.advance(100);
            readers.get(0)
                    .onNext(EventsFrame.newBuilder()
                            .setProgress(frame * 100_000L)
                            .build());
        }
        List<Boolean> stale = new ArrayList<>();
        for (int frame = 1; frame <= 10; frame++) {
            time.settle();
            stale.add(events.next(Duration.ZERO).getStale());
        }

        assertThat(stale.subList(0, 5)).containsOnly(true);
        assertThat(stale.subList(5, 10)).containsOnly(false);
    }

    @ParameterizedTest
    @CsvSource({"108, 100", "100, 100", "100, 96"})
    void framesTurnStaleOnlyIfTheirReaderFallsBehindTheCluster(int readEveryMs, int clockPercent)
            throws InterruptedException {
        long[] passedMs = {0};
        first.onListFences = replies -> replyLast(
                List.of(replies),
                FenceList.newBuilder()
                        .setSnapshot(passedMs[0] * 10 * clockPercent)
                        .build());
        EventStream events = connect(options(first).pinned(true)).fences().events("tolls", EventStream.OLDEST);
        for (int frame = 1; frame <= 200; frame++) {
            time.advance(readEveryMs);
            passedMs[0] += readEveryMs;
            readers.get(0)
                    .onNext(EventsFrame.newBuilder()
                            .setCursor("after-" + frame)
                            .setProgress(frame * 1000L * clockPercent)
                            .build());
            time.settle();
            boolean stale = events.next(Duration.ZERO).getStale();
            time.settle();

            long behindMs = passedMs[0] - 100L * frame;
            if (behindMs < 400 || behindMs >= 500) {
                assertThat(stale).as("%d ms behind", behindMs).isEqualTo(behindMs >= 500);
            }
        }
    }

    private void end(String outcome, long snapshot) {
        var reply = outcome.equals("applied")
                ? WriteReply.newBuilder().setAllAppliedAt(snapshot)
                : WriteReply.newBuilder()
                        .addOutcomes(Outcome.REFUSED)
                        .addSnapshots(0)
                        .setRetryAfterMs(outcome.equals("noRoom") ? 1000 : 0);
        attempts.forEach(attempt -> attempt.answer(reply));
        time.settle();
    }

    private void ask(StarlingClient client, long snapshot) {
        staleness.put("query", client.query(QUERY).thenApply(Answer::getStale));
        staleness.put(
                "queryAll",
                client.queryAll(List.of(QUERY))
                        .thenApply(all -> all.get(0).getAnswer().getStale()));
        staleness.put("members", client.fences().members("zone").thenApply(FenceMembers::getStale));
        for (var stream : first.subscribers) {
            stream.pong = stream.ping;
            stream.send(WatchFrame.newBuilder().setProgress(stream.progress(snapshot)));
        }
    }

    private void answer(long snapshot) {
        var answer = Answer.newBuilder().setSnapshot(snapshot);
        first.onQuestion = answered -> answered.setAnswer(answer);
        first.asked.forEach(Runnable::run);
        replyLast(
                askedForAll,
                AnswerList.newBuilder()
                        .addAnswers(Answered.newBuilder().setAnswer(answer))
                        .build());
        replyLast(
                askedForMembers, FenceMembers.newBuilder().setSnapshot(snapshot).build());
        readers.get(0).onNext(EventsFrame.newBuilder().setProgress(snapshot).build());
        time.settle();
    }

    private static <T> void replyLast(List<StreamObserver<T>> calls, T reply) {
        calls.get(calls.size() - 1).onNext(reply);
        calls.get(calls.size() - 1).onCompleted();
    }
}
