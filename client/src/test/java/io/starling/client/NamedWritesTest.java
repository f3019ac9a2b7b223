package io.starling.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.StaleCause;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gateway that refuses every write, and takes the names of those that wait. */
class NamedWritesTest extends TwoGateways {
    private final List<WriteRequest> words = new ArrayList<>();
    private final List<WriteRequest> names = new ArrayList<>();
    private final List<WriteRequest> attempts = new ArrayList<>();
    private boolean takesOver = true;
    private Outcome outcome = Outcome.REFUSED;

    NamedWritesTest() {
        first.creditMs = 100;
        first.onWord = words::add;
        first.onWrite = (request, replies) -> {
            if (request.getWaitingMs() > 0 || request.getGivenUpMs() > 0) {
                names.add(request);
                replies.onNext(WriteReply.newBuilder()
                        .setNumber(request.getNumber())
                        .setTakenOver(takesOver)
                        .build());
                return;
            }
            attempts.add(request);
            var reply = WriteReply.newBuilder().setNumber(request.getNumber()).setRetryAfterMs(100);
            request.getWritesList()
                    .forEach(write -> reply.addOutcomes(outcome).addSnapshots(outcome == Outcome.APPLIED ? 42 : 0));
            replies.onNext(reply.build());
        };
    }

    @AfterEach
    void endWrites() {
        time.advance(60_000);
    }

    @Test
    void namedWritesLeaveTheWordAndTheClientsOwnResultsAlone() {
        StarlingClient client = connect(options(first).pinned(true));
        Write claim = Writes.claim("car", "claimed", Queries.having("free"), "key");
        report(client, 1);
        var behindIt = client.write(claim);
        time.advance(3000);

        assertThat(names).map(WriteRequest::getWritesCount).containsExactly(2, 2, 2);
        assertThat(names.get(0).getWritesList()).contains(claim);
        assertThat(names.get(0).getWaitingMs()).isBetween(200, 220);
        assertThat(names.subList(1, 3)).allMatch(request -> request.getWaitingMs() == 1);
        assertThat(words).allMatch(word -> word.getHoldingMs() <= 220);
        assertThat(attempts).allMatch(attempt -> attempt.getHeldMs() <= 220);
        assertThat(words.get(words.size() - 1).getHoldingMs()).isZero();
        assertThat(isStale(client)).isFalse();

        outcome = Outcome.APPLIED;
        time.await(behindIt);
        assertThat(isStale(client)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"150, true", "350, false"})
    void onlyAPongFromAfterItsNamingExcusesALateWrite(int lastPongMillis, boolean stale) {
        var feeder = new Feeder(List.of(first));
        StarlingClient client = connect(options(first).pinned(true));
        StandingQuery query =
                client.watch("rider", Queries.nearest(13.4, 52.5, 1).build(), (same, changes) -> {});
        feed(feeder, 500);
        report(client, 1);
        feed(feeder, lastPongMillis);
        time.advance(480 - lastPongMillis);
        assertThat(names).hasSize(1);
        assertThat(query.isStale()).isFalse();

        time.advance(20);

        assertThat(query.isStale()).isEqualTo(stale);
    }

    @Test
    void theFirstWritesOfAStallAreNotNamedSinceTooManyFollow() {
        StarlingClient client = connect(options(first).pinned(true));
        for (int millis = 0; millis < 100; millis += 10) {
            for (int car = 0; car < 3000; car++) {
                var unused = client.write(
                        Writes.update(millis + "-" + car, 1, 13, 52).build());
            }
            time.advance(10);
        }
        time.advance(400);

        assertThat(names).isEmpty();
    }

    @Test
    void aWriteCountsAgainWithItsWholeAgeOnceItsNameHasLapsed() {
        StarlingClient client = connect(options(first).pinned(true).name("depot"));
        report(client, 1);
        time.advance(500);
        takesOver = false;
        time.advance(1150);
        assertThat(isStale(client)).isFalse();

        time.advance(100);

        assertThat(words.get(words.size() - 1).getHoldingMs()).isGreaterThan(1690);
        assertThat(time.await(client.query(Queries.nearest(0, 0, 1).build())).getStaleBecause())
                .isEqualTo(StaleCause.newBuilder()
                        .setCause("write")
                        .setSender("depot")
                        .build());
    }

    @Test
    void aLongQueueForOneObjectStaysNamedWhileTheClusterIsSlow() {
        List<Runnable> answers = new ArrayList<>();
        var prompt = first.onWrite;
        first.onWrite = (request, replies) -> answers.add(() -> prompt.accept(request, replies));
        outcome = Outcome.APPLIED;
        StarlingClient client = connect(options(first).pinned(true));
        for (int mark = 0; mark < 300; mark++) {
            var unused = client.write(Writes.claim("car", "claimed", Queries.having("free"), "key-" + mark));
        }
        for (int step = 0; step < 50; step++) {
            time.advance(120);
            List<Runnable> due = List.copyOf(answers);
            answers.clear();
            due.forEach(Runnable::run);
        }
        first.onWrite = prompt;
        answers.forEach(Runnable::run);

        assertThat(words).allMatch(word -> word.getHoldingMs() < 400);
    }

    @Test
    void aWriteThatIsGivenUpIsHandedOverBeforeItIsLate() {
        for (int retryMillis : new int[] {0, 700, 1500}) {
            names.clear();
            StarlingClient client = connect(options(first).pinned(true).retryFor(Duration.ofMillis(retryMillis)));
            report(client, 1);
            for (int step = 0; step < 100; step++) {
                time.advance(50);
                assertThat(isStale(client)).isFalse();
            }
            assertThat(names).filteredOn(request -> request.getGivenUpMs() > 0).hasSize(1);
            assertThat(words).allMatch(word -> word.getDroppedMs() == 0 && word.getHoldingMs() <= 220);
        }
    }

    @Test
    void tenThousandAreNamedAndAnOverloadIsNot() {
        StarlingClient client = connect(options(first).pinned(true));
        report(client, 10_000);
        time.advance(5000);
        assertThat(isStale(client)).isFalse();

        client.write(
                IntStream.range(0, 15_000)
                        .mapToObj(van -> Writes.update("van-" + van, 1, 0, 0).build())
                        .toList(),
                results -> {});
        time.advance(250);
        names.clear();
        time.advance(2000);
        assertThat(names).isEmpty();
        assertThat(isStale(client)).isTrue();
    }

    private void feed(Feeder feeder, int millis) {
        for (int passed = 0; passed < millis; passed += 10) {
            time.advance(10);
            feeder.round(false);
        }
    }

    private boolean isStale(StarlingClient client) {
        return time.await(client.query(Queries.nearest(13.4, 52.5, 1).build())).getStale();
    }

    private static void report(StarlingClient client, int cars) {
        client.write(
                IntStream.range(0, cars)
                        .mapToObj(car -> Writes.update(car == 0 ? "car" : "car-" + car, 1, 13.4, 52.5)
                                .build())
                        .toList(),
                results -> {});
    }
}
