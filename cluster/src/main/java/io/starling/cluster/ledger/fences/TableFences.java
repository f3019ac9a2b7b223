package io.starling.cluster.ledger.fences;

import com.google.common.base.Suppliers;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.StoredVisit;
import io.starling.cluster.ledger.catalog.Catalog;
import io.starling.cluster.ledger.catalog.CatalogImage;
import io.starling.cluster.ledger.catalog.Edition;
import io.starling.cluster.ledger.rows.GrowthLimit;
import io.starling.cluster.ledger.rows.Row;
import io.starling.cluster.wire.EventRecord;
import io.starling.cluster.wire.FenceHead;
import io.starling.cluster.wire.FencePage;
import io.starling.model.SpacePrefix;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One table's side of the fences. The table tells it of every step, and calls it before and after each change of an object.
 * What it does is part of the format, so a replay makes the same events in the same order.
 */
public final class TableFences {
    /** A step scans a slot for each so much time since the step before. So writes never wait long. */
    private static final int MICROS_PER_CHORE = 32;

    private static final int LEAST_CHORES = 256;
    private static final int MOST_CHORES = 2048;
    /** An event takes as long as so many slots without one. */
    private static final int CHORES_PER_EVENT = 16;
    /** Timers get a larger share than the scan, since they must keep up with the reports. */
    private static final int CHORES_PER_TIMED_EVENT = 4;

    private static final int VISIT_WEIGHT = 64;

    // What judging adds to a report, in reports without fences.
    private static final long WORK_PER_VISIT = 10;
    private static final long MOST_WORK = 3;

    private final Fleet fleet;
    private final Judge judge;
    private final Scan scan = new Scan();

    private Catalog catalog = new Catalog();
    private long catalogStep;
    /** The {@link GrowthLimit} of the last batch. */
    private int limit;

    private int chores;
    private boolean active;

    public TableFences(Fleet fleet) {
        this.fleet = fleet;
        judge = new Judge(fleet);
    }

    /** How many editions all its objects have met. */
    public long met() {
        return scan.met;
    }

    /** That of its last event, or 0. */
    public long lastEvent() {
        return judge.events.lastSnapshot;
    }

    public int visitCount() {
        return judge.visits.count();
    }

    public long weight() {
        return (long) VISIT_WEIGHT * visitCount();
    }

    public long bytes() {
        return judge.visits.bytes() + judge.leaves.bytes() + judge.dwells.bytes() + scan.ahead.bytes();
    }

    public boolean isVisiting(int slot) {
        return judge.visits.first(slot) != Visits.NONE;
    }

    /** Whether the catalog has all that this table has seen and has yet to meet. */
    public boolean isCoveredBy(Catalog other) {
        return other.step() >= catalogStep && other.editions.floor() <= scan.met;
    }

    /** It must cover this table. */
    public void use(Catalog next) {
        catalog = next;
        judge.editions = next.editions;
    }

    /**
     * Takes on a catalog without the steps that made it, as in a recovery. A step at this snapshot must follow.
     *
     * @param floor that of the catalog on any node that does the same. A table from before it meets all fences at once.
     */
    public void leapTo(Catalog next, long floor, long snapshot) {
        use(next);
        boolean covered = floor <= scan.met && catalogStep <= next.step();
        catalogStep = next.step();
        judge.seen = next.editions.count();
        judge.snapshot = snapshot;
        if (!covered) {
            for (int slot = 0; slot < fleet.slots(); slot++) {
                judge.read(slot, judge.seen);
                judge.meetAll();
            }
            scan.lap = judge.seen;
            scan.endLap(judge.seen);
        }
    }

    /** About how many slots and timers the next step will look at. */
    public int chores() {
        return scan.met < judge.seen || hasDueTimers() ? chores : 0;
    }

    /** Adds to the work of some rows about what judging them takes, which grows with the visits for each object. It decides no event. */
    public long withJudging(long work) {
        return work
                + work
                        * Math.min(WORK_PER_VISIT * visitCount(), MOST_WORK * fleet.slots())
                        / Math.max(1, fleet.slots());
    }

    /** Comes first in each step. The timers of leaves go by the served time, which leaves out the downtime. */
    public void onStep(long last, long snapshot, long served, long downMicros) {
        judge.upSince = judge.seen > 0 && downMicros > judge.downMicros ? snapshot : judge.upSince;
        judge.snapshot = snapshot;
        judge.lookahead.clear();
        judge.served = served;
        judge.downMicros = downMicros;
        chores = (int) Math.min(MOST_CHORES, Math.max(LEAST_CHORES, (snapshot - last) / MICROS_PER_CHORE));
        active = scan.met < judge.seen || (judge.seen > 0 && judge.editions.hasShapes());
    }

    /** Follows the expiry of marks. The catalog has applied the step's common rows, if it has any. */
    public void beforeRows(long step, boolean hasCommonRows, OptionalInt growthLimit) {
        fireTimers();
        if (hasCommonRows) {
            catalogStep = step;
            judge.seen = judge.editions.countAt(step, judge.seen);
            active |= scan.met < judge.seen;
        }
        limit = judge.seen > 0 ? growthLimit.orElse(limit) : limit;
    }

    /** Ends the step, and returns its events if it had any. */
    public @Nullable EventRecord afterRows() {
        if (scan.met < judge.seen) {
            scan();
            fireTimers(); // A changed fence may have made some due.
        }
        judge.visits = judge.visits.compacted(fleet.slots());
        return judge.events.take(judge.snapshot);
    }

    public boolean isActive() {
        return active;
    }

    /** Whether visits have filled the table. No event may be lost, so what would add one must then wait or be refused. */
    public boolean isCrowded() {
        return active && weight() > GrowthLimit.ceilingBytes(limit) / 4 && fleet.isOverweight(limit);
    }

    /** Whether the object is in more fences than it has visits. */
    public boolean wouldGain(int slot) {
        read(slot);
        return judge.wouldGain();
    }

    /** The same at another place. With new tags or fields, it counts as passing every filter. */
    public boolean wouldGainAt(int slot, int lonE7, int latE7, boolean retags) {
        read(slot);
        return judge.wouldGainAt(lonE7, latE7, retags);
    }

    /**
     * Brings into the cache what judging some reports will read, so that they wait for memory together. Takes guesses of their
     * slots, which may be negative, and their places. The result means nothing.
     */
    public int touch(int[] slots, long[] lonsE7, long[] latsE7, int count) {
        int sum = 0;
        for (int i = 0; i < count && scan.met < judge.seen; i++) {
            sum += (int) scan.ahead.get(Math.max(0, slots[i]));
        }
        return sum + judge.lookahead.prepare(judge.editions, lonsE7, latsE7, count) + judge.visits.touch(slots, count);
    }

    /** Whether a report at this place has to be judged. Most come from outside every fence, and stay there. */
    public boolean concerns(int slot, int lonE7, int latE7) {
        return active
                && (scan.met < judge.seen
                        || judge.editions.hasCrossable()
                        || isVisiting(slot)
                        || !judge.lookahead.passIfClear(lonE7, latE7));
    }

    /** A negative slot stands for an id that the table lacks, here and below. */
    public void beforeChange(int slot) {
        if (active) {
            read(slot);
            catchUp(slot);
            fireIfDue();
        }
    }

    /** Takes the fix time of the write, or {@link Row#NO_FIX_TIME}. */
    public void afterChange(int slot, long fixTime) {
        if (active && slot >= 0) {
            noteMet(slot);
            boolean reported = judge.reread(slot);
            judge.judge(reported, reported && fixTime != Row.NO_FIX_TIME ? fixTime : judge.snapshot / 1000);
            fireIfDue();
        }
    }

    /** In place of {@link #afterChange}. */
    public void afterRestore(int slot, StoredObject stored) {
        if (active && slot >= 0) {
            noteMet(slot);
            boolean restored = judge.reread(slot);
            for (StoredVisit visit : stored.getVisitsList()) {
                Edition edition = catalog.named(SpacePrefix.name(fleet.space(slot), visit.getFence()), judge.seen);
                if (edition != null) {
                    judge.restore(edition, visit, restored, Math.max(stored.getExported(), stored.getReported()));
                }
            }
            judge.judge(false, judge.snapshot / 1000);
            judge.rearm();
        }
    }

    /** The fence of this name at the table's step. */
    public @Nullable Edition named(String name) {
        return catalog.named(name, judge.seen);
    }

    /** All fences at the table's step. */
    public CatalogImage definitions() {
        return judge.editions.imageAt(judge.seen);
    }

    /** Whether all who are inside the fence have entered, and all others have left. */
    public boolean isSettled(Edition fence) {
        return scan.met >= fence.serial && judge.leaves.firstTime() > judge.served;
    }

    public int countIn(Edition fence) {
        return judge.visits.countIn(fence.fence);
    }

    /** Its visits in order of arrival. */
    public List<Arrival> arrivals(Edition fence) {
        return Arrival.listFrom(judge.visits, judge.visits.firstIn(fence.fence));
    }

    /** The same as they are now, to be worked out later. Each change costs memory meanwhile. */
    public Supplier<List<Arrival>> arrivalsForLater(Edition fence) {
        Visits frozen = judge.visits.frozen();
        int first = judge.visits.firstIn(fence.fence);
        return Suppliers.memoize(() -> Arrival.listFrom(frozen, first))::get;
    }

    public FenceImage image() {
        var head = FenceHead.newBuilder()
                .setCatalogStep(catalogStep)
                .setSeen(judge.seen)
                .setMet(scan.met)
                .setLap(scan.lap)
                .setNextSlot(scan.nextSlot)
                .setLimit(limit)
                .setUpSince(judge.upSince)
                .setLastEvent(judge.events.lastSnapshot)
                .setEventsHash(judge.events.hash);
        return new FenceImage(head.build(), fleet.slots(), judge.visits.frozen(), scan.ahead.frozen(), judge.editions);
    }

    /**
     * Fills a new table's fences, once its objects are there.
     *
     * @throws Malformed if a page cannot be read
     */
    public void load(FenceHead head, long downMicros, List<FencePage> pages) {
        catalogStep = head.getCatalogStep();
        judge.seen = head.getSeen();
        scan.met = head.getMet();
        scan.lap = head.getLap();
        scan.nextSlot = head.getNextSlot();
        limit = head.getLimit();
        judge.upSince = head.getUpSince();
        judge.downMicros = downMicros;
        judge.events.lastSnapshot = head.getLastEvent();
        judge.events.hash = head.getEventsHash();
        var image = new FenceImage(head, fleet.slots(), judge.visits, scan.ahead, judge.editions);
        pages.forEach(image::load);
        for (int slot = 0; slot < fleet.slots() && visitCount() > 0; slot++) {
            if (isVisiting(slot)) {
                read(slot);
                judge.armEarly();
            }
        }
    }

    private void fireTimers() {
        fire(judge.leaves, judge.served);
        fire(judge.dwells, judge.snapshot);
    }

    /** A timer that was early is only set again. That is no chore, since copies differ in which of theirs are early. */
    private void fire(SlotTimers timers, long now) {
        for (int left = chores; left > 0 && timers.firstTime() <= now; ) {
            int slot = timers.firstSlot();
            read(slot);
            judge.rearm();
            if (timers.firstTime() <= now && timers.firstSlot() == slot) {
                int before = judge.events.count();
                catchUp(slot);
                fireIfDue();
                left -= 1 + CHORES_PER_TIMED_EVENT * (judge.events.count() - before);
            }
        }
    }

    private void fireIfDue() {
        if (hasDueTimers() && judge.isVisitor()) {
            judge.fire();
            judge.rearm();
        }
    }

    private boolean hasDueTimers() {
        return judge.leaves.firstTime() <= judge.served || judge.dwells.firstTime() <= judge.snapshot;
    }

    private void scan() {
        if (scan.nextSlot == 0) {
            scan.lap = judge.seen;
        }
        int before = judge.events.count();
        for (int left = chores; scan.nextSlot < fleet.slots(); scan.nextSlot++, left--) {
            if (left <= CHORES_PER_EVENT * (judge.events.count() - before)) {
                return;
            }
            read(scan.nextSlot);
            if (!isCrowded()) {
                judge.meet(scan.lap);
            } else if (judge.wouldGain()) {
                return;
            } else {
                catchUp(scan.nextSlot);
            }
        }
        scan.endLap(judge.seen);
    }

    private void read(int slot) {
        judge.read(slot, slot < 0 || scan.met == judge.seen ? judge.seen : scan.metBy(slot));
    }

    private void catchUp(int slot) {
        if (scan.met < judge.seen && slot >= 0) {
            judge.meet(judge.seen);
            noteMet(slot);
        }
    }

    private void noteMet(int slot) {
        if (scan.met < judge.seen) {
            scan.ahead.set(slot, judge.seen);
        }
    }
}
