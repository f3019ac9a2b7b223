package io.starling.client;

import static io.starling.client.ScriptedGateway.reply;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteDetail;
import io.starling.api.v1.WriteReply;
import io.starling.client.internal.transport.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WritesTest extends TwoGateways {
    private static final Write CAR = Writes.update("car", 1, 13.4, 52.5).build();

    @Test
    void neverSaysRefusedAfterAnUnknownAttempt() {
        var attempts = new AtomicInteger();
        first.onWrite = (request, replies) ->
                replies.onNext(reply(request, attempts.getAndIncrement() == 0 ? Outcome.UNKNOWN : Outcome.REFUSED));
        StarlingClient client = connect(options(first).pinned(true).retryFor(Duration.ofSeconds(3)));

        var result = client.write(CAR);
        assertThat(time.await(result).outcome()).isEqualTo(Outcome.UNKNOWN);
        assertThat(time.await(client.write(CAR)))
                .extracting(WriteResult::outcome, WriteResult::error)
                .containsExactly(Outcome.REFUSED, "scripted");
    }

    @Test
    void waitsAsLongAsTheGatewayAsksBeforeARetry() {
        List<Long> attemptNanos = new ArrayList<>();
        first.onWrite = (request, replies) -> {
            attemptNanos.add(time.nanos());
            Outcome outcome = attemptNanos.size() == 1 ? Outcome.REFUSED : Outcome.APPLIED;
            replies.onNext(
                    reply(request, outcome).toBuilder().setRetryAfterMs(900).build());
        };
        var result = connect(options(first).pinned(true)).write(CAR);

        time.await(result);

        assertThat(result.join().isApplied()).isTrue();
        assertThat(attemptNanos.get(1) - attemptNanos.get(0)).isGreaterThanOrEqualTo(900 * Loop.MILLI);
    }

    @Test
    void aClientWhoseOwnThreadIsLateInAnOverloadStillUsesItsCredit() {
        List<Runnable> owed = new ArrayList<>();
        first.onWrite = (request, replies) -> owed.add(() -> replies.onNext(
                reply(request, Outcome.APPLIED).toBuilder().setCreditMs(250).build()));
        StarlingClient client = connect(options(first).pinned(true).retryFor(Duration.ZERO));
        List<Outcome> outcomes = new ArrayList<>();

        for (int call = 0; call < 60; call++) {
            var writes = new WriteBuffer();
            for (int car = 0; car < 1000; car++) {
                writes.update(call + "-" + car, 1, 13, 52);
            }
            client.write(writes, results -> outcomes.add(results.outcome(0)));
            time.advance(100);
            if (call % 2 == 1 && !owed.isEmpty()) {
                owed.remove(0).run();
            }
        }
        for (time.settle(); !owed.isEmpty(); time.settle()) {
            owed.remove(0).run();
        }
        assertThat(outcomes).hasSize(60).contains(Outcome.REFUSED);

        var result = client.write(CAR);
        time.jump(250);
        time.settle();
        owed.forEach(Runnable::run);

        assertThat(time.await(result).outcome()).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void takesABriefReplyForEveryWriteOfItsRequest() {
        first.onWrite = (request, replies) -> replies.onNext(WriteReply.newBuilder()
                .setNumber(request.getNumber())
                .setAllAppliedAt(request.getBriefReply() ? 7 : 0)
                .build());
        StarlingClient client = connect(options(first).pinned(true));
        Write huge = CAR.toBuilder().setId("x".repeat(2 << 20)).build();
        var partly = new CompletableFuture<WriteResults>();

        var whole = client.write(CAR);
        client.write(List.of(huge, CAR), partly::complete);

        assertThat(time.await(whole).snapshot()).isEqualTo(7);
        assertThat(time.await(partly).outcome(0)).isEqualTo(Outcome.INVALID);
        assertThat(partly.join().get(1).snapshot()).isEqualTo(7);
    }

    @Test
    void makesOneAttemptWhenRetriesAreOff() {
        var attempts = new AtomicInteger();
        first.onWrite = (request, replies) -> {
            attempts.incrementAndGet();
            replies.onError(Status.UNAVAILABLE.asException());
        };
        StarlingClient client = connect(options(first).pinned(true).retryFor(Duration.ZERO));

        assertThat(time.await(client.write(CAR)).outcome()).isEqualTo(Outcome.UNKNOWN);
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
        time.await(settled);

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

        connect(options(first, second)).write(List.of(CAR), settled::complete);
        time.await(settled);

        assertThat(settled.join().outcome(0)).isEqualTo(Outcome.APPLIED);
        assertThat(settled.join().wasUnknown(0)).isTrue();
        assertThat(time.nanos()).isLessThan(300 * Loop.MILLI);
    }

    @Test
    void aBusyCallerLosesLittleTimeToASilentGatewayAndItsLateRepliesChangeNothing() {
        List<Runnable> held = new ArrayList<>();
        first.onWrite = (request, replies) -> held.add(() -> replies.onNext(reply(request, Outcome.REFUSED)));
        List<Long> waits = writeEveryFiveMillis(connect(options(first, second)), 100);
        assertThat(held).isNotEmpty();
        held.forEach(Runnable::run);
        time.advance(100);

        assertThat(waits).hasSize(100).allMatch(nanos -> nanos < 150 * Loop.MILLI);
    }

    @Test
    void repeatsNothingWhileAllGatewaysWaitForAnElection() {
        List<Runnable> held = new ArrayList<>();
        both.forEach(gateway -> gateway.onWrite = (request, replies) -> {
            // The second request makes the last cut, and the first does not.
            if (request.getNumber() == 2) {
                replies.onNext(reply(request, Outcome.APPLIED));
            } else {
                held.add(() -> replies.onNext(reply(request, Outcome.APPLIED)));
            }
        });
        List<Long> waits = writeEveryFiveMillis(connect(options(first, second)), 40);
        time.advance(20);
        int requests = held.size();
        List.copyOf(held).forEach(Runnable::run);
        time.advance(1000);

        assertThat(waits).hasSize(40);
        assertThat(held).hasSize(requests).hasSizeLessThan(40);
    }

    @ParameterizedTest
    @EnumSource(names = {"REFUSED", "UNKNOWN"})
    void goesOnWithOtherWritesWhileTheClusterHasNoMemoryForSome(Outcome said) {
        first.onWrite = (request, replies) -> replies.onNext(reply(request, Outcome.APPLIED).toBuilder()
                .setOutcomes(0, said)
                .setRetryAfterMs(1000)
                .build());
        var settled = new CompletableFuture<WriteResults>();
        connect(options(first).pinned(true).maxPendingBytes(500))
                .write(List.of(CAR.toBuilder().setId("new").build(), CAR), settled::complete);
        time.advance(100);

        assertThat(settled).isDone();
        assertThat(settled.join().outcome(0)).isEqualTo(said);
        assertThat(settled.join().outcome(1)).isEqualTo(Outcome.APPLIED);
    }

    /** Returns how long each write took to be applied, and goes on adding to that. */
    private List<Long> writeEveryFiveMillis(StarlingClient client, int count) {
        time.await(client.status());
        time.advance(100);
        List<Long> waits = new ArrayList<>();
        for (int car = 0; car < count; car++) {
            long dueNanos = time.nanos();
            client.write(
                    List.of(CAR.toBuilder().setId("car-" + car).build()),
                    results -> waits.add(results.get(0).isApplied() ? time.nanos() - dueNanos : Long.MAX_VALUE));
            time.advance(5);
        }
        return waits;
    }

    @Test
    void givesASlowGatewayLess() {
        List<Runnable> held = new ArrayList<>();
        first.onWrite = (request, replies) -> held.add(() -> replies.onNext(reply(request, Outcome.APPLIED)));
        StarlingClient client = connect(options(first, second));
        time.await(client.status());

        for (int car = 0; car < 50; car++) {
            client.write(List.of(CAR.toBuilder().setId("car-" + car).build()), results -> {});
            time.advance(3);
        }

        assertThat(held).hasSize(1);
        held.forEach(Runnable::run);
        time.settle();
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
        StarlingClient client = connect(options(first).pinned(true).maxPendingBytes(1));
        var earlier = client.write(CAR);
        var laterResults = new CompletableFuture<WriteResults>();
        var later = new Thread(() -> client.write(List.of(CAR), laterResults::complete));
        later.start();

        Runnable answer = time.await(held);
        while (later.getState() != Thread.State.WAITING) {
            assertThat(later.isAlive()).as("the second caller has not returned").isTrue();
            later.join(1);
        }
        assertThat(earlier).isNotDone();
        answer.run();
        assertThat(time.await(earlier).isApplied()).isTrue();
        later.join();

        assertThat(time.await(laterResults).outcome(0)).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void refusesWhatWasNeverSentAndSaysWhy() {
        first.requiredToken = "right";
        StarlingClient client = connect(options(first).token("wrong"));

        assertThat(time.await(client.write(CAR)))
                .extracting(WriteResult::outcome, WriteResult::error)
                .containsExactly(Outcome.REFUSED, first.address + ": wrong token");
        client.close();
        assertThat(time.await(client.write(CAR)).error()).isEqualTo("The client is closed");
        assertThat(time.await(connect(options(first).token("right")).write(CAR)).isApplied())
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
        StarlingClient client =
                connect(options(first).pinned(true).timeout(patience).retryFor(patience));
        var earlier = client.write(CAR);
        Runnable answer = time.await(held);
        var later = client.write(CAR.toBuilder().setSeq(2).build());
        time.advance(1000);
        answer.run();
        assertThat(time.await(earlier).isApplied()).isTrue();
        assertThat(time.await(later).outcome()).isEqualTo(Outcome.REFUSED);
    }

    @Test
    void writesToNoOtherClusterThoughAllTheGivenAddressesComeToLeadThere() {
        StarlingClient client = connect(options(first, second).retryFor(Duration.ofSeconds(3)));
        time.advance(100);
        first.onWrite = (request, replies) -> replies.onNext(reply(request, Outcome.REFUSED));
        second.status = ScriptedGateway.cluster("stranger", second.node());

        assertThat(time.await(client.write(CAR)).outcome()).isEqualTo(Outcome.REFUSED);

        first.status = ScriptedGateway.cluster("stranger", first.node(), second.node());
        second.status = first.status;
        time.advance(3000);
        assertThat(time.await(client.write(CAR)).outcome()).isEqualTo(Outcome.REFUSED);
    }

    @Test
    void waitsForALargeRequestThatMayStillBeOnItsWay() {
        List<Runnable> held = new ArrayList<>();
        both.forEach(gateway -> gateway.onWrite = (request, replies) -> {
            gateway.silent = true;
            held.add(() -> replies.onNext(reply(request, Outcome.APPLIED)));
        });
        StarlingClient client = connect(options(first, second).live(false));
        var settled = new CompletableFuture<WriteResults>();

        client.write(Collections.nCopies(4000, CAR), settled::complete);
        time.advance(3000);

        assertThat(held).hasSize(1);
        held.get(0).run();
        assertThat(time.await(settled).wasUnknown(0)).isFalse();
    }

    @Test
    void waitsFiveSecondsForTheOnlyGatewayWhenItGoesSilent() {
        first.onWrite = (request, replies) -> first.silent = true;
        var result =
                connect(options(first).pinned(true).retryFor(Duration.ZERO)).write(CAR);

        time.advance(4900);
        assertThat(result).isNotDone();
        time.advance(200);

        assertThat(result.getNow(null)).extracting(WriteResult::outcome).isEqualTo(Outcome.UNKNOWN);
    }
}
