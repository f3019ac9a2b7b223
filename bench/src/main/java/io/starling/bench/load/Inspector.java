package io.starling.bench.load;

import io.starling.bench.city.Questions.Group;
import io.starling.bench.city.Questions.Question;
import io.starling.bench.oracle.Samples;
import io.starling.bench.record.Sample;
import io.starling.client.QueryResult;
import io.starling.model.Centres;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Reads standing queries as a subscriber would, at random moments, and takes what it sees to the oracle. */
final class Inspector {
    private static final double TICK_SECONDS = 0.002;
    private static final int MARKS_PER_TICK = 4;
    private static final double BUSY_PLACE_SHARE = 0.3;

    /** Reading a result holds up its client thread. So larger ones are read less often, and the largest afterwards. */
    private static final int SMALL_RESULT = 500;

    private static final int LARGE_RESULT = 5000;
    private static final int MOST_LARGE_RESULTS = 30;
    private static final int MOST_LARGE_MEMBERS = 4_000_000;

    private final Stage stage;
    private final Subscribers subscribers;
    private final double checksPerSecond;

    Inspector(Stage stage, Subscribers subscribers, double checksPerSecond) {
        this.stage = stage;
        this.subscribers = subscribers;
        this.checksPerSecond = checksPerSecond;
    }

    /** Runs until the clock stops. */
    void run() {
        double owed = 0;
        for (double last = 0; stage.clock().await(last + TICK_SECONDS); ) {
            double now = stage.clock().now();
            long acked = stage.promises().newestAcked();
            stage.promises().tick(acked, System.nanoTime());
            for (int i = 0; i < MARKS_PER_TICK; i++) {
                checkMark(subscribers.any());
            }
            owed += Math.min(now - last, 0.05) * checksPerSecond / stage.part().count();
            for (; owed >= 1; owed--) {
                Subscriber subscriber = Math.random() < BUSY_PLACE_SHARE ? inBusyPlace() : subscribers.any();
                if (subscriber != null && isQuickToRead(subscriber)) {
                    sample(subscriber);
                }
            }
            last = now;
        }
    }

    /** Call when the measuring is over. */
    void sampleLargeResults() {
        List<Subscriber> large = new ArrayList<>(subscribers.all());
        large.removeIf(subscriber -> subscriber.size() <= LARGE_RESULT);
        Collections.shuffle(large);
        double giveUp = stage.clock().now() + 20;
        int members = 0;
        for (int i = 0; i < Math.min(large.size(), MOST_LARGE_RESULTS) && members < MOST_LARGE_MEMBERS; i++) {
            members += large.get(i).size();
            while (!sample(large.get(i)) && stage.clock().now() < giveUp) {
                LockSupport.parkNanos(20_000_000);
            }
        }
    }

    private static boolean isQuickToRead(Subscriber subscriber) {
        return subscriber.size() <= LARGE_RESULT && Math.random() * subscriber.size() <= SMALL_RESULT;
    }

    private void checkMark(@Nullable Subscriber subscriber) {
        if (subscriber != null) {
            boolean stale = subscriber.query().isStale();
            stage.promises()
                    .onHeld(subscriber.query().name(), stale, subscriber.query().exactThrough());
        }
    }

    private @Nullable Subscriber inBusyPlace() {
        Subscriber subscriber = subscribers.any();
        for (int tries = 0; tries < 300 && subscriber != null && groupOf(subscriber) == Group.ORDINARY; tries++) {
            subscriber = subscribers.any();
        }
        return subscriber;
    }

    /** Returns whether the query had a result that the oracle could use. */
    private boolean sample(Subscriber subscriber) {
        if (!stage.evidence().wants(subscriber.query().exactThrough())) {
            return false;
        }
        Subscriber.Asked asked = subscriber.asked();
        QueryResult result = subscriber.query().result();
        if (result.version() != asked.version() || !stage.evidence().wants(result.snapshot())) {
            return false;
        }
        Question question = subscriber.questionAt(asked.due());
        if (Centres.isIn(question.query()) && result.center().isEmpty()) {
            return false;
        }
        Sample.Builder sample = Sample.newBuilder()
                .setKind(result.snapshot() > subscriber.resultSnapshot() ? Sample.Kind.UNCHANGED : Sample.Kind.RESULT)
                .setName(subscriber.query().name() + "/" + asked.version())
                .setQuery(result.center()
                        .map(centre -> Centres.at(question.query(), centre).build())
                        .orElse(question.query()))
                .setSnapshot(result.snapshot())
                .setMap(result.map())
                .setOffRoad(result.offRoad());
        Samples.submit(sample, question.moves(), result.members(), stage.city(), stage.evidence());
        return true;
    }

    private static Group groupOf(Subscriber subscriber) {
        return subscriber.asked().group();
    }
}
