package io.starling.cluster.ledger.fences;

import com.google.common.math.LongMath;
import io.starling.api.v1.FenceEvent;
import io.starling.api.v1.FenceEvent.Kind;
import io.starling.api.v1.FenceEvent.Reason;
import io.starling.api.v1.StoredVisit;
import io.starling.cluster.ledger.catalog.Catalog;
import io.starling.cluster.ledger.catalog.Edition;
import io.starling.cluster.ledger.catalog.Editions;
import io.starling.cluster.ledger.catalog.Hits;
import io.starling.cluster.ledger.catalog.Lookahead;
import io.starling.cluster.shards.Ordinals;
import io.starling.cluster.shards.Shards;
import io.starling.model.FenceRules;
import io.starling.model.ObjectState;
import io.starling.model.geo.Course;
import io.starling.model.geo.Place;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares one object's visits with the fences that hold it, and writes an event for each difference: leaves, then
 * crossings, then enters, each by rising fence. The object is first read, and then meets new editions, has its timers fired or is changed, in that order.
 */
final class Judge {
    /** In place of the {@link Place} that an object moves to. */
    static final long STAYS = Place.of(Integer.MIN_VALUE, Integer.MIN_VALUE);

    /** An object meets no more of the editions at its place in one turn. */
    static final int MOST_MET = FenceRules.OVERLAPPING;

    final Meter meter = new Meter();
    Visits visits = new Visits();
    final VisitedFences visited = new VisitedFences();
    final StepEvents events = new StepEvents();
    /** A timer may be early, since a report that puts an expiry off leaves it alone. */
    final SlotTimers leaves = new SlotTimers();

    final SlotTimers dwells = new SlotTimers();

    final RestoreEnds restoreEnds = new RestoreEnds();
    final RestoresInParts inParts = new RestoresInParts();
    final Lookahead lookahead = new Lookahead();
    Editions editions = new Catalog().editions;
    /** How many editions the table's steps have made. */
    long seen;

    /** False below level 6, whose steps must make the events of release 0.6.0. */
    boolean exact;

    /** From level 7 on, a change of a fence is like a move of its objects at that time: it begins and ends their waits to leave. */
    boolean editionsMove;

    /** From level 8 on, a fence from a backup awaits the backup's objects. */
    boolean editionsAwait;

    /** From level 8 on, an object that meets an edition late gets the dwell that was due under the one before. */
    boolean dwellsBetween;

    long snapshot;
    /** The time by which leaves are due, which stands while the cluster does not serve. Dwells go by the snapshot. */
    long served;

    long downMicros;
    /** The end of the last downtime, for steps below level 6. */
    long upSince;

    /** The next writes of a restore bring the rest of the object's visits, so none begins now. */
    boolean awaitsVisits;

    private final Fleet fleet;
    private final Hits found = new Hits();
    private final Hits candidates = new Hits();
    private final Hits gained = new Hits();
    final Crossings crossings = new Crossings();

    final Subject object;
    // What it was before its change.
    private final ObjectState before = new ObjectState();
    private boolean wasPlaced;
    private boolean hadReported;
    /** By {@link #served}: when it had expired, or else now. */
    private long wasThereUntil;
    /** Whether its timers may now be too late. */
    private boolean unarmed;

    /** The editions and the times by which an object is judged. */
    record Moment(long seen, long snapshot, long served, long downMicros) {}

    Judge(Fleet fleet) {
        this.fleet = fleet;
        object = new Subject(fleet);
    }

    Moment moment() {
        return new Moment(seen, snapshot, served, downMicros);
    }

    /** Events and arrivals keep the snapshot of the step under way. */
    void goTo(Moment moment) {
        seen = moment.seen;
        snapshot = moment.snapshot;
        served = moment.served;
        downMicros = moment.downMicros;
    }

    /** A negative slot stands for an id that the table lacks. Takes how many editions the object has met. */
    void read(int next, long editionsMet) {
        object.read(next, editionsMet);
        hadReported = object.placed || (object.slot >= 0 && fleet.hasReported(object.slot));
    }

    boolean isVisitor() {
        return object.slot >= 0 && visits.first(object.slot) != Visits.NONE;
    }

    /** Has the object meet further editions up to this count, and returns how far it got. It has not changed since they came. */
    long meet(long to) {
        long from = object.met;
        object.met = Math.max(from, to);
        if (from >= to || !object.placed) {
            return object.met;
        }
        candidates.clear();
        found.clear();
        editions.findUnmet(object.state.lonE7, object.state.latE7, found);
        for (int i = 0; i < found.size(); i++) {
            Edition edition = found.get(i, editions);
            if (edition.serial > from && edition.serial <= to) {
                candidates.add(edition);
            }
        }
        for (int visit = visits.hasDepartures() || editionsAwait ? visits.first(object.slot) : Visits.NONE;
                visit != Visits.NONE;
                visit = visits.next(visit)) {
            if (mayBeAway(visit, from)) {
                addEditions(visits.fence(visit), from, to);
            }
        }
        candidates.sort(editions);
        if (editionsMove) {
            addSequelsOfWaits(to);
        }
        meter.add(
                candidates.size() > 0 || visits.hasDepartures() ? candidates.size() + visits.countOf(object.slot) : 0);
        if (meter.on && candidates.size() > MOST_MET) {
            object.met = candidates.keepOldest(editions, MOST_MET);
        }
        for (int i = 0; i < candidates.size(); i++) {
            meetNext(candidates.get(i, editions));
        }
        arm();
        return object.met;
    }

    /** Has the object meet every fence as it is now. Takes how many editions it had met before it skipped the rest. */
    void meetAll(long metBefore) {
        for (int visit = visits.first(object.slot), next; visit != Visits.NONE; visit = next) {
            next = visits.next(visit);
            Edition edition = editions.of(visits.fence(visit), seen);
            Optional<Edition> former = visited.former(visits.fence(visit), metBefore, editions, seen);
            if (former.isPresent()) {
                changeChannel(visit, former.get(), edition);
            } else if (edition == null || edition.shape == null) {
                visits.remove(visit);
                unarmed = true;
            } else {
                meet(edition);
            }
        }
        if (object.placed) {
            findHolding(object.state.lonE7, object.state.latE7, false);
            for (int i = 0; i < candidates.size(); i++) {
                meet(candidates.get(i, editions));
            }
        }
        arm();
    }

    /** Whether its fence may be elsewhere, so that its next editions are not found at the object's place. */
    private boolean mayBeAway(int visit, long met) {
        Edition edition = editionsAwait ? editions.of(visits.fence(visit), met) : null;
        return visits.has(visit, Visits.LEAVING) || (edition != null && edition.precedesObjects);
    }

    private void addEditions(long fence, long from, long to) {
        for (Edition each = editions.of(fence, to); each != null && each.serial > from; each = each.previous()) {
            candidates.add(each);
        }
    }

    /** A candidate may leave the object behind, whose wait then depends on the fence's further editions, wherever they lie. */
    private void addSequelsOfWaits(long to) {
        int count = candidates.size();
        long followed = -1;
        for (int i = 0; i < count; i++) {
            Edition edition = candidates.get(i, editions);
            if ((edition.leaveAfterMicros > 0 || edition.precedesObjects) && edition.fence != followed) {
                followed = edition.fence;
                addEditions(followed, edition.serial, to);
            }
        }
        if (candidates.size() > count) {
            candidates.sort(editions);
        }
    }

    private void meetNext(Edition edition) {
        Edition last = edition.previous();
        int visit = exact ? visits.find(object.slot, edition.fence) : Visits.NONE;
        if (visit != Visits.NONE && last != null && hasDweltBetween(visit, last, edition)) {
            dwell(visit, last, Math.max(last.snapshot, dwellDue(visit, last)));
        }
        if (edition.mayOutdate(object.state.reported)) {
            await(visit, last, edition);
        } else if (visit == Visits.NONE || last == null) {
            meet(edition);
        } else if (hasLeftBetween(visit, last, edition)) {
            dwellIfDue(visit, last);
            leave(visit, last, Reason.EXPIRED, new Sighting(object.state, snapshot / 1000));
            meet(edition);
        } else if (edition.shape == null || last.channel.equals(edition.channel)) {
            meet(edition);
        } else {
            changeChannel(visit, last, edition);
        }
    }

    /** The restore judges the object once it has come to it, or has ended. Only a channel's part of a visit cannot wait for that. */
    private void await(int visit, @Nullable Edition last, Edition edition) {
        if (visit == Visits.NONE) {
            return;
        } else if (last != null && !last.channel.equals(edition.channel)) {
            leave(visit, last, Reason.FENCE, new Sighting(object.state, snapshot / 1000));
        } else {
            visits.setFlags(visit, visits.flags(visit) | flagsOf(edition));
        }
        unarmed = true;
    }

    /** For an object that was read again: whether it is the fence that has moved, while the object awaited its restore. */
    private boolean hasAwaited(Edition edition) {
        return edition.precedesObjects
                && wasPlaced
                && before.expires > snapshot
                && placeOf(before) == placeOf(object.state);
    }

    /** An object that meets both editions late has had no timer for its wait, or for its expiry. */
    private boolean hasLeftBetween(int visit, Edition last, Edition next) {
        return editionsMove && last.snapshot < next.snapshot && leaveDue(visit, last) <= servedAt(next);
    }

    /** Nor has it had one for its dwell. */
    private boolean hasDweltBetween(int visit, Edition last, Edition next) {
        return dwellsBetween
                && next.snapshot < snapshot
                && Math.max(last.snapshot, dwellDue(visit, last)) < next.snapshot;
    }

    /** When it came, by {@link #served}. */
    private long servedAt(Edition edition) {
        return Math.min(served, edition.snapshot - fleet.downMicrosBefore(edition.snapshot));
    }

    /** Each channel gets whole visits. So this ends one, and begins another that keeps its place and its wait to leave. */
    private void changeChannel(int visit, Edition last, @Nullable Edition edition) {
        var sighting = new Sighting(object.state, snapshot / 1000);
        writeLeave(visit, last, Reason.FENCE, sighting);
        if (edition == null || !goesOn(visit, edition)) {
            remove(visit);
            return;
        }
        int flags = Visits.REBEGUN | (visits.flags(visit) & Visits.LEAVING);
        visits.setArrival(visit, visits.snapshot(visit), visits.ordinal(visit), snapshot / 1000, flags);
        write(edition, event(edition, Kind.ENTER, Reason.FENCE, sighting));
        meet(edition);
    }

    private boolean goesOn(int visit, Edition edition) {
        if (edition.shape == null || !object.matches(edition)) {
            return false;
        }
        boolean holds = object.contains(edition, object.state.lonE7, object.state.latE7);
        if (editionsMove) {
            return (holds && wasPresentAt(edition))
                    || (edition.leaveAfterMicros > 0 && leaveDue(visit, edition) > servedAt(edition));
        }
        return (visits.has(visit, Visits.LEAVING) || holds)
                && (object.isInside(edition, snapshot) || leaveDue(visit, edition) > served);
    }

    /** For a visitor, whom no outage makes leave. */
    private boolean wasPresentAt(Edition edition) {
        return editionsMove
                ? expiry(object.state) > servedAt(edition)
                : !exact || object.state.expires > edition.snapshot;
    }

    private void meet(Edition edition) {
        int visit = visits.find(object.slot, edition.fence);
        boolean matches = edition.shape != null && object.matches(edition);
        boolean holds = matches && object.contains(edition, object.state.lonE7, object.state.latE7);
        unarmed |= visit != Visits.NONE;
        if (visit == Visits.NONE) {
            if (holds && object.state.expires > edition.snapshot) {
                enter(edition, Reason.FENCE, snapshot / 1000, exact && edition.isOwnChange() ? 0 : Visits.FOUND_INSIDE);
            }
            return;
        }
        visits.setFlags(visit, visits.flags(visit) | flagsOf(edition));
        if (holds) {
            if (wasPresentAt(edition)) {
                visits.setDeparture(visit, null);
            }
        } else if (!matches) {
            Edition last = edition.shape != null ? edition : Objects.requireNonNull(edition.previous());
            leave(visit, last, Reason.FENCE, new Sighting(object.state, snapshot / 1000));
        } else if (!visits.has(visit, Visits.LEAVING)) {
            leaveBehind(visit, edition);
        }
    }

    /** The fence has moved off its visitor. */
    private void leaveBehind(int visit, Edition edition) {
        if (editionsMove && edition.leaveAfterMicros > 0) {
            long since = Math.min(servedAt(edition), expiry(object.state));
            visits.setDeparture(
                    visit, new Visits.Departure(since, new Sighting(object.state, edition.snapshot / 1000), true));
        } else {
            leave(visit, edition, Reason.FENCE, new Sighting(object.state, snapshot / 1000));
        }
    }

    /** By {@link #served}. */
    private long leaveDue(int visit, Edition edition) {
        return LongMath.saturatedAdd(awaySince(visit), edition.leaveAfterMicros);
    }

    /** If the object has gone before that time, its visit may be over, so the dwell waits until it is back. */
    private long dwellDue(int visit, Edition edition) {
        if (edition.dwellMicros == ObjectState.NEVER
                || visits.has(visit, Visits.DWELT)
                || visits.has(visit, Visits.LEAVING)
                || (edition.precedesObjects && !isHeldBy(edition))) {
            return ObjectState.NEVER;
        }
        long due = visits.began(visit) + edition.dwellMicros;
        return object.state.expires < Math.min(due, snapshot) ? ObjectState.NEVER : due;
    }

    /** A visitor that awaits a restore may not be. */
    private boolean isHeldBy(Edition edition) {
        return object.matches(edition) && object.contains(edition, object.state.lonE7, object.state.latE7);
    }

    private long awaySince(int visit) {
        Visits.Departure departure = visits.departure(visit);
        return departure != null ? departure.since() : expiry(object.state);
    }

    private long expiry(ObjectState of) {
        return of.expires == ObjectState.NEVER ? of.expires : of.expires - visits.downMicros(object.slot);
    }

    /** Writes the object's dwells and leaves that are due. */
    void fire() {
        for (int visit = visits.first(object.slot), next; visit != Visits.NONE; visit = next) {
            next = visits.next(visit);
            Edition edition = editionOf(visit);
            long end = leaveDue(visit, edition);
            dwellIfDue(visit, edition);
            if (end <= served) {
                Visits.Departure departure = visits.departure(visit);
                if (departure != null) {
                    leave(visit, edition, departure.reason(), departure.sighting());
                } else {
                    leave(visit, edition, Reason.EXPIRED, new Sighting(object.state, snapshot / 1000));
                }
            }
        }
    }

    private void dwellIfDue(int visit, Edition edition) {
        if (dwellDue(visit, edition) <= snapshot) {
            dwell(visit, edition, snapshot);
        }
    }

    private void dwell(int visit, Edition edition, long at) {
        visits.setFlags(visit, visits.flags(visit) | Visits.DWELT);
        write(visit, edition, event(edition, Kind.DWELL, Reason.MOVED, new Sighting(object.state, at / 1000)));
    }

    /** Reads the object again after a write or the expiry of a mark. Returns whether it has a new report or removal. */
    boolean reread(int slotNow) {
        before.epoch = object.state.epoch;
        before.seq = object.state.seq;
        before.lonE7 = object.state.lonE7;
        before.latE7 = object.state.latE7;
        before.expires = object.state.expires;
        wasPlaced = object.placed;
        object.slot = slotNow;
        object.placed = fleet.read(object.slot, object.state);
        boolean reported =
                object.placed != wasPlaced || object.state.seq != before.seq || object.state.epoch != before.epoch;
        wasThereUntil = isVisitor() ? Math.min(served, expiry(before)) : served;
        if (exact && reported && isVisitor()) {
            long expiry = expiry(before);
            // A fix that has expired on arrival does not backdate the absence.
            visits.setDownMicros(
                    object.slot,
                    Math.min(
                            fleet.downMicrosBefore(object.state.reported),
                            LongMath.saturatedSubtract(object.state.expires, wasThereUntil)));
            unarmed |= expiry(object.state) < expiry || before.expires < snapshot;
        }
        return reported;
    }

    /** Judges what was read again. The events get this time. */
    void judge(boolean reported, long millis) {
        judge(reported, millis, edition -> false);
    }

    /** The same after a change that has left its report alone. A fence that it awaits heeds only its filter. */
    void judgeRelabelled(Traits earlier) {
        judge(
                false,
                snapshot / 1000,
                edition -> object.awaits(edition, restoreEnds) && !object.isDecidedByFilter(edition, earlier));
    }

    private void judge(boolean reported, long millis, Predicate<Edition> awaited) {
        meter.add(visits.countOf(object.slot));
        int visit = visits.first(object.slot);
        if (!exact && visit != Visits.NONE && reported) {
            // A fix that has waited out a downtime keeps the credit for it.
            boolean credited = visits.downMicros(object.slot) != downMicros;
            if (credited && object.state.reported >= upSince) {
                visits.setDownMicros(object.slot, downMicros);
            }
            unarmed |= credited || object.state.expires < before.expires || before.expires < snapshot;
        }
        candidates.clear();
        if (object.placed) {
            findHolding(object.state.lonE7, object.state.latE7, false);
        }
        gained.clear();
        for (int i = 0; i < candidates.size() || visit != Visits.NONE; ) {
            long holding = i < candidates.size() ? candidates.get(i, editions).fence : Long.MAX_VALUE;
            if (visit == Visits.NONE || holding < visits.fence(visit)) {
                if (exact) {
                    gained.add(candidates.get(i++, editions));
                } else {
                    arrive(candidates.get(i++, editions), millis);
                }
                continue;
            }
            int next = visits.next(visit);
            if (holding == visits.fence(visit)) {
                if (visits.has(visit, Visits.LEAVING)
                        && (!exact || expiry(object.state) > served)
                        && !awaited.test(candidates.get(i, editions))) {
                    visits.setDeparture(visit, null);
                    unarmed = true;
                }
                // One that has awaited a restore outside has had no timer for its dwell.
                unarmed |= candidates.get(i, editions).precedesObjects
                        && visits.has(visit, Visits.DWELLS)
                        && !visits.has(visit, Visits.DWELT);
                i++;
            } else if (!awaited.test(editionOf(visit))) {
                depart(visit, millis);
            }
            visit = next;
        }
        if (reported
                && editions.hasCrossable()
                && wasPlaced
                && object.placed
                && (exact || (object.state.reported < before.expires && object.isPresent(snapshot)))) {
            cross(millis);
        }
        for (int i = 0; i < gained.size(); i++) {
            if (!awaited.test(gained.get(i, editions))) {
                arrive(gained.get(i, editions), millis);
            }
        }
        arm();
    }

    private void arrive(Edition edition, long millis) {
        if (object.isPresent(snapshot) && !awaitsVisits) {
            boolean wasThere = edition.filter != null
                    && wasPlaced
                    && before.expires > snapshot
                    && object.contains(edition, before.lonE7, before.latE7);
            Reason reason = wasThere ? Reason.FILTER : hasAwaited(edition) ? Reason.FENCE : Reason.MOVED;
            boolean sawItBegin = hadReported && reason != Reason.FENCE && !inParts.has(object.slot);
            enter(edition, reason, millis, sawItBegin ? 0 : Visits.FOUND_INSIDE);
        }
    }

    private void depart(int visit, long millis) {
        Edition edition = editionOf(visit);
        var sighting = new Sighting(object.state, millis);
        if (!object.placed) {
            leave(visit, edition, Reason.REMOVED, sighting);
        } else if (!object.matches(edition)
                && (edition.leaveAfterMicros > 0 || object.contains(edition, object.state.lonE7, object.state.latE7))) {
            leave(visit, edition, Reason.FILTER, sighting);
        } else if (edition.leaveAfterMicros == 0) {
            leave(visit, edition, hasAwaited(edition) ? Reason.FENCE : Reason.MOVED, sighting);
        } else if (!visits.has(visit, Visits.LEAVING)) {
            visits.setDeparture(visit, new Visits.Departure(wasThereUntil, sighting, hasAwaited(edition)));
            unarmed = true;
        }
    }

    private void cross(long millis) {
        Hits crossed = crossings.along(new Course(placeOf(before), placeOf(object.state)), editions, seen, exact);
        meter.add(crossings.tests);
        for (int i = 0; i < crossed.size(); i++) {
            Edition edition = crossed.get(i, editions);
            if (object.matches(edition)) {
                write(edition, event(edition, Kind.CROSS, Reason.MOVED, new Sighting(object.state, millis)));
            }
        }
    }

    /**
     * Gives the object that was read again a visit from a backup, without an event.
     *
     * @param restored whether its report is the backup's
     * @param exported the backup's snapshot
     */
    void restore(Edition edition, StoredVisit stored, boolean restored, long exported) {
        meter.add(Meter.TESTS_PER_EVENT);
        int visit = visits.find(object.slot, edition.fence);
        if (visit == Visits.NONE && restored && object.placed) {
            if (visits.first(object.slot) == Visits.NONE) {
                resumeWait(exported);
                if (!exact) {
                    // It decides the reason of an enter in this step.
                    before.expires = ObjectState.NEVER;
                }
            }
            visit = visits.add(object.slot, edition.fence);
        } else if (visit == Visits.NONE || !beganSooner(visit, stored)) {
            return;
        }
        int flags = (visits.flags(visit) & ~Visits.FOUND_INSIDE)
                | (stored.getDwelt() ? Visits.DWELT : 0)
                | (exact && stored.getRebegun() ? Visits.REBEGUN : 0);
        visits.setArrival(
                visit,
                Math.min(stored.getSnapshot(), snapshot),
                exact && stored.hasShard() && Shards.isValid(stored.getShard()) && stored.getShard() != fleet.shard()
                        ? Ordinals.movedFrom(stored.getShard(), stored.getOrdinal())
                        : stored.getOrdinal(),
                stored.getEntered(),
                flags | flagsOf(edition));
        unarmed = true;
    }

    /** For the object's first visit. One that has expired gets the rest of its time, as after any outage. */
    private void resumeWait(long exported) {
        visits.setDownMicros(
                object.slot, downMicros - (object.isPresent(snapshot) ? 0 : snapshot - Math.min(snapshot, exported)));
    }

    /** The next object with an id can have the same version as the last. */
    boolean hasOtherFix() {
        return before.expires != object.state.expires
                || before.lonE7 != object.state.lonE7
                || before.latE7 != object.state.latE7;
    }

    boolean isVisiting(Edition edition) {
        return visits.find(object.slot, edition.fence) != Visits.NONE;
    }

    /** Ends the object's visit if the backup has a later one that still holds. Returns whether it did. */
    boolean endBefore(Edition edition, StoredVisit later, boolean evenIfExpired) {
        int visit = visits.find(object.slot, edition.fence);
        boolean ends = visit != Visits.NONE
                && visits.snapshot(visit) < later.getSnapshot()
                && visits.enteredMillis(visit) != later.getEntered()
                && mayVisit(edition, evenIfExpired);
        if (ends) {
            leave(visit, edition, Reason.MOVED, new Sighting(object.state, later.getEntered()));
        }
        return ends;
    }

    /**
     * Ends the visits that wait for the object, if a backup from after their start has it visit only these fences.
     *
     * @param own the backup is of this very space, so it knows all fences that were there by then
     */
    void endWaits(LongSet visitedThen, long exported, boolean own) {
        for (int visit = visits.first(object.slot), next; visit != Visits.NONE; visit = next) {
            next = visits.next(visit);
            if (isWaitOfVisitBefore(visit, exported)
                    && (own || editionOf(visit).isKnownToBackups(visits.snapshot(visit)))
                    && !visitedThen.contains(visits.fence(visit))) {
                leave(visit, editionOf(visit), Reason.EXPIRED, new Sighting(object.state, snapshot / 1000));
            }
        }
    }

    /** The same for one fence, which the backup has without a visit. */
    void endWait(Edition edition, long exported) {
        meter.add(1);
        int visit = visits.find(object.slot, edition.fence);
        if (visit != Visits.NONE && isWaitOfVisitBefore(visit, exported)) {
            leave(visit, edition, Reason.EXPIRED, new Sighting(object.state, snapshot / 1000));
        }
    }

    private boolean isWaitOfVisitBefore(int visit, long exported) {
        return (visits.has(visit, Visits.LEAVING) || !object.isPresent(snapshot)) && visits.snapshot(visit) < exported;
    }

    /** Begins a visit from a backup with an event, if it holds and the object lacks it. Returns whether it did. */
    boolean reenter(Edition edition, StoredVisit stored, boolean evenIfExpired, long exported) {
        boolean begins = !isVisiting(edition) && mayVisit(edition, evenIfExpired);
        if (begins) {
            boolean isFirst = !isVisitor();
            enter(edition, Reason.MOVED, stored.getEntered(), Visits.FOUND_INSIDE);
            if (isFirst && !object.isPresent(snapshot)) {
                resumeWait(exported);
            }
        }
        return begins;
    }

    /** A backup's visit may be waiting for its object to come back. */
    private boolean mayVisit(Edition edition, boolean evenIfExpired) {
        return edition.leaveAfterMicros > 0
                ? (evenIfExpired ? object.placed : object.isPresent(snapshot)) && object.matches(edition)
                : object.isInside(edition, snapshot);
    }

    private boolean beganSooner(int visit, StoredVisit stored) {
        // A restored change of channel begins a visit anew, which the backup's cluster did before.
        return visits.snapshot(visit) == stored.getSnapshot()
                ? exact
                        && stored.getRebegun()
                        && visits.has(visit, Visits.REBEGUN)
                        && stored.getEntered() < visits.enteredMillis(visit)
                : visits.has(visit, Visits.FOUND_INSIDE) && visits.snapshot(visit) > stored.getSnapshot();
    }

    /** Sets the object's timers to when they are due. */
    void rearm() {
        unarmed = false;
        long leave = ObjectState.NEVER;
        long dwell = ObjectState.NEVER;
        for (int visit = visits.first(object.slot); visit != Visits.NONE; visit = visits.next(visit)) {
            Edition edition = editionOf(visit);
            leave = Math.min(leave, leaveDue(visit, edition));
            dwell = Math.min(dwell, dwellDue(visit, edition));
        }
        leaves.set(object.slot, leave);
        dwells.set(object.slot, dwell);
    }

    /** The same without a look at the catalog, so they may be early. */
    void armEarly() {
        unarmed = false;
        long leave = ObjectState.NEVER;
        long dwell = ObjectState.NEVER;
        for (int visit = visits.first(object.slot); visit != Visits.NONE; visit = visits.next(visit)) {
            leave = Math.min(leave, awaySince(visit));
            if (visits.has(visit, Visits.DWELLS) && !visits.has(visit, Visits.DWELT)) {
                dwell = Math.min(dwell, visits.snapshot(visit));
            }
        }
        leaves.set(object.slot, leave);
        dwells.set(object.slot, dwell);
    }

    void disarm(int of) {
        leaves.set(of, ObjectState.NEVER);
        dwells.set(of, ObjectState.NEVER);
    }

    private void arm() {
        if (unarmed) {
            rearm();
        }
    }

    private void enter(Edition edition, Reason reason, long millis, int flags) {
        if (visits.first(object.slot) == Visits.NONE) {
            visits.setDownMicros(object.slot, exact ? fleet.downMicrosBefore(object.state.reported) : downMicros);
        }
        int late = snapshot < events.snapshot ? Visits.REBEGUN : 0;
        visits.setArrival(
                visits.add(object.slot, edition.fence),
                events.snapshot,
                events.count(),
                millis,
                flags | late | flagsOf(edition));
        write(edition, event(edition, Kind.ENTER, reason, new Sighting(object.state, millis)));
        unarmed = true;
    }

    private static int flagsOf(Edition edition) {
        return edition.dwellMicros == ObjectState.NEVER ? 0 : Visits.DWELLS;
    }

    private void leave(int visit, Edition edition, Reason reason, Sighting sighting) {
        writeLeave(visit, edition, reason, sighting);
        remove(visit);
    }

    private void remove(int visit) {
        visits.remove(visit);
        unarmed |= visits.first(object.slot) == Visits.NONE;
    }

    /** Whatever ends the wait of one that is outside, its leave describes the first report outside. */
    private void writeLeave(int visit, Edition edition, Reason reason, Sighting sighting) {
        Visits.Departure departure = exact ? visits.departure(visit) : null;
        write(
                visit,
                edition,
                departure == null
                        ? event(edition, Kind.LEAVE, reason, sighting)
                        : event(edition, Kind.LEAVE, departure.reason(), departure.sighting()));
    }

    private FenceEvent.Builder event(Edition edition, Kind kind, Reason reason, Sighting sighting) {
        return events.event(edition, fleet.id(object.slot), kind, reason, sighting);
    }

    /** Times come from the clocks of devices and of the cluster, but no visit may end before it began. */
    private void write(int visit, Edition edition, FenceEvent.Builder event) {
        long entered = visits.enteredMillis(visit);
        write(edition, event.setEntered(entered).setTime(exact ? Math.max(entered, event.getTime()) : event.getTime()));
    }

    private void write(Edition edition, FenceEvent.Builder event) {
        meter.add(Meter.TESTS_PER_EVENT);
        events.add(edition, event);
    }

    static long placeOf(ObjectState object) {
        return Place.of(object.lonE7, object.latE7);
    }

    /** The result is valid until the next call. */
    Hits findHolding(int lonE7, int latE7, boolean unfiltered) {
        candidates.clear();
        found.clear();
        lookahead.find(editions, lonE7, latE7, found);
        int tests = 0;
        for (int i = 0; i < found.size(); i++) {
            Edition edition = found.get(i, editions);
            if (edition.holdsAt(seen)) {
                tests++;
                if (object.contains(edition, lonE7, latE7)
                        && (unfiltered ? object.sharesSpace(edition) : object.matches(edition))) {
                    candidates.add(edition);
                }
            }
        }
        meter.add(tests);
        candidates.sort(editions);
        return candidates;
    }

    private Edition editionOf(int visit) {
        return Objects.requireNonNull(editions.of(visits.fence(visit), object.met));
    }
}
