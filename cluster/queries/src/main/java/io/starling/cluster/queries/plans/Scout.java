package io.starling.cluster.queries.plans;

import io.starling.cluster.queries.hosts.RegionMap;
import io.starling.cluster.queries.hosts.Twins;
import io.starling.cluster.timeline.Reported;
import io.starling.model.geo.Box;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Guards every box for many far-reaching queries, its <em>wards</em>. Those need parts only in the boxes that may have
 * a match, and wait for the scout as for one more host.
 */
abstract sealed class Scout extends Plan permits FilterScout, TagScout {
    /** At each of these snapshots, no placed ward lacks a part in a box that it reaches and that has a match. */
    final Reported vouched = new Reported();

    /** The plans that have spread over the map while it had no result yet. */
    final ObjectLinkedOpenHashSet<Plan> applicants = new ObjectLinkedOpenHashSet<>();

    final PartTable table;
    /** When it last spared a plan any parts, or was opened. */
    long usedNanos;

    private final PartSnapshots snapshots;
    private boolean ready;
    private long since;
    private long told;

    /** @param number below 0, so that it is no host's */
    Scout(Audience audience, int number, Search search, Plan first, Placer placer) {
        super(audience, number, new Request(search, first.lonE7, first.latE7), false);
        table = placer.table;
        snapshots = placer.snapshots;
        lonE7 = first.lonE7;
        latE7 = first.latE7;
        floor = first.floor;
        idealMeters = Double.POSITIVE_INFINITY;
        urgent = true;
        salt = number & Integer.MAX_VALUE;
    }

    /** Counts the boxes that may have a match for the plan. It may stop when it has enough. */
    abstract int boxesFor(Plan plan, int enough);

    /** Whether the box may well hold the plan's whole result. */
    abstract boolean expectsMatchesIn(Box box, Plan plan);

    /**
     * Takes the plan as a ward, and returns the boxes that may have a match for it. If that is null, as it may be when
     * they are too many, the caller must dismiss it.
     */
    abstract @Nullable List<Twins> adopt(Plan plan, RegionMap map, int tooMany);

    abstract void dismiss(Plan ward);

    abstract boolean hasWards();

    /** Whether a match may have come to a box, and some wards have yet to be checked for a part there. */
    abstract boolean hasArrivals();

    abstract @Nullable Plan nextToCheck();

    /** Judges that ward, if it is placed. One that misses a part must be interrupted before the scout vouches for more. */
    abstract boolean missesAnArrival(Plan ward);

    abstract void onSurvey(long snapshot);

    /** Whether it has had a result. */
    final boolean isReady() {
        return ready;
    }

    /** A ward that is placed now may publish from this snapshot on. */
    final long since() {
        return since;
    }

    /** It no longer knows all boxes that had a match before the snapshot. */
    final void forgetBefore(long snapshot) {
        since = Math.max(since, snapshot);
    }

    /** Its parts are whole, and stand at the snapshot. */
    final void survey(long snapshot) {
        vouchBefore(snapshot);
        onSurvey(snapshot);
        forgetBefore(ready ? 0 : snapshot);
        ready = true;
        exactAt = snapshot;
        enter(State.LIVE);
    }

    void tidy() {
        applicants.removeIf(plan -> plan.state() == State.IDLE);
    }

    /** It has been told of all changes before the snapshot that its hosts have reported. */
    final void vouchBefore(long limit) {
        while (isLive() && !hasArrivals()) {
            long next = snapshots.commonFrom(this, Math.max(exactAt, vouched.newest() + 1));
            if (next == 0 || next >= limit) {
                return;
            }
            vouched.add(next);
        }
    }

    /** Whether it has vouched for more since the last call. */
    final boolean hasNews() {
        boolean news = told != vouched.newest();
        told = vouched.newest();
        return news;
    }

    /** The map's boxes that overlap these, which may be of another map. Null if one of them lies in a hole. */
    static @Nullable List<Twins> inTermsOf(RegionMap map, Collection<Box> boxes) {
        List<Twins> same = new ArrayList<>(boxes.size());
        for (Box box : boxes) {
            Twins twins = map.twinsOf(box);
            if (twins == null || map.tileGlobe().isEmpty()) {
                List<Twins> tiles = map.tile(cell -> boxes.stream().anyMatch(cell::overlaps));
                return tiles.isEmpty() ? null : tiles;
            }
            same.add(twins);
        }
        return same;
    }

    @Override
    protected String name() {
        return "(the gateway's scout for rare tags)";
    }

    @Override
    protected void onCatchingUp(long snapshot, byte[] change, int offset, int length, boolean more) {}

    @Override
    protected void onLive(long snapshot) {}

    @Override
    protected void onResting(String reason) {}
}
