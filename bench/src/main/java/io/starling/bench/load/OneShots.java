package io.starling.bench.load;

import io.starling.api.v1.Answer;
import io.starling.bench.city.Questions;
import io.starling.bench.city.Seats;
import io.starling.bench.measure.Wait;
import io.starling.bench.oracle.Samples;
import io.starling.bench.record.Sample;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Asks this part's one-shot queries on time. One that fails is late for ever. */
final class OneShots {
    /** Queries fall due together at this pace, which saves waking up for each. */
    private static final double TICK_SECONDS = 0.001;

    private final Stage stage;
    private final Seats seats;
    private final double checkedShare;
    private final AtomicInteger unanswered = new AtomicInteger();

    OneShots(Stage stage, double checksPerSecond) {
        this.stage = stage;
        seats = stage.city().seats();
        checkedShare = checksPerSecond / seats.oneShotsPerSecond();
    }

    /** Runs until the clock stops. */
    void run() {
        for (long number = stage.part().index(); ; number += stage.part().count()) {
            double due = TICK_SECONDS * Math.ceil((double) number / seats.oneShotsPerSecond() / TICK_SECONDS);
            if (!stage.clock().await(due)) {
                return;
            }
            if (Math.random() < stage.city().plan().queryShareAt(due)) {
                ask(number, due);
            }
        }
    }

    boolean isSettled() {
        return unanswered.get() == 0;
    }

    private void ask(long number, double due) {
        Questions.Question question = seats.oneShot(number, due);
        List<Wait> waits = question.group() == Questions.Group.STADIUM
                ? List.of(Wait.ONE_SHOT, Wait.STADIUM_ONE_SHOT)
                : List.of(Wait.ONE_SHOT);
        waits.forEach(wait -> stage.timeline().begin(wait, due, 1));
        long ackedBefore = stage.promises().newestAcked();
        unanswered.incrementAndGet();
        Runnable call = () -> {
            var unused = stage.client().query(question.query()).whenComplete((answer, failure) -> {
                long waitedNanos = stage.clock().nanosSince(due);
                stage.library().callBack(() -> {
                    if (failure == null) {
                        waits.forEach(wait -> stage.timeline().end(wait, due, waitedNanos, 1));
                        check(number, question, answer, ackedBefore);
                    }
                    unanswered.decrementAndGet();
                });
            });
        };
        stage.library().call(call);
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
                    .setSnapshot(answer.getSnapshot());
            Samples.submit(sample, false, answer.getMembersList(), stage.city(), stage.evidence());
        }
    }
}
