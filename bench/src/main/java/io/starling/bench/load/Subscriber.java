package io.starling.bench.load;

import io.starling.bench.city.Questions.Group;
import io.starling.bench.city.Questions.Question;
import io.starling.bench.measure.Wait;
import io.starling.bench.record.Finding;
import io.starling.client.Changes;
import io.starling.client.StandingQuery;
import io.starling.client.StarlingException;
import io.starling.client.WatchListener;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import org.jspecify.annotations.Nullable;

/** The holder of one standing query, from its start through its moves to its end. */
final class Subscriber {
    /** One version of the query, and the newest snapshot that had been acknowledged when it was sent. */
    record Asked(long version, Group group, double due, long ackedBefore) {
        List<Wait> firstAnswer() {
            return switch (group) {
                case STADIUM -> List.of(Wait.FIRST_ANSWER, Wait.STADIUM_FIRST_ANSWER);
                case DISTRICT, ORDINARY, HOTTEST -> List.of(Wait.FIRST_ANSWER);
            };
        }
    }

    /** A first answer of more objects may take longer than the others. */
    private static final int LARGE_ANSWER = 10_000;

    private static final double FRESH = -1;
    private static final AtomicLongFieldUpdater<Listener> AWAITED =
            AtomicLongFieldUpdater.newUpdater(Listener.class, "awaited");

    final int place;
    final int occupant;
    private final String name;
    private final Subscribers all;
    private final Stage stage;
    private volatile @Nullable StandingQuery query;
    private final Listener listener;

    // The newest version, in plain fields: a young object in each old subscriber would lengthen the collector's pauses.
    private long version;
    private Group group = Group.ORDINARY;
    private double due;
    private long ackedBefore;

    private double staleSince = FRESH;
    private boolean ended;

    Subscriber(Subscribers all, Stage stage, int place, int occupant, Question question, double due) {
        this.all = all;
        this.stage = stage;
        this.place = place;
        this.occupant = occupant;
        listener = new Listener();
        name = "q" + all.seatOf(place) + "-" + occupant;
        setAsked(ask(1, question, due));
    }

    /** No other thread may know of this subscriber before. */
    void start(Question first) {
        query = stage.client().watch(name, first.query(), first.moves(), listener);
    }

    /** Returns the call that tells the library. */
    Runnable move(double due) {
        Question question = questionAt(due);
        Asked next = ask(asked().version + 1, question, due);
        return () -> {
            setAsked(next);
            query().replace(question.query());
        };
    }

    synchronized void end() {
        onStale(false);
        ended = true;
        query().close();
        all.lanes.members.add(-listener.size);
    }

    /** The client library announces staleness only from the first result on. */
    synchronized void markStaleIfUnanswered() {
        if (listener.lane == null) {
            onStale(true);
        }
    }

    /** Its place has a new probe. */
    void onProbed() {
        listener.awaited = 0;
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
    Question questionAt(double time) {
        return stage.city().seats().standing(all.seatOf(place), occupant, time);
    }

    ProbeLanes.@Nullable Lane lane() {
        return listener.lane;
    }

    /** The snapshot with which the newest result came. */
    long resultSnapshot() {
        return listener.resultSnapshot;
    }

    int size() {
        return listener.size;
    }

    private Asked ask(long version, Question question, double due) {
        Asked next = new Asked(version, question.group(), due, stage.promises().newestAcked());
        next.firstAnswer().forEach(wait -> stage.timeline().begin(wait, due, 1));
        return next;
    }

    /** Holds only what each result touches, since its time counts as the library's. */
    private final class Listener implements WatchListener {
        /** Another thread reads it only to label a sample. */
        long resultSnapshot;

        /** The size of the newest result. Other threads may read an older one. */
        int size;

        boolean toldStale;

        volatile ProbeLanes.@Nullable Lane lane;

        /** No probe cares for a result before this snapshot. So a late one costs the client's thread no more. */
        volatile long awaited;

        @Override
        public void onResult(StandingQuery standing, Changes changes) {
            long snapshot = changes.snapshot();
            if (snapshot < resultSnapshot) {
                stage.promises().onNextResult(name, snapshot, resultSnapshot);
            }
            resultSnapshot = snapshot;
            ProbeLanes.Lane own = lane;
            if (own == null || !own.isOfThisThread()) {
                boolean isFirst = own == null;
                own = all.lanes.ofThisThread();
                lane = own;
                if (isFirst) {
                    Subscriber.this.onStale(toldStale); // From here on the library announces each change.
                }
            }
            if (snapshot >= awaited) {
                awaited = Long.MAX_VALUE;
                // A probe that is drawn meanwhile sets it to 0.
                AWAITED.compareAndSet(this, Long.MAX_VALUE, all.probes.onResult(place, snapshot));
            }
            int members = changes.size();
            own.changes += changes.count();
            own.memberGrowth += members - size;
            size = members;
            if (changes.first()) {
                Asked newest = asked();
                if (standing.version() == newest.version) {
                    long waitedNanos = stage.clock().nanosSince(newest.due);
                    own.defer(() -> onFirstAnswer(newest, snapshot, members, waitedNanos));
                }
            }
        }

        @Override
        public void onStale(StandingQuery standing, boolean stale) {
            toldStale = stale;
            Subscriber.this.onStale(stale);
        }

        @Override
        public void onError(StandingQuery standing, StarlingException error) {
            stage.evidence()
                    .found(Finding.Kind.REJECTED, standing.name() + " is valid, but got: " + error.getMessage());
        }
    }

    private void onFirstAnswer(Asked asked, long snapshot, int members, long waitedNanos) {
        List<Wait> waits = asked.firstAnswer();
        if (members > LARGE_ANSWER) {
            waits.forEach(wait -> stage.timeline().begin(wait, asked.due, -1));
            waits = List.of(Wait.LARGE_FIRST_ANSWER);
            stage.timeline().begin(Wait.LARGE_FIRST_ANSWER, asked.due, 1);
        }
        waits.forEach(wait -> stage.timeline().end(wait, asked.due, waitedNanos, 1));
        stage.promises().onFirstAnswer(name, snapshot, asked.ackedBefore);
    }

    synchronized void onStale(boolean stale) {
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
}
