package io.starling.bench.load;

import io.starling.bench.city.Questions.Question;
import io.starling.bench.measure.Wait;
import io.starling.bench.record.Finding;
import io.starling.client.Changes;
import io.starling.client.StandingQuery;
import io.starling.client.StarlingException;
import io.starling.client.WatchListener;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The holder of one standing query, from its start through its moves to its end. */
final class Subscriber implements WatchListener {
    /** One version of the query, and the newest snapshot that had been acknowledged when it was sent. */
    record Asked(long version, Question question, double due, long ackedBefore) {
        Wait firstAnswer() {
            return switch (question.group()) {
                case STADIUM -> Wait.STADIUM_FIRST_ANSWER;
                case DISTRICT -> Wait.DISTRICT_FIRST_ANSWER;
                case ORDINARY, HOTTEST -> Wait.FIRST_ANSWER;
            };
        }
    }

    private static final double FRESH = -1;

    final int seat;
    final int occupant;
    private final Subscribers all;
    private final Stage stage;
    private volatile Asked asked;
    private volatile @Nullable StandingQuery query;
    private volatile ProbeLanes.@Nullable Lane lane;

    /** Another thread reads it only to label a sample. */
    private long resultSnapshot;

    private double staleSince = FRESH;
    private boolean ended;

    Subscriber(Subscribers all, Stage stage, int seat, int occupant, double due) {
        this.all = all;
        this.stage = stage;
        this.seat = seat;
        this.occupant = occupant;
        asked = ask(1, due);
    }

    /** No other thread may know of this subscriber before. */
    void start() {
        query = stage.client().watch("q" + seat + "-" + occupant, asked.question.query(), false, this);
    }

    void move(double due) {
        asked = ask(asked.version + 1, due);
        query().replace(asked.question.query());
    }

    synchronized void end() {
        onStale(query(), false);
        ended = true;
        query().close();
    }

    /** The client library announces staleness only from the first result on. */
    synchronized void markStaleIfUnanswered() {
        if (lane == null) {
            onStale(query(), true);
        }
    }

    StandingQuery query() {
        return Objects.requireNonNull(query);
    }

    Asked asked() {
        return asked;
    }

    ProbeLanes.@Nullable Lane lane() {
        return lane;
    }

    /** The snapshot with which the newest result came. */
    long resultSnapshot() {
        return resultSnapshot;
    }

    private Asked ask(long version, double due) {
        Question question = stage.city().questions().standing(seat, occupant, due);
        Asked next = new Asked(version, question, due, stage.promises().newestAcked());
        stage.timeline().at(due).begin(next.firstAnswer(), 1);
        return next;
    }

    @Override
    public void onResult(StandingQuery standing, Changes changes) {
        long snapshot = standing.exactThrough();
        stage.promises().onNextResult(standing.name(), snapshot, resultSnapshot);
        resultSnapshot = snapshot;
        all.results.increment();
        if (changes.first()) {
            boolean isVeryFirst = lane == null;
            lane = all.lanes.ofThisThread();
            if (isVeryFirst) {
                onStale(standing, false); // From here on the library announces each change, starting from fresh.
            }
            Asked answered = asked;
            if (standing.version() == answered.version) {
                stage.timeline()
                        .at(answered.due)
                        .end(answered.firstAnswer(), stage.clock().nanosSince(answered.due), 1);
                stage.promises().onFirstAnswer(standing.name(), snapshot, answered.ackedBefore);
            }
        }
    }

    @Override
    public synchronized void onStale(StandingQuery standing, boolean stale) {
        if (ended || stale == (staleSince != FRESH)) {
            return;
        }
        if (stale) {
            staleSince = stage.clock().now();
            all.onStale();
        } else {
            all.onFresh(staleSince);
            staleSince = FRESH;
        }
    }

    @Override
    public void onError(StandingQuery standing, StarlingException error) {
        stage.evidence().found(Finding.Kind.REJECTED, standing.name() + " is valid, but got: " + error.getMessage());
    }
}
