package io.starling.client;

import static io.starling.client.ManualTime.await;
import static io.starling.client.ScriptedGateway.reply;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteDetail;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WritesTest extends TwoGateways {
    private static final Write CAR = Writes.update("car", 1, 13.4, 52.5).build();

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2})
    void appliesEachObjectsWritesInOrderThroughRefusalsAndBrokenStreams(long seed) {
        var ledger = new FlakyLedger(new Random(seed));
        both.forEach(gateway -> gateway.onWrite = ledger::write);
        StarlingClient client = connect(options(first).maxPendingBytes(400_000));
        var settled = new AtomicInteger();

        for (long seq = 1; seq <= 200; seq++) {
            List<Write> writes = new ArrayList<>();
            for (int object = 0; object < 100; object++) {
                writes.add(Writes.update("car-" + object, seq, 0, 0).build());
            }
            client.write(writes, results -> settled.addAndGet(results.size()));
        }
        client.close();

        assertThat(settled).hasValue(20_000);
        List<Long> inOrder = LongStream.rangeClosed(1, 200).boxed().toList();
        assertThat(ledger.applied)
                .hasSize(100)
                .allSatisfy((id, seqs) -> assertThat(seqs).isEqualTo(inOrder));
    }

    @Test
    void neverSaysRefusedAfterAnUnknownAttempt() {
        var attempts = new AtomicInteger();
        first.onWrite = (request, replies) ->
                replies.onNext(reply(request, attempts.getAndIncrement() == 0 ? Outcome.UNKNOWN : Outcome.REFUSED));
        StarlingClient client = connect(onManualTime(options(first).pinned(true).retryFor(Duration.ofSeconds(3))));

        var result = client.write(CAR);
        await("the first attempt", () -> attempts.get() > 0);
        assertThat(advanceUntil(result).outcome()).isEqualTo(Outcome.UNKNOWN);
        assertThat(advanceUntil(client.write(CAR)))
                .extracting(WriteResult::outcome, WriteResult::error)
                .containsExactly(Outcome.REFUSED, "scripted");
    }

    @Test
    void waitsAsLongAsTheGatewayAsksBeforeARetry() {
        List<Long> attemptNanos = new CopyOnWriteArrayList<>();
        first.onWrite = (request, replies) -> {
            attemptNanos.add(time.nanos());
            Outcome outcome = attemptNanos.size() == 1 ? Outcome.REFUSED : Outcome.APPLIED;
            replies.onNext(
                    reply(request, outcome).toBuilder().setRetryAfterMs(900).build());
        };
        var result = connect(onManualTime(options(first).pinned(true))).write(CAR);

        advanceUntil(result);

        assertThat(result.join().isApplied()).isTrue();
        assertThat(attemptNanos.get(1) - attemptNanos.get(0)).isGreaterThanOrEqualTo(900 * Time.MILLI);
    }

    @Test
    void makesOneAttemptWhenRetriesAreOff() {
        var attempts = new AtomicInteger();
        first.onWrite = (request, replies) -> {
            attempts.incrementAndGet();
            replies.onError(Status.UNAVAILABLE.asException());
        };
        StarlingClient client = connect(options(first).pinned(true).retryFor(Duration.ZERO));

        assertThat(client.write(CAR).join().outcome()).isEqualTo(Outcome.UNKNOWN);
        assertThat(attempts).hasValue(1);
    }

    @Test
    void givesEachWriteOfAListItsOwnOutcome() {
        first.onWrite = (request, replies) -> replies.onNext(reply(request, Outcome.APPLIED).toBuilder()
                .setOutcomes(1, Outcome.SUPERSEDED)
                .addDetails(WriteDetail.newBuilder().setIndex(1).setEpoch(2).setSeq(9))
                .build());
        Write huge = CAR.toBuilder().setId("x".repeat(2 << 20)).build();
        var settled = new CompletableFuture<WriteResults>();

        connect(options(first).pinned(true)).write(List.of(CAR, huge, CAR), settled::complete);

        assertThat(settled.join().get(0)).isEqualTo(new WriteResult(Outcome.APPLIED, 42, 0, 0, ""));
        assertThat(settled.join().outcome(1)).isEqualTo(Outcome.INVALID);
        assertThat(settled.join().get(2)).isEqualTo(new WriteResult(Outcome.SUPERSEDED, 42, 2, 9, ""));
    }

    @Test
    void sendsAWriteElsewhereWhenItsGatewayGoesSilent() {
        var attempts = new AtomicInteger();
        both.forEach(gateway -> gateway.onWrite = (request, replies) -> {
            gateway.silent |= attempts.getAndIncrement() == 0;
            if (!gateway.silent) {
                replies.onNext(reply(request, Outcome.APPLIED));
            }
        });
        var settled = new CompletableFuture<WriteResults>();

        connect(onManualTime(options(first, second))).write(List.of(CAR), settled::complete);
        advanceUntil(settled);

        assertThat(settled.join().outcome(0)).isEqualTo(Outcome.APPLIED);
        assertThat(settled.join().wasUnknown(0)).isTrue();
    }

    @Test
    void blocksTheCallerWhileMemoryIsFull() throws InterruptedException {
        var held = new CompletableFuture<Runnable>();
        first.onWrite = (request, replies) -> {
            Runnable answer = () -> replies.onNext(reply(request, Outcome.APPLIED));
            if (!held.complete(answer)) {
                answer.run();
            }
        };
        StarlingClient client = connect(onManualTime(options(first).pinned(true).maxPendingBytes(1)));
        var earlier = client.write(CAR);
        var later = new Thread(() -> client.write(List.of(CAR), results -> {}));
        later.start();

        await("the second caller waits", () -> later.getState() == Thread.State.WAITING);
        assertThat(earlier).isNotDone();
        held.join().run();
        later.join();

        assertThat(earlier.join().isApplied()).isTrue();
    }

    @Test
    void refusesWhatWasNeverSentAndSaysWhy() {
        first.requiredToken = "right";
        StarlingClient client = connect(options(first).token("wrong"));

        assertThat(client.write(CAR).join())
                .extracting(WriteResult::outcome, WriteResult::error)
                .containsExactly(Outcome.REFUSED, first.address + ": wrong token");
        client.close();
        assertThat(client.write(CAR).join().error()).isEqualTo("The client is closed");
        assertThat(connect(options(first).token("right")).write(CAR).join().isApplied())
                .isTrue();
    }

    @Test
    void refusesAWriteThatWaitedTooLongBehindAnEarlierOne() {
        var held = new CompletableFuture<Runnable>();
        first.onWrite = (request, replies) -> {
            Runnable answer = () -> replies.onNext(reply(request, Outcome.APPLIED));
            if (!held.complete(answer)) {
                answer.run();
            }
        };
        Duration patience = Duration.ofSeconds(1);
        StarlingClient client = connect(
                onManualTime(options(first).pinned(true).timeout(patience).retryFor(patience)));
        var earlier = client.write(CAR);
        Runnable answer = held.join();
        var later = client.write(CAR.toBuilder().setSeq(2).build());
        time.advance(1000);
        answer.run();
        assertThat(advanceUntil(earlier).isApplied()).isTrue();
        assertThat(advanceUntil(later).outcome()).isEqualTo(Outcome.REFUSED);
    }

    private <T> T advanceUntil(CompletableFuture<T> done) {
        await("an outcome", () -> {
            time.advance(10);
            return done.isDone();
        });
        return done.join();
    }

    /** Refuses some objects of a request, and loses some replies after applying the writes. */
    private static final class FlakyLedger {
        final Map<String, List<Long>> applied = new HashMap<>();
        private final Random random;

        FlakyLedger(Random random) {
            this.random = random;
        }

        synchronized void write(WriteRequest request, StreamObserver<WriteReply> replies) {
            var reply = reply(request, Outcome.REFUSED).toBuilder();
            int refusedShard = random.nextInt(16);
            for (int index = 0; index < request.getWritesCount(); index++) {
                Write write = request.getWrites(index);
                if (Math.floorMod(write.getId().hashCode(), 4) != refusedShard) {
                    List<Long> seqs = applied.computeIfAbsent(write.getId(), id -> new ArrayList<>());
                    if (!seqs.contains(write.getSeq())) {
                        seqs.add(write.getSeq());
                    }
                    reply.setOutcomes(index, Outcome.APPLIED);
                }
            }
            if (random.nextInt(12) == 0) {
                replies.onError(Status.UNAVAILABLE.asException());
            } else {
                replies.onNext(reply.build());
            }
        }
    }
}
