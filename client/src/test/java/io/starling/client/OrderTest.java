package io.starling.client;

import static io.starling.client.ScriptedGateway.reply;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.starling.api.v1.Filter;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One object's writes take effect in the order of the calls, whatever is refused or lost. */
class OrderTest extends TwoGateways {
    private static final Write RELEASE = Writes.releaseHeld("car", "claimed", "ride-1");
    private static final Write CLAIM =
            Writes.hold("van", "claimed", Filter.newBuilder(), "ride-1", Duration.ofHours(1));

    private final List<List<Write>> requests = new ArrayList<>();

    @ParameterizedTest(name = "seed {0}, {1} cars at a time, {2} writes in a call")
    @CsvSource({"1, 40, 1", "2, 40, 1", "3, 40, 1", "4, 40, 1", "5, 1, 1", "6, 2, 1", "7, 1, 300", "8, 2, 300"})
    void writesTakeEffectInOrderThroughPartialRefusalsAndLostReplies(long seed, int cars, int perCall) {
        var random = new Random(seed);
        Map<String, Car> actual = new HashMap<>();
        first.onWrite = (request, replies) -> {
            var reply = reply(request, Outcome.APPLIED).toBuilder();
            for (int index = 0; index < request.getWritesCount(); index++) {
                Write write = request.getWrites(index);
                if (random.nextInt(8) == 0) {
                    reply.setOutcomes(index, Outcome.REFUSED);
                } else {
                    actual.computeIfAbsent(write.getId(), id -> new Car()).apply(write);
                }
            }
            replies.onNext(random.nextInt(8) == 0 ? reply(request, Outcome.UNKNOWN) : reply.build());
        };
        StarlingClient client = connect(options(first).pinned(true).retryFor(Duration.ofMinutes(5)));
        Map<String, Car> expected = new HashMap<>();
        List<CompletableFuture<WriteResults>> results = new ArrayList<>();
        List<Write> call = new ArrayList<>();

        for (int seq = 1; seq <= 3000; seq++) {
            String id = "car-" + random.nextInt(seq / 100 * 20, seq / 100 * 20 + cars);
            Write write = switch (random.nextInt(8)) {
                case 0 -> Writes.hold(id, "claimed", Filter.newBuilder(), "ride-" + seq, Duration.ofHours(1));
                case 1 -> Writes.remove(id, seq).build();
                case 2, 3, 4 -> tagged(id, seq);
                default -> plain(id, seq);
            };
            expected.computeIfAbsent(id, same -> new Car()).apply(write);
            call.add(write);
            if (call.size() == perCall) {
                var settled = new CompletableFuture<WriteResults>();
                client.write(call, settled::complete);
                results.add(settled);
                call = new ArrayList<>();
            }
            time.advance(random.nextInt(200) == 0 ? 10 : 0);
        }
        results.forEach(time::await);

        expected.forEach(
                (id, car) -> assertThat(String.valueOf(actual.get(id))).as(id).isEqualTo(car.toString()));
    }

    @Test
    void anObjectsReportsShareARequestThoughTheCallHasARelease() {
        answer(Outcome.APPLIED);
        List<Write> writes = new ArrayList<>(List.of(RELEASE));
        IntStream.rangeClosed(1, 3000).forEach(seq -> writes.add(seq < 2000 ? plain("van", seq) : tagged("van", seq)));

        write(options(first), writes);

        assertThat(requests).hasSize(1);
    }

    @Test
    void reportsThatTakeTurnsToHaveTagsNeedFewRequests() {
        answer(Outcome.APPLIED);
        List<Write> writes = new ArrayList<>();
        IntStream.rangeClosed(1, 3000)
                .forEach(seq -> writes.add(seq % 2 == 0 ? plain("van", seq) : tagged("van", seq)));

        write(options(first), writes);

        assertThat(requests).containsExactly(writes);
    }

    @Test
    void reportsThatTakeTurnsWithRemovalsNeedFewRequests() {
        answer(Outcome.APPLIED);

        write(options(first), flaps());

        assertThat(requests).containsExactly(flaps());
    }

    @Test
    void soDoPlainReportsThatTakeTurnsWithRemovals() {
        answer(Outcome.APPLIED);
        List<Write> writes = IntStream.rangeClosed(1, 300)
                .mapToObj(seq -> seq % 2 == 0 ? plain("van", seq) : removal(seq))
                .toList();

        write(options(first), writes);

        assertThat(requests).hasSizeLessThan(10);
    }

    @Test
    void aRemovalOvertakesNoNewerReportAndNoMarkEvenInALongRow() {
        answer(Outcome.APPLIED);
        Write claim = Writes.hold("van", "claimed", Filter.newBuilder(), "ride", Duration.ofHours(1));
        for (List<Write> tail : List.of(List.of(plain("van", 5000), removal(4000)), List.of(claim, removal(4000)))) {
            List<Write> writes = flaps();
            writes.addAll(tail);
            requests.clear();

            write(options(first), writes);

            assertThat(requests.stream().flatMap(List::stream).filter(tail::contains))
                    .containsExactlyElementsOf(tail);
            assertThat(requests).noneMatch(request -> request.contains(claim) && request.size() > 1);
        }
    }

    @Test
    void lateTagsOvertakeNoNewerReportEvenInALongRow() {
        answer(Outcome.APPLIED);
        List<Write> writes = new ArrayList<>();
        IntStream.rangeClosed(1, 200).forEach(seq -> writes.add(seq % 2 == 0 ? plain("van", seq) : tagged("van", seq)));
        writes.addAll(List.of(plain("van", 300), tagged("van", 250)));

        write(options(first), writes);

        assertThat(requests.get(requests.size() - 1)).endsWith(plain("van", 300), tagged("van", 250));
    }

    @Test
    void aReleaseKeepsOneKeyThroughItsRetriesAndTheNextGetsAnother() {
        answer(Outcome.UNKNOWN, Outcome.APPLIED);

        write(options(first), List.of(RELEASE, RELEASE));

        assertThat(requests).hasSize(3).allMatch(request -> request.size() == 1);
        List<String> keys = requests.stream()
                .map(request -> request.get(0).getMark().getKey())
                .toList();
        assertThat(keys.get(0)).isNotEmpty().isEqualTo(keys.get(1)).isNotEqualTo(keys.get(2));
    }

    @Test
    void aReportWaitsBehindAReleaseWhoseOutcomeIsUnknown() {
        answer(Outcome.UNKNOWN, Outcome.APPLIED);

        write(options(first), List.of(RELEASE, plain("car", 1)));

        assertThat(requests).hasSize(3);
        assertThat(requests.get(0)).hasSize(1).allMatch(Write::hasMark).isEqualTo(requests.get(1));
        assertThat(requests.get(2)).containsExactly(plain("car", 1));
    }

    @ParameterizedTest
    @MethodSource("laterWrites")
    void noWriteLeavesUntilTheUnknownMarkBeforeItHasAnOutcome(Write next) {
        answer(Outcome.UNKNOWN, Outcome.UNKNOWN, Outcome.APPLIED);
        StarlingClient client = connect(options(first).pinned(true).retryFor(Duration.ZERO));

        assertThat(Stream.of(CLAIM, next, next, next)
                        .map(write -> time.await(client.write(write)).outcome())
                        .toList())
                .containsExactly(Outcome.UNKNOWN, Outcome.REFUSED, Outcome.APPLIED, Outcome.APPLIED);
        assertThat(requests.stream().flatMap(List::stream)).containsExactly(CLAIM, CLAIM, CLAIM, next, next);
    }

    static Stream<Write> laterWrites() {
        return Stream.of(Writes.release("van", "claimed", "release"), removal(2), plain("van", 2));
    }

    /** Behind a proxy, that refusal reads unknown. */
    @ParameterizedTest
    @EnumSource(names = {"REFUSED", "UNKNOWN"})
    void ifItThenFindsNoRoomTheNextWaitsUntilNoCopyIsValid(Outcome withoutRoom) {
        long startNanos = time.nanos();
        first.clockMillis = () -> 70_000 + (time.nanos() - startNanos) / 1_000_000;
        List<WriteRequest> sent = new ArrayList<>();
        List<Long> doubted = new ArrayList<>();
        first.onWrite = (request, replies) -> {
            sent.add(request);
            Outcome outcome = !request.getWrites(0).hasMark()
                    ? Outcome.APPLIED
                    : sent.size() == 1 ? Outcome.UNKNOWN : withoutRoom;
            doubted.add(outcome == Outcome.UNKNOWN ? request.getDeadline() : 0);
            replies.onNext(reply(request, outcome).toBuilder()
                    .setRetryAfterMs(sent.size() == 1 ? 0 : 1000)
                    .build());
        };
        StarlingClient client = connect(options(first).pinned(true));

        CompletableFuture<WriteResult> claim = client.write(CLAIM);
        CompletableFuture<WriteResult> removed = client.write(removal(2));

        assertThat(time.await(claim).outcome()).isEqualTo(Outcome.UNKNOWN);
        assertThat(time.await(removed).outcome()).isEqualTo(Outcome.APPLIED);
        assertThat(sent.get(sent.size() - 1).getSent() - Collections.max(doubted))
                .isBetween(5_500L, 6_500L);
    }

    /** The cluster forgets its key after ten minutes, and it would then apply a second time. */
    @ParameterizedTest
    @ValueSource(ints = {0, 300})
    void noUnknownMarkIsSentForLongerThanItsKeyLasts(int retrySeconds) {
        long startNanos = time.nanos();
        List<Long> seconds = new ArrayList<>();
        first.onWrite = (request, replies) -> {
            boolean marks = request.getWrites(0).hasMark();
            seconds.addAll(marks ? List.of((time.nanos() - startNanos) / 1_000_000_000) : List.of());
            replies.onNext(reply(request, marks ? Outcome.UNKNOWN : Outcome.APPLIED));
        };
        StarlingClient client = connect(options(first).pinned(true).retryFor(Duration.ofSeconds(retrySeconds)));
        CompletableFuture<WriteResult> claim = client.write(CLAIM);

        for (int seq = 1; seq <= 22; seq++) {
            time.advance(30_000);
            var unused = client.write(plain("van", seq));
        }
        boolean hasEnded = claim.isDone();
        answer(Outcome.APPLIED);

        assertThat(time.await(client.write(removal(99))).outcome()).isEqualTo(Outcome.APPLIED);
        assertThat(hasEnded).isTrue();
        assertThat(Collections.max(seconds)).isBetween(400L, 500L);
    }

    @Test
    @ExpectedToFail(value = "K199: each repeat has a request of its own", withExceptions = AssertionError.class)
    void theRepeatsOfOneCallsMarksShareARequest() {
        answer(Outcome.UNKNOWN, Outcome.APPLIED);
        List<Write> writes = new ArrayList<>();
        IntStream.range(0, 100)
                .forEach(car -> writes.add(CLAIM.toBuilder().setId("car-" + car).build()));
        IntStream.range(0, 100).forEach(car -> writes.add(plain("car-" + car, 1)));

        write(options(first).retryFor(Duration.ZERO), writes);

        assertThat(requests.stream().filter(request -> request.get(0).hasMark()))
                .hasSize(2);
    }

    /** A node of 0.8.0 would end the call for that field. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRepeatIsNotLiveSinceItsStampIsOld(boolean nodeTakesThat) {
        first.takesNotLive = nodeTakesThat;
        List<Boolean> notLive = new ArrayList<>();
        first.onWrite = (request, replies) -> {
            notLive.add(request.getNotLive());
            replies.onNext(reply(request, notLive.size() == 1 ? Outcome.UNKNOWN : Outcome.APPLIED));
        };

        write(options(first).retryFor(Duration.ZERO), List.of(CLAIM, removal(2)));

        assertThat(notLive).containsExactly(false, nodeTakesThat, false);
    }

    @Test
    void aMarkInDoubtStaysOutOfASpaceThatWasMadeAgain() {
        var now = new AtomicLong(70_000);
        first.clockMillis = now::get;
        answer(Outcome.UNKNOWN);
        StarlingClient client = connect(options(first).pinned(true).retryFor(Duration.ZERO));
        assertThat(time.await(client.write(CLAIM)).outcome()).isEqualTo(Outcome.UNKNOWN);
        now.addAndGet(5_000);
        time.advance(5_000);
        List<Write> applied = new ArrayList<>();
        first.onWrite = (request, replies) -> {
            boolean isOlder = request.getSent() < 72_500;
            applied.addAll(isOlder ? List.of() : request.getWritesList());
            replies.onNext(reply(request, isOlder ? Outcome.REFUSED : Outcome.APPLIED).toBuilder()
                    .setOlderThanSpace(isOlder)
                    .build());
        };

        assertThat(time.await(client.write(removal(2))).outcome()).isEqualTo(Outcome.APPLIED);
        assertThat(applied).containsExactly(removal(2));
    }

    @Test
    void aMarkWithAnUntilIsWaitedOutAndNotRepeated() {
        first.onWrite = (request, replies) -> replies.onNext(
                reply(request, Outcome.UNKNOWN).toBuilder().setUntil(5).build());
        StarlingClient client = connect(options(first).pinned(true).retryFor(Duration.ZERO));
        assertThat(time.await(client.write(CLAIM)).until()).isEqualTo(5);
        answer(Outcome.APPLIED);

        CompletableFuture<WriteResult> removed = client.write(removal(2));
        time.advance(2_100);

        assertThat(requests).isEmpty();
        assertThat(time.await(removed).outcome()).isEqualTo(Outcome.APPLIED);
        assertThat(requests).containsExactly(List.of(removal(2)));
    }

    @Test
    void aJobSendsNothingAfterAWriteThatItGaveUp() {
        answer(Outcome.REFUSED, Outcome.APPLIED);

        WriteResults results =
                write(options(first).retryFor(Duration.ZERO).stopAtFailure(true), List.of(tagged("car", 1), RELEASE));

        assertThat(requests).containsExactly(List.of(tagged("car", 1)));
        assertThat(results.get(1).error()).isEqualTo("An earlier write failed: scripted");
    }

    @Test
    void aJobsWritesDoNotRunOutOfTimeBehindEachOther() {
        List<Runnable> held = new ArrayList<>();
        first.onWrite = (request, replies) -> held.add(() -> replies.onNext(reply(request, Outcome.APPLIED)));
        Duration patience = Duration.ofSeconds(1);
        var settled = new CompletableFuture<WriteResults>();

        connect(options(first).pinned(true).timeout(patience).retryFor(patience).stopAtFailure(true))
                .write(List.of(RELEASE, RELEASE, RELEASE, RELEASE), settled::complete);
        for (int turn = 0; turn < 4; turn++) {
            time.advance(600);
            held.remove(0).run();
        }

        assertThat(time.await(settled).outcome(3)).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void aJobsWritesDoNotRunOutOfTimeWhileOthersFillTheLink() {
        List<Runnable> held = new ArrayList<>();
        first.onWrite = (request, replies) -> held.add(() -> replies.onNext(reply(request, Outcome.APPLIED)));
        var results = sendApart(300);

        while (!held.isEmpty()) {
            time.advance(held.size() > 250 ? 300 : 1);
            held.remove(0).run();
            time.settle();
        }

        assertThat(results).allMatch(result -> time.await(result).outcome() == Outcome.APPLIED);
    }

    @Test
    void aJobRepeatsALostRequestIfOthersWereAnsweredMeanwhile() {
        List<Runnable> held = new ArrayList<>();
        first.onWrite = (request, replies) -> held.add(
                held.isEmpty()
                        ? () -> replies.onNext(reply(request, Outcome.APPLIED))
                        : () -> replies.onError(Status.UNAVAILABLE.asException()));
        var results = sendApart(2);
        answer(Outcome.APPLIED);

        for (Runnable next : held) {
            time.advance(6_000);
            next.run();
        }

        assertThat(time.await(results.get(1)).outcome()).isEqualTo(Outcome.APPLIED);
    }

    /** A job with 10 s of patience, whose writes are of different objects and each go in a request of their own. */
    private List<CompletableFuture<WriteResult>> sendApart(int count) {
        Duration patience = Duration.ofSeconds(10);
        var job = options(first).pinned(true).live(false).stopAtFailure(true);
        StarlingClient client = connect(job.timeout(patience).retryFor(patience));
        List<CompletableFuture<WriteResult>> results = new ArrayList<>();
        for (int car = 0; car < count; car++) {
            results.add(client.write(plain("car" + car, 1)));
            time.advance(20);
        }
        return results;
    }

    /** The last outcome goes for all further requests. */
    private void answer(Outcome... outcomes) {
        first.onWrite = (request, replies) -> {
            requests.add(request.getWritesList());
            replies.onNext(reply(request, outcomes[Math.min(requests.size(), outcomes.length) - 1]));
        };
    }

    private WriteResults write(ClientOptions options, List<Write> writes) {
        var settled = new CompletableFuture<WriteResults>();
        connect(options.pinned(true)).write(writes, settled::complete);
        return time.await(settled);
    }

    private static List<Write> flaps() {
        List<Write> writes = new ArrayList<>();
        for (int seq = 3; seq < 3000; seq += 3) {
            writes.addAll(List.of(removal(seq), tagged("van", seq + 1), plain("van", seq + 2)));
        }
        return writes;
    }

    private static Write removal(long seq) {
        return Writes.remove("van", seq).build();
    }

    private static Write plain(String id, long seq) {
        return Writes.update(id, seq, 13.4, 52.5).build();
    }

    private static Write tagged(String id, long seq) {
        return plain(id, seq).toBuilder().setTags(Writes.tags("tag-" + seq)).build();
    }

    /** What a cluster would hold of an object, and what each of its claims has met. */
    private static final class Car {
        private final Map<String, String> claims = new TreeMap<>();
        private long seq;
        private long clearedAt;
        private long taggedAt;
        private List<String> tags = List.of();

        void apply(Write write) {
            if (write.hasMark()) {
                claims.putIfAbsent(write.getMark().getKey(), seq + " " + clearedAt + " " + tags + " " + claims.size());
                return;
            }
            boolean removes = write.getOp() == Write.Op.REMOVE;
            seq = Math.max(seq, write.getSeq());
            clearedAt = Math.max(clearedAt, removes ? write.getSeq() : 0);
            if ((removes || write.hasTags()) && write.getSeq() > taggedAt) {
                taggedAt = write.getSeq();
                tags = write.getTags().getValuesList();
            }
        }

        @Override
        public String toString() {
            return seq + " " + clearedAt + " " + tags + " " + claims;
        }
    }
}
