package io.starling.bench.load;

import io.starling.api.v1.Answer;
import io.starling.api.v1.Answered;
import io.starling.bench.city.Questions;
import io.starling.bench.city.Seats;
import io.starling.bench.measure.Wait;
import io.starling.bench.oracle.Samples;
import io.starling.bench.record.Sample;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Asks this part's one-shot queries on time. One that fails is late for ever. */
final class OneShots {
    /** Queries fall due together at this pace, which saves waking up for each. */
    private static final double TICK_SECONDS = 0.001;

    private final Stage stage;
    private final Seats seats;
    private final int batch;
    private final double checkedShare;
    private final AtomicInteger unanswered = new AtomicInteger();

    OneShots(Stage stage, double checksPerSecond, int batch) {
        this.batch = batch;
        this.stage = stage;
        seats = stage.city().seats();
        checkedShare = checksPerSecond / seats.oneShotsPerSecond();
    }

    /** Runs until the clock stops. */
    void run() {
        List<Long> numbers = new ArrayList<>();
        for (long number = stage.part().index(); ; number += stage.part().count()) {
            double due = TICK_SECONDS * Math.ceil((double) number / seats.oneShotsPerSecond() / TICK_SECONDS);
            if (!stage.clock().await(due)) {
                return;
            }
            if (Math.random() < stage.city().plan().queryShareAt(due)) {
                numbers.add(number);
            }
            if (numbers.size() == batch) {
                ask(List.copyOf(numbers), due);
                numbers.clear();
            }
        }
    }

    boolean isSettled() {
        return unanswered.get() == 0;
    }

    /** A batch is due when its last query is. */
    private void ask(List<Long> numbers, double due) {
        List<Questions.Question> questions =
                numbers.stream().map(number -> seats.oneShot(number, due)).toList();
        List<Wait> waits = questions.stream()
                .flatMap(question -> question.group() == Questions.Group.STADIUM
                        ? Stream.of(Wait.ONE_SHOT, Wait.STADIUM_ONE_SHOT)
                        : Stream.of(Wait.ONE_SHOT))
                .toList();
        waits.forEach(wait -> stage.timeline().begin(wait, due, 1));
        stage.timeline().record(Wait.ASKER_LAG, due, stage.clock().nanosSince(due), numbers.size());
        long ackedBefore = stage.promises().newestAcked();
        unanswered.incrementAndGet();
        Runnable call = () -> {
            var unused = send(questions).whenComplete((answers, failure) -> {
                long waitedNanos = stage.clock().nanosSince(due);
                stage.library().callBack(() -> {
                    if (failure == null) {
                        waits.forEach(wait -> stage.timeline().end(wait, due, waitedNanos, 1));
                        for (int i = 0; i < numbers.size(); i++) {
                            check(numbers.get(i), questions.get(i), answers.get(i), ackedBefore);
                        }
                    }
                    unanswered.decrementAndGet();
                });
            });
        };
        stage.library().call(call);
    }

    private CompletableFuture<List<Answer>> send(List<Questions.Question> questions) {
        return batch == 1
                ? stage.client().query(questions.get(0).query()).thenApply(List::of)
                : stage.client()
                        .queryAll(questions.stream()
                                .map(Questions.Question::query)
                                .toList())
                        .thenApply(all -> all.stream().map(Answered::getAnswer).toList());
    }

    private void check(long number, Questions.Question question, Answer answer, long ackedBefore) {
        String name = "one-shot-" + number;
        stage.promises().onFirstAnswer(name, answer.getSnapshot(), ackedBefore);
        double chance = checkedShare * (question.group() == Questions.Group.ORDINARY ? 1 : 5);
        if (Math.random() < chance && stage.evidence().wants(answer.getSnapshot())) {
            Sample.Builder sample = Sample.newBuilder()
                    .setKind(Sample.Kind.ONE_SHOT)
                    .setName(name)
                    .setQuery(question.query())
                    .setSnapshot(answer.getSnapshot())
                    .setMap(answer.getMap())
                    .setOffRoad(answer.getOffRoad());
            Samples.submit(sample, false, answer.getMembersList(), stage.city(), stage.evidence());
        }
    }
}
