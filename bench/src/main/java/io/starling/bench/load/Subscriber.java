package io.starling.bench.load;

import io.starling.api.v1.Query;
import io.starling.bench.city.Questions.Group;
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
    record Asked(long version, Group group, double due, long ackedBefore) {
        Wait firstAnswer() {
            return switch (group) {
                case STADIUM -> Wait.STADIUM_FIRST_ANSWER;
                case DISTRICT -> Wait.DISTRICT_FIRST_ANSWER;
                case ORDINARY, HOTTEST -> Wait.FIRST_ANSWER;
            };
        }
    }

    private static final double FRESH = -1;

    final int seat;
    final int occupant;
    private final String name;
    private final Subscribers all;
    private final Stage stage;
    private volatile @Nullable StandingQuery query;
    private volatile ProbeLanes.@Nullable Lane lane;

    /** Another thread reads it only to label a sample. */
    private long resultSnapshot;

    // The newest version, in plain fields: a young object in each old subscriber would lengthen the collector's pauses.
    private long version;
    private Group group = Group.ORDINARY;
    private double due;
    private long ackedBefore;

    private double staleSince = FRESH;
    private boolean ended;

    Subscriber(Subscribers all, Stage stage, int seat, int occupant, Question question, double due) {
        this.all = all;
        this.stage = stage;
        this.seat = seat;
        this.occupant = occupant;
        name = "q" + seat + "-" + occupant;
        setAsked(ask(1, question, due));
    }

    /** No other thread may know of this subscriber before. */
    void start(Query first) {
        query = stage.client().watch(name, first, false, this);
    }

    /** Returns the call that tells the library. */
    Runnable move(double due) {
        Question question = stage.city().questions().standing(seat, occupant, due);
        Asked next = ask(asked().version + 1, question, due);
        return () -> {
            setAsked(next);
            query().replace(question.query());
        };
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

    synchronized Asked asked() {
        return new Asked(version, group, due, ackedBefore);
    }

    private synchronized void setAsked(Asked asked) {
        version = asked.version;
        due = asked.due;
        ackedBefore = asked.ackedBefore;
        if (group != asked.group) {
            group = asked.group;
        }
    }

    /** Derived again, since keeping it would give the collector several more objects for each query. */
    Query queryOf(Asked asked) {
        return stage.city().questions().standing(seat, occupant, asked.due).query();
    }

    ProbeLanes.@Nullable Lane lane() {
        return lane;
    }

    /** The snapshot with which the newest result came. */
    long resultSnapshot() {
        return resultSnapshot;
    }

    private Asked ask(long version, Question question, double due) {
        Asked next = new Asked(version, question.group(), due, stage.promises().newestAcked());
        stage.timeline().at(due).begin(next.firstAnswer(), 1);
        return next;
    }

    @Override
    public void onResult(StandingQuery standing, Changes changes) {
        long snapshot = changes.snapshot();
        // A usual result reads one field, which lies in the cache line that the library has fetched.
        if (snapshot < resultSnapshot) {
            stage.promises().onNextResult(name, snapshot, resultSnapshot);
        }
        resultSnapshot = snapshot;
        if (changes.first()) {
            ProbeLanes.Lane own = lane;
            if (own == null) {
                own = all.lanes.ofThisThread();
                lane = own;
                onStale(standing, false); // From here on the library announces each change, starting from fresh.
            }
            Asked newest = asked();
            long version = standing.version();
            double now = stage.clock().now();
            own.defer(() -> onFirstAnswer(newest, version, snapshot, now));
        }
    }

    private void onFirstAnswer(Asked newest, long version, long snapshot, double time) {
        if (version == newest.version) {
            stage.timeline().at(newest.due).end(newest.firstAnswer(), (long) (1e9 * (time - newest.due)), 1);
            stage.promises().onFirstAnswer(name, snapshot, newest.ackedBefore);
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
