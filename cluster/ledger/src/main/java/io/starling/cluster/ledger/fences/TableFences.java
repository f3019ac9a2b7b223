package io.starling.cluster.ledger.fences;

import com.google.common.base.Suppliers;
import io.starling.api.v1.StoredObject;
import io.starling.cluster.env.Level;
import io.starling.cluster.ledger.catalog.Catalog;
import io.starling.cluster.ledger.catalog.CatalogImage;
import io.starling.cluster.ledger.catalog.Edition;
import io.starling.cluster.rows.GrowthLimit;
import io.starling.cluster.rows.Row;
import io.starling.cluster.wire.EventRecord;
import io.starling.cluster.wire.FenceHead;
import io.starling.cluster.wire.FencePage;
import io.starling.cluster.wire.RestoreEnd;
import io.starling.cluster.wire.Step;
import io.starling.model.FenceRules;
import io.starling.model.geo.Place;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One table's side of the fences. The table tells it of every step, and calls it before and after each change of an object.
 * What it does is part of the format, so a replay makes the same events in the same order.
 */
public final class TableFences {
    private static final int VISIT_WEIGHT = 64;

    // What judging adds to a report, in reports without fences.
    private static final long WORK_PER_VISIT = 10;
    private static final long MOST_WORK = 3;

    /** Hashes of the ids with a row that this step had no time for. Their later rows must not overtake it. */
    public final LongOpenHashSet heldUp = new LongOpenHashSet(0);

    private final Fleet fleet;
    private final Judge judge;
    private final Arrears arrears;
    private final Scan scan;
    private final Chores chores;

    private Catalog catalog = new Catalog();
    private long catalogStep;
    /** The {@link GrowthLimit} of the last batch. */
    private int limit;

    private boolean active;

    public TableFences(Fleet fleet) {
        this.fleet = fleet;
        judge = new Judge(fleet);
        arrears = new Arrears(judge);
        scan = arrears.scan;
        chores = new Chores(fleet, judge, arrears, this::isCrowded);
    }

    /** How many editions all its objects have met. */
    public long met() {
        return scan.met;
    }

    /** Whether the cluster has ever had a fence. */
    public boolean hasSeenAny() {
        return judge.seen > 0;
    }

    /** That of its last event, or 0. */
    public long lastEvent() {
        return judge.events.lastSnapshot;
    }

    /** For a table whose lost steps may have made events up to this snapshot. They then show as a gap. */
    public void noteLostEvents(long through) {
        judge.events.lastSnapshot = through;
    }

    public int visitCount() {
        return judge.visits.count();
    }

    /** Whether it has visits, and has taken no step of level 6 or later. */
    public boolean hasUnnamedVisits() {
        return visitCount() > 0 && !judge.visited.hasNames();
    }

    public long weight() {
        return (long) VISIT_WEIGHT * visitCount() + arrears.deferrals.weight();
    }

    public long bytes() {
        return judge.visits.bytes()
                + judge.leaves.bytes()
                + judge.dwells.bytes()
                + scan.ahead.bytes()
                + arrears.deferrals.weight();
    }

    /** Whether it has a visit, or may get one by a deferred change. */
    public boolean isVisiting(int slot) {
        return judge.visits.first(slot) != Visits.NONE || arrears.deferrals.has(slot);
    }

    public long catalogStep() {
        return catalogStep;
    }

    /** Whether the catalog has all that this table has seen and has yet to meet. */
    public boolean isCoveredBy(Catalog other) {
        return other.step() >= catalogStep && other.editions.floor() <= scan.met;
    }

    /** The function gets the record, without runs, of a step that has too many events for the memory. */
    public void spillTo(Function<EventRecord, Spill> spills) {
        judge.events.spills = spills;
    }

    /** It must cover this table. */
    public void use(Catalog next) {
        if (next != catalog) {
            leaveCatalog();
        }
        catalog = next;
        judge.editions = next.editions;
    }

    /** Comes before its catalog forgets editions that it has yet to meet. */
    public void leaveCatalog() {
        judge.visited.leaveCatalog(judge, scan.met);
    }

    /**
     * Takes on a catalog without the steps that made it, as in a recovery. This step must follow.
     *
     * @param floor that of the catalog on any node that does the same. A table from before it meets all fences anew.
     */
    public void leapTo(Catalog next, long floor, Step first) {
        use(next);
        boolean covered = floor <= scan.met && catalogStep <= next.step();
        catalogStep = next.step();
        judge.seen = next.editions.count();
        judge.snapshot = first.getSnapshot();
        judge.events.snapshot = first.getSnapshot();
        if (!covered) {
            long[] metBefore =
                    IntStream.range(0, fleet.slots()).mapToLong(scan::metBy).toArray();
            scan.lap = judge.seen;
            scan.endLap(judge.seen);
            for (int slot = 0; slot < fleet.slots(); slot++) {
                arrears.read(slot);
                if (first.getLevel() < Level.SIX) {
                    judge.meetAll(metBefore[slot]);
                } else if (fleet.hasReported(slot)) {
                    arrears.onLeap(slot, fleet.traits(slot), metBefore[slot]);
                }
            }
        }
    }

    /** About how many slots and timers the next step will look at. */
    public int chores() {
        return !arrears.isEmpty() || chores.hasDueTimers() ? chores.share : 0;
    }

    /** The work of its last step, in tests of an object against a fence. An event counts as 16. */
    public long stepTests() {
        return judge.meter.ofStep;
    }

    /** Adds to the work of some rows about what judging them takes, which grows with the visits for each object. It decides no event. */
    public long withJudging(long work) {
        return work
                + work
                        * Math.min(WORK_PER_VISIT * visitCount(), MOST_WORK * fleet.slots())
                        / Math.max(1, fleet.slots());
    }

    /** Comes first in each step. The timers of leaves go by the served time, which leaves out the downtime. */
    public void onStep(long last, Step next, long served, long downMicros) {
        long snapshot = next.getSnapshot();
        judge.upSince = judge.seen > 0 && downMicros > judge.downMicros ? snapshot : judge.upSince;
        judge.snapshot = snapshot;
        judge.events.snapshot = snapshot;
        judge.lookahead.clear();
        judge.exact = next.getLevel() >= Level.SIX;
        judge.editionsAwait = next.getLevel() >= Level.EIGHT;
        judge.editionsMove = next.getLevel() >= Level.SEVEN;
        judge.dwellsBetween = next.getLevel() >= Level.EIGHT;
        if (judge.exact) {
            judge.visited.onStep(arrears.deferrals.hasLeaps());
        }
        judge.served = served;
        judge.downMicros = downMicros;
        chores.onStep(snapshot - last);
        judge.meter.onStep(next.getLevel() >= Level.SIX, chores.share);
        active = !arrears.isEmpty() || (judge.seen > 0 && judge.editions.hasShapes());
    }

    /** The end of the last downtime since the first fence was put, or 0. */
    public long upSince() {
        return judge.upSince;
    }

    /** Follows the expiry of marks. The catalog has applied the step's common rows, if it has any. */
    public void beforeRows(long step, boolean hasCommonRows, OptionalInt growthLimit) {
        chores.fireTimers();
        long made = judge.editions.countAt(step, judge.seen);
        if (hasCommonRows || made > judge.seen) {
            catalogStep = step;
            judge.seen = made;
            active |= scan.met < judge.seen;
        }
        limit = judge.seen > 0 ? growthLimit.orElse(limit) : limit;
    }

    /** What follows, up to the step's end, is done for its rows. */
    public void beginRows() {
        judge.meter.countForRows(true);
    }

    /** Ends the step, and returns its events if it had any. */
    public @Nullable EventRecord afterRows() {
        judge.meter.countForRows(false);
        if (!heldUp.isEmpty()) {
            heldUp.clear();
            heldUp.trim();
        }
        if (!arrears.isEmpty()) {
            chores.catchUp();
        }
        judge.visits = judge.visits.compacted(fleet.slots());
        return judge.events.take();
    }

    public boolean isActive() {
        return active;
    }

    /** Whether visits have filled the table. No event may be lost, so what would add one must then wait or be refused. */
    public boolean isCrowded() {
        return active
                && (long) VISIT_WEIGHT * visitCount() > GrowthLimit.ceilingBytes(limit) / 4
                && fleet.isOverweight(limit);
    }

    /** Whether the step's level bounds its work. */
    public boolean isBounded() {
        return judge.meter.on;
    }

    /** Whether the step has used up its budget. */
    public boolean isBusy() {
        return judge.meter.isSpent();
    }

    /** Whether the step can still judge the object. */
    public boolean hasTimeFor(int slot) {
        return arrears.hasTimeFor(slot);
    }

    /** The same for its move to this place. */
    public boolean hasTimeFor(int slot, int lonE7, int latE7) {
        return arrears.hasTimeFor(slot, Place.of(lonE7, latE7));
    }

    public boolean hasDeferred(int slot) {
        return arrears.deferrals.has(slot);
    }

    /** Whether a bound may stand in the way of this move. It changes nothing, since copies differ in which rows they ask for. */
    public boolean mayHoldUp(int slot, int lonE7, int latE7) {
        return isBusy() || (active && (arrears.isFarBehind(slot) || isBeyondCrossings(slot, lonE7, latE7)));
    }

    /** Whether the way to this place crosses more than {@link FenceRules#CROSSED}. */
    public boolean crossesTooMany(int slot, int lonE7, int latE7) {
        boolean beyond = isBeyondCrossings(slot, lonE7, latE7);
        judge.meter.add(beyond ? (long) Meter.TESTS_PER_EVENT * FenceRules.CROSSED : 0);
        return beyond;
    }

    private boolean isBeyondCrossings(int slot, int lonE7, int latE7) {
        if (!isBounded() || judge.editions.mostCrossed() <= FenceRules.CROSSED) {
            return false;
        }
        arrears.read(slot);
        return arrears.estimates.countCrossed(Place.of(lonE7, latE7)) > FenceRules.CROSSED;
    }

    /** Brings an object that the step has time for up to date, or nearer to that. Returns whether it may change. */
    public boolean settle(int slot) {
        return !arrears.isBehind(slot) || arrears.settle(slot);
    }

    public int visitCountOf(int slot) {
        return slot < 0 ? 0 : judge.visits.countOf(slot);
    }

    /** Whether the object is in more fences than it has visits. */
    public boolean wouldGain(int slot) {
        arrears.read(slot);
        return arrears.estimates.wouldGain();
    }

    /** The same at another place. With new tags or fields, it counts as passing every filter. */
    public boolean wouldGainAt(int slot, int lonE7, int latE7, boolean retags) {
        arrears.read(slot);
        return arrears.estimates.wouldGainAt(lonE7, latE7, retags);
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

    /** In a bounded step, the object must not be far behind. A negative slot stands for an id that the table lacks, here and below. */
    public void beforeChange(int slot) {
        if (active) {
            arrears.settle(slot);
            chores.fireIfDue();
        }
    }

    /** Takes the fix time of the write, or {@link Row#NO_FIX_TIME}. */
    public void afterChange(int slot, long fixTime) {
        if (active && slot >= 0) {
            arrears.noteMet(slot, judge.seen);
            boolean reported = judge.reread(slot);
            judge.judge(reported, reported && fixTime != Row.NO_FIX_TIME ? fixTime : judge.snapshot / 1000);
            judge.inParts.end(slot);
            chores.fireIfDue();
        }
    }

    /**
     * In place of {@link #beforeChange}, for a change that leaves the object's report alone. A bounded step judges it later if it
     * lacks the time or the memory. The result is for {@link #afterRelabel}.
     */
    public @Nullable Traits beforeRelabel(int slot) {
        if (!isBounded()) {
            beforeChange(slot);
        }
        return isBounded() && active && slot >= 0 ? fleet.traits(slot) : null;
    }

    public void afterRelabel(int slot, @Nullable Traits before) {
        if (!isBounded()) {
            afterChange(slot, Row.NO_FIX_TIME);
        } else if (before != null && !before.equals(fleet.traits(slot)) && arrears.defer(slot, before)) {
            chores.trySettle(slot);
        }
    }

    /** Null while there is no fence. */
    public @Nullable Traits traitsOf(int slot) {
        return active ? fleet.traits(slot) : null;
    }

    /**
     * In place of {@link #afterChange}.
     *
     * @param earlier the object's, if the backup has changed them
     */
    public void afterRestore(int slot, StoredObject stored, Testimony testimony, @Nullable Traits earlier) {
        if (active && slot >= 0) {
            arrears.noteMet(slot, judge.seen);
            boolean restored = judge.reread(slot);
            new RestoredVisits(fleet, judge, catalog, slot, stored)
                    .apply(new RestoreNews(testimony, restored, judge.hasOtherFix(), earlier));
        }
    }

    /**
     * A restore has ended, so these objects' places stand. Each meets the restore's fences in a later turn, if it has not yet.
     *
     * @param slots the space's, in the part of the table that begins at {@code from}
     */
    public void onRestoreEnded(int space, long from, int[] slots) {
        if (!active || !judge.editionsAwait || slots.length == 0) {
            return;
        }
        judge.restoreEnds.add(RestoreEnd.newBuilder()
                .setSpace(space)
                .setSlot(Math.toIntExact(from))
                .setSnapshot(judge.snapshot)
                .build());
        for (int slot : slots) {
            if (arrears.mayAwaitRestore(slot)) {
                arrears.defer(slot, fleet.traits(slot));
            }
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
        return scan.met >= fence.serial && judge.leaves.firstTime() > judge.served && !arrears.mayChange(fence);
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
                .setSweptSlot(scan.sweptSlot)
                .setDebt(judge.meter.debt)
                .addAllRestoreEnds(judge.restoreEnds.all())
                .addAllRestoresInParts(judge.inParts.all())
                .setLimit(limit)
                .setUpSince(judge.upSince)
                .setLastEvent(judge.events.lastSnapshot)
                .setEventsHash(judge.events.hash);
        return new FenceImage(
                head.build(),
                fleet.slots(),
                judge.visits.frozen(),
                scan.ahead.frozen(),
                arrears.deferrals.save(),
                judge.visited.pages(judge, scan.met),
                judge.editions);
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
        scan.sweptSlot = head.getSweptSlot();
        judge.meter.debt = head.getDebt();
        head.getRestoreEndsList().forEach(judge.restoreEnds::add);
        head.getRestoresInPartsList().forEach(judge.inParts::add);
        limit = head.getLimit();
        judge.upSince = head.getUpSince();
        judge.downMicros = downMicros;
        judge.events.lastSnapshot = head.getLastEvent();
        judge.events.hash = head.getEventsHash();
        var image = new FenceImage(head, fleet.slots(), judge.visits, scan.ahead, List.of(), List.of(), judge.editions);
        pages.forEach(image::load);
        arrears.deferrals.load(pages, fleet.slots());
        judge.visited.keep(pages);
        for (int slot = 0; slot < fleet.slots() && visitCount() > 0; slot++) {
            if (isVisiting(slot) && !hasDeferred(slot)) {
                arrears.read(slot);
                judge.armEarly();
            }
        }
    }
}
