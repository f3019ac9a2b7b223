package io.starling.bench.load;

import io.starling.bench.city.Questions.Group;
import io.starling.bench.measure.Span;
import io.starling.bench.measure.Wait;
import io.starling.bench.oracle.Fates;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Measures freshness on evenly drawn pairs of a write and a standing query. */
final class FreshnessProbes {
    private static final int PER_BATCH = 5;

    private final Stage stage;
    private final Subscribers subscribers;
    private final ProbeLanes lanes;

    FreshnessProbes(Stage stage, Subscribers subscribers, ProbeLanes lanes) {
        this.stage = stage;
        this.subscribers = subscribers;
        this.lanes = lanes;
    }

    /** Pairs some reports of a batch with queries. Each of the probes must be settled. */
    List<Probe> draw(int reports, double due) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        List<Probe> probes = new ArrayList<>(PER_BATCH);
        for (int i = 0; i < PER_BATCH; i++) {
            Subscriber subscriber = subscribers.any();
            if (subscriber != null) {
                Probe probe = new Probe(random.nextInt(reports), due, subscriber);
                probes.add(probe);
                lanes.add(probe, subscriber.lane());
            }
        }
        return probes;
    }

    /** One pair. If the query ends first, the wait goes on with the one that takes its seat. */
    final class Probe {
        private static final double LATE_FOR_EVER_SECONDS = 20;
        private static final long UNSETTLED = Long.MAX_VALUE;

        final int report;
        private final double due;
        private final int seat;
        private final List<Wait> waits;

        /** Pairs of a snapshot and the nanoseconds after which it was held. A result may come before the ack. */
        private final LongArrayList held = new LongArrayList(16);

        private final long floor = stage.promises().newestSeen();
        private volatile long fate = UNSETTLED;

        private Probe(int report, double due, Subscriber subscriber) {
            this.report = report;
            this.due = due;
            seat = subscriber.seat;
            waits = waitsOf(subscriber.asked().group());
            Span second = stage.timeline().at(due);
            waits.forEach(wait -> second.begin(wait, 1));
        }

        void settle(long reportFate) {
            fate = reportFate;
        }

        /** Whether a look is worth its cache misses when a stream has got this far. */
        boolean mayBeCoveredBy(long snapshot) {
            long applied = fate;
            return applied == UNSETTLED ? snapshot > floor : snapshot >= applied;
        }

        /** Looks at the query again, and returns whether the probe is finished. */
        boolean observe() {
            long applied = fate;
            if (applied <= Fates.UNKNOWN) {
                return true;
            }
            long snapshot = subscribers.exactThrough(seat);
            long nanos = stage.clock().nanosSince(due);
            if (held.isEmpty() || snapshot > held.getLong(held.size() - 2)) {
                held.add(snapshot);
                held.add(nanos);
            }
            for (int i = 0; applied != UNSETTLED && i < held.size(); i += 2) {
                if (held.getLong(i) >= applied) {
                    for (Wait wait : waits) {
                        stage.timeline().at(due).end(wait, held.getLong(i + 1), 1);
                    }
                    return true;
                }
            }
            return nanos > LATE_FOR_EVER_SECONDS * 1e9;
        }
    }

    private static List<Wait> waitsOf(Group group) {
        return switch (group) {
            case HOTTEST -> List.of(Wait.FRESHNESS, Wait.HOTTEST_FRESHNESS);
            case STADIUM -> List.of(Wait.FRESHNESS, Wait.STADIUM_FRESHNESS);
            case ORDINARY, DISTRICT -> List.of(Wait.FRESHNESS);
        };
    }
}
