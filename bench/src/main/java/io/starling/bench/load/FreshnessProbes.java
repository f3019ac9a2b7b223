package io.starling.bench.load;

import io.starling.bench.city.Questions.Group;
import io.starling.bench.measure.Wait;
import io.starling.bench.oracle.Fates;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Measures freshness on evenly drawn pairs of a write and a standing query. Each rests on what the client library says of
 * that one query, which is asked after every result of it and after progress on its stream.
 */
final class FreshnessProbes {
    private static final int PER_SLICE = 5;

    private final Stage stage;
    private final Subscribers subscribers;
    private final ProbeLanes lanes;
    private final double perWrite;

    /** For each of the subscribers' places, the newest probe. It leads to the earlier ones. */
    private final AtomicReferenceArray<@Nullable Probe> newest;

    FreshnessProbes(Stage stage, Subscribers subscribers, int places, ProbeLanes lanes) {
        this.stage = stage;
        this.subscribers = subscribers;
        this.lanes = lanes;
        perWrite = (double) PER_SLICE / stage.city().fleet().timetable().sizeOf(0);
        newest = new AtomicReferenceArray<>(places);
    }

    /** Pairs some writes of a batch with queries. Each of the probes must be settled. */
    List<Probe> draw(int writes, double due) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        List<Probe> probes = new ArrayList<>(PER_SLICE);
        for (int left = (int) (perWrite * writes + random.nextDouble()); left > 0; left--) {
            Subscriber subscriber = subscribers.any();
            if (subscriber != null) {
                Probe probe = new Probe(random.nextInt(writes), due, subscriber);
                probe.earlier = unfinishedFrom(newest.getAndSet(subscriber.place, probe));
                subscriber.onProbed();
                probes.add(probe);
                lanes.add(probe, subscriber.lane());
            }
        }
        return probes;
    }

    /** A result may be ahead of its stream's progress. Returns the least snapshot that matters to the place's probes. */
    long onResult(int place, long snapshot) {
        long awaited = Long.MAX_VALUE;
        for (Probe probe = newest.get(place); probe != null; probe = probe.earlier) {
            probe.onHeld(snapshot);
            awaited = Math.min(awaited, probe.awaited());
        }
        return awaited;
    }

    private static @Nullable Probe unfinishedFrom(@Nullable Probe first) {
        Probe probe = first;
        while (probe != null && probe.finished) {
            probe = probe.earlier;
        }
        return probe;
    }

    /** One pair. If the query ends first, the wait goes on with the one that takes its seat, or counts not at all. */
    final class Probe extends ProbeLanes.Pending {
        private static final double LATE_FOR_EVER_SECONDS = 20;
        private static final long UNSETTLED = Long.MAX_VALUE;

        /** Its index in the batch. */
        final int write;

        private final double due;
        private final int place;
        private final List<Wait> waits;

        /** Pairs of a snapshot and the nanoseconds after which it was held. A result may come before the ack. */
        private final LongArrayList held = new LongArrayList(0);

        private volatile long fate = UNSETTLED;
        private volatile boolean finished;
        private volatile @Nullable Probe earlier;

        private Probe(int write, double due, Subscriber subscriber) {
            this.write = write;
            this.due = due;
            place = subscriber.place;
            waits = waitsOf(subscriber.asked().group());
            waits.forEach(wait -> stage.timeline().begin(wait, due, 1));
        }

        /** Takes the snapshot that applied or superseded the write, or one of the {@link Fates} that are none. */
        void settle(long writeFate) {
            fate = writeFate;
        }

        @Override
        int streamId() {
            Subscriber subscriber = subscribers.at(place);
            return subscriber == null ? -1 : subscriber.query().streamId();
        }

        @Override
        boolean observe() {
            Subscriber subscriber = finished ? null : subscribers.at(place);
            if (subscriber == null) {
                withdraw();
            } else {
                onHeld(subscriber.query().exactThrough());
            }
            return finished;
        }

        /** Until the write is settled, any snapshot may turn out to have it. */
        private long awaited() {
            long applied = fate;
            return finished ? Long.MAX_VALUE : applied == UNSETTLED ? 0 : applied;
        }

        private synchronized void withdraw() {
            if (!finished) {
                waits.forEach(wait -> stage.timeline().begin(wait, due, -1));
                finish();
            }
        }

        private synchronized void onHeld(long snapshot) {
            if (finished) {
                return;
            }
            long applied = fate;
            long nanos = stage.clock().nanosSince(due);
            if (snapshot >= awaited() && (held.isEmpty() || snapshot > held.getLong(held.size() - 2))) {
                held.add(snapshot);
                held.add(nanos);
            }
            for (int i = 0; applied > Fates.UNKNOWN && i < held.size(); i += 2) {
                if (held.getLong(i) >= applied) {
                    for (Wait wait : waits) {
                        stage.timeline().end(wait, due, held.getLong(i + 1), 1);
                    }
                    finish();
                    return;
                }
            }
            if (applied <= Fates.UNKNOWN || nanos > LATE_FOR_EVER_SECONDS * 1e9) {
                finish();
            }
        }

        private void finish() {
            finished = true;
            newest.compareAndSet(place, this, unfinishedFrom(earlier));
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
