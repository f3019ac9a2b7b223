package io.starling.cluster.queries.plans;

import com.google.protobuf.ByteString;
import io.starling.cluster.queries.mirrors.District;
import io.starling.cluster.queries.mirrors.MirrorIndex;
import io.starling.cluster.queries.mirrors.MirrorKey;
import io.starling.cluster.timeline.Reported;
import io.starling.index.results.PartialSink;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A copy of all objects in a district that pass one key, which answers nearest queries as one region would. Those are its
 * <em>guests</em>. They have no parts, and wait for it as for a host. The district is mostly the globe.
 */
final class Mirror {
    /** As at a host. */
    private static final long SEARCH_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    /** A few milliseconds' work. */
    private static final int CHANGE_BYTES_PER_TURN = 256 << 10;

    /** A member takes about this many times more in the index than in a change. */
    static final int GROWTH = 3;

    /** A shortage in a district comes and goes within seconds. Its guests' parts would cost about a start in each. */
    private static final int LAPS_OF_A_DISTRICT = 10;

    /** At each of these snapshots, every live guest has had all its changes. */
    final Reported vouched = new Reported();

    final MirrorKey key;
    final District district;
    final MirrorSource source;
    final MirrorIndex index;
    final Guests guests;

    /** The parts that it has lately spared its guests, less what its changes have cost. */
    double balance;

    /** The same since it was opened. */
    double gain;

    /** When it was opened, became ready, or last had a guest. */
    long usedNanos;

    /** For how many reviews in a row its source has been far behind the cuts. */
    int lateReviews;

    /** The plans with parts have been searched for those that it can take, since it was last unable to. */
    boolean announced;

    private final Placer placer;
    private long chargedBytes;
    private @Nullable ByteString lastFilter;
    private boolean closed;
    private boolean lacksRoom;

    /** The index has had no change beyond the last snapshot that it has vouched for. */
    private boolean level;

    /** Some guest may be able to start at that snapshot. */
    private boolean startsDue;

    Mirror(MirrorKey key, District district, MirrorSource source, Placer placer) {
        this.key = key;
        this.district = district;
        this.source = source;
        this.placer = placer;
        index = new MirrorIndex(key, source.audience.room());
        guests = new Guests(index);
    }

    /** Whether it can take guests. */
    boolean isReady() {
        return !closed && vouched.newest() != 0;
    }

    boolean isClosed() {
        return closed;
    }

    /** Whether its key is one of the search's. To work those out is slow, and most guests have the filter of the last. */
    boolean hasMatchesOf(Search search) {
        if (!search.filter.equals(lastFilter) && search.hasKey(key)) {
            lastFilter = search.filter;
        }
        return search.keyHashes.length > 0 && search.filter.equals(lastFilter);
    }

    /** The time in which its balance halves, and each guest is visited once. */
    long lapNanos() {
        return district.isGlobe() ? Mirrors.LAP_NANOS : Mirrors.LAP_NANOS / LAPS_OF_A_DISTRICT;
    }

    /** It has every object with its key that can count as being this near to the plan's place. */
    double clearMeters(Plan plan) {
        return district.metersInside(plan.lonE7, plan.latE7) - plan.search.travelMeters();
    }

    /** Whether it is likely to have all the members of a plan that has its key. */
    boolean reaches(Plan plan) {
        return Reach.likelyMeters(plan) <= clearMeters(plan);
    }

    /** Whether it has had to refuse a guest. */
    boolean lacksRoom() {
        return lacksRoom;
    }

    /** What it will take once it has had the changes that wait, at most. */
    long bytes() {
        return index.bytes() + GROWTH * source.queuedBytes();
    }

    /** The plan is being placed here. It may be a guest already. */
    void admit(Plan plan) {
        if (plan.mirror == null) {
            plan.mirror = this;
            guests.add(plan);
        }
        guests.restart(plan);
        startsDue |= plan.floor <= vouched.newest();
    }

    /** Counts the parts that a guest would start if it were placed without the mirror, but for one. */
    void earn(int boxes) {
        book(Math.max(0, boxes - 1));
    }

    /** Counts parts that it has spared, or what it has cost if negative. */
    void book(double parts) {
        balance += parts;
        gain += parts;
    }

    /** Whether another {@link #turn} would do more, without any news. */
    boolean hasWork() {
        return !closed && (source.hasSteps() || (level && (startsDue || index.gathering())));
    }

    /** Takes some steps of its source, and settles one snapshot at most. Returns whether it did that. */
    boolean turn(Delivery delivery) {
        guests.sweepSeats();
        long snapshot = advance();
        if (snapshot != 0) {
            startsDue = guests.startSome(snapshot);
            index.settle(snapshot, SEARCH_NANOS, new Results(snapshot, delivery));
            vouched.add(snapshot);
            guests.sweepSeats();
        }
        charge(bytes());
        return snapshot != 0;
    }

    /** It vouches for nothing more. Its guests must still be sent away. */
    void close() {
        closed = true;
        placer.untie(source);
        placer.clear(source, Plan.State.IDLE);
        source.dropSteps();
    }

    /** It is closed, and has no guests. */
    void free() {
        index.close();
        charge(0);
    }

    /** Returns the snapshot to settle now, or 0. */
    private long advance() {
        for (int left = CHANGE_BYTES_PER_TURN; left > 0; ) {
            MirrorSource.Step step = source.nextStep();
            if (step == null) {
                return hasWork() ? vouched.newest() : 0;
            }
            byte[] change = step.change();
            level = change == null;
            if (change == null) {
                return step.snapshot();
            }
            index.apply(step.snapshot(), change, 0, change.length);
            left -= change.length;
        }
        return 0;
    }

    private void charge(long bytes) {
        if (bytes != chargedBytes) {
            source.audience.room().charge(bytes - chargedBytes);
            chargedBytes = bytes;
        }
    }

    /** Takes what one settle reports. */
    private final class Results implements PartialSink {
        private final long snapshot;
        private final Delivery delivery;

        Results(long snapshot, Delivery delivery) {
            this.snapshot = snapshot;
            this.delivery = delivery;
        }

        @Override
        public void partial(
                long tag, int count, double lastMeters, boolean complete, byte[] change, int offset, int length) {
            Plan plan = guests.readerOf(tag);
            if (plan != null && complete) {
                boolean placed = plan.exactAt == 0;
                delivery.concludeGuest(plan, snapshot, clearMeters(plan), count, lastMeters, change, offset, length);
                if (placed) {
                    earn(placer.boxesWithinReach(plan).size());
                }
            } else if (plan != null) {
                placer.pause(plan, snapshot);
            }
        }

        @Override
        public void refused(long tag) {
            Plan plan = guests.readerOf(tag);
            if (plan != null) {
                placer.pause(plan, snapshot);
                lacksRoom = true;
            }
        }
    }
}
