package io.starling.cluster.queries.streams;

import com.google.protobuf.UnsafeByteOperations;
import io.starling.api.v1.Progress;
import io.starling.api.v1.StaleCause;
import io.starling.cluster.env.Freshness;
import io.starling.cluster.timeline.Causes;
import io.starling.cluster.timeline.Leave;
import io.starling.cluster.timeline.Spot;
import io.starling.cluster.timeline.Spots;
import io.starling.cluster.timeline.Timeline;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.BitSet;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What one stream calls stale for the writes that its snapshots or its centres lack, and which of those writes its pongs therefore pass. */
final class Staleness {
    /** From this age of a listed write on, the stream keeps track of what it touches, and its pongs may pass it. */
    private static final long WATCHED_NANOS = Freshness.PROMISED_NANOS / 2;

    /** It stops so long after the last such write, or after all have turned stale anyway. */
    private static final long LINGER_NANOS = 2 * Freshness.PROMISED_NANOS;

    /** After its searches have been too dear, all results count as touched for so long. */
    private static final long RESPITE_NANOS = 4 * Freshness.PROMISED_NANOS;

    private static final int CAUSE_SAMPLES = 64;

    final Pings pings = new Pings();
    final Trails trails;

    /** Its progress names a query in {@code except} only once, and its usual pong holds on all streams. */
    boolean eager;

    private final Timeline timeline;
    private final int space;
    private final boolean showsIds;

    /** The queries of which the subscriber has had a result, as far as that is known. */
    private final BitSet shown = new BitSet(0);

    /** Those that it takes to be stale for a spot, or for their centres. */
    private final BitSet told = new BitSet(0);

    private @Nullable Touches touches;
    private @Nullable Leave leave;
    private long watchedNanos;
    private long newestSent;
    private int awaitingWrites;

    /** Those that have had a whole result, which may not have left yet. */
    private BitSet answered = new BitSet(0);

    private OptionalLong spentNanos = OptionalLong.empty();

    Staleness(Timeline timeline, Trails trails, int space, boolean showsIds) {
        this.trails = trails;
        this.timeline = timeline;
        this.space = space;
        this.showsIds = showsIds;
    }

    void onReach(int number) {
        if (touches != null) {
            touches.onReach(number);
        }
    }

    void onRecentred(int number) {
        if (touches != null) {
            touches.onRecentred(number);
        }
    }

    void forget(int number) {
        if (touches != null) {
            touches.forget(number);
            shown.clear(number);
        }
        told.clear(number);
    }

    /** If so, the stream should leave this turn out. */
    boolean pauses(long nowNanos) {
        return touches != null && touches.pauses(nowNanos);
    }

    /** Begins a turn of the stream. Returns whether a query has turned stale at this snapshot, so that progress is due. */
    boolean review(Reaches reaches, long snapshot, long nowNanos) {
        answered = reaches.answered;
        reviewSpots(reaches, snapshot, nowNanos);
        if (!trails.isEmpty()) {
            reviewCentres(snapshot, nowNanos);
        }
        if (!marksAny()) {
            return false;
        }
        BitSet newly = marked(snapshot);
        newly.or(trailing(snapshot));
        newly.andNot(told);
        return !newly.isEmpty() && !areAllStale(snapshot, nowNanos);
    }

    /** A centre counts as late sooner than it must if that saves the subscriber's pong, and with it all other queries. */
    private void reviewCentres(long snapshot, long nowNanos) {
        Leave present = leave(nowNanos);
        OptionalLong pingNanos = pings.firstSince(nowNanos - Freshness.GRACE_NANOS);
        if (pingNanos.isPresent()
                && timeline.answersPingsThrough(space, snapshot, present, nowNanos) - pingNanos.getAsLong() >= 0) {
            trails.pass(pingNanos.getAsLong());
        }
        trails.review(present, this::touchedAt, nowNanos);
    }

    private void reviewSpots(Reaches reaches, long snapshot, long nowNanos) {
        Spots spots = timeline.lists.spotsOf(space);
        boolean isNeeded = spots != null
                && (spots.hasAnyBefore(nowNanos - WATCHED_NANOS)
                        // A write that could change no result has no spot.
                        || timeline.lacksWritesBefore(space, timeline.newest(), nowNanos - WATCHED_NANOS))
                && timeline.listsWritesBefore(space, nowNanos - Freshness.STALE_NANOS)
                && (snapshot == 0 || timeline.ageNanos(snapshot, nowNanos) <= Freshness.STALE_NANOS);
        watchedNanos = isNeeded ? nowNanos : watchedNanos;
        if (touches != null && (!touches.spots.equals(spots) || nowNanos - watchedNanos > LINGER_NANOS)) {
            stopWatching();
        }
        if (touches == null && spots != null && isNeeded && !wasSpentWithin(RESPITE_NANOS, nowNanos)) {
            touches = new Touches(spots, reaches, timeline.newestReported(), nowNanos);
            shown.clear();
            shown.or(reaches.answered);
        }
        if (touches == null) {
            return;
        }
        touches.review(nowNanos);
        if (touches.isSpent()) {
            stopWatching();
            spentNanos = OptionalLong.of(nowNanos);
            return;
        }
        leave = nextLeave(touches, nowNanos);
    }

    private void stopWatching() {
        touches = null;
        leave = null;
    }

    /**
     * While all spots count anyway, pongs wait for none. A younger one counts sooner than it must if the subscriber's pong would
     * otherwise get too old, since then all would be stale.
     */
    private Leave nextLeave(Touches all, long nowNanos) {
        long from = all.from;
        Leave least =
                timeline.leave(space, leave(nowNanos).dueNanos(), nowNanos).startingAt(from);
        long pingNanos = (all.spots.hasAnySince(least.dueNanos())
                        ? pings.firstSince(nowNanos - Freshness.GRACE_NANOS)
                        : pings.lastBy(timeline.listsWritesThrough(space, nowNanos)))
                .orElse(least.dueNanos());
        if (pingNanos - least.dueNanos() <= 0 || !timeline.listsWritesBefore(space, pingNanos)) {
            return least;
        }
        Leave sooner = timeline.leave(space, pingNanos, nowNanos).startingAt(from);
        return sooner.from() == least.from() && least.covers(newestSent) ? sooner : least;
    }

    Leave leave(long nowNanos) {
        Leave strict = Timeline.strict(nowNanos);
        if (leave == null) {
            return strict;
        }
        return leave.dueNanos() - strict.dueNanos() >= 0
                ? leave
                : new Leave(strict.dueNanos(), leave.from(), leave.through());
    }

    /** Later results wait for the lists. */
    long sendsThrough() {
        return leave == null ? Leave.ENDLESS : leave.through();
    }

    boolean areAllStale(long snapshot, long nowNanos) {
        // Its last pongs may have passed writes whose queries it can no longer name, and the subscriber trusts those
        // for so long.
        return wasSpentWithin(Freshness.PROMISED_NANOS, nowNanos)
                || timeline.isStale(space, snapshot, leave(nowNanos), nowNanos);
    }

    /** When a frame that is fresh now may lack a late write that it has not named. A pong for it would be trusted just as long. */
    long deadlineNanos(long snapshot, long nowNanos) {
        return trails.answersPingsThrough(snapshot, leave(nowNanos), nowNanos) + Freshness.PROMISED_NANOS;
    }

    private boolean wasSpentWithin(long nanos, long nowNanos) {
        return spentNanos.isPresent() && nowNanos - spentNanos.getAsLong() < nanos;
    }

    /** If not, results need not be shown to {@link #onResult}. */
    boolean marksAny() {
        return touches != null || trails.hasLate() || !told.isEmpty();
    }

    /** So many of the marked ones were stale for spots at the last progress. */
    int awaitingWrites() {
        return awaitingWrites;
    }

    int markedQueries() {
        return told.cardinality();
    }

    void onSent(long snapshot) {
        newestSent = Math.max(newestSent, snapshot);
    }

    /** Takes a result that leaves. Returns why it is stale by itself, or null. */
    @Nullable
    StaleCause onResult(int number, long snapshot, boolean mayNameId) {
        shown.set(number);
        Spot spot = touches == null || leave == null ? null : touches.spotOf(number, snapshot, leave.dueNanos());
        if (spot != null && counts(snapshot)) {
            return Causes.write(spot, showsIds && mayNameId);
        } else if (trails.isLate(number, snapshot)) {
            return Causes.LATE;
        }
        told.clear(number);
        return null;
    }

    /** For an operator: why the subscriber takes the query to be stale by itself. */
    Optional<StaleCause> causeOf(int number, long snapshot) {
        if (!told.get(number)) {
            return Optional.empty();
        }
        Spot spot = touches == null || leave == null ? null : touches.spotOf(number, snapshot, leave.dueNanos());
        return spot != null
                ? Optional.of(Causes.write(spot, true))
                : Optional.of(Causes.LATE).filter(late -> trails.isLate(number, snapshot));
    }

    /** Adds the pongs, and the queries that are stale for spots or centres. It says whether all are, and has the cause of any others. */
    void finish(Progress.Builder progress, int otherwiseStale, long nowNanos) {
        long snapshot = progress.getSnapshot();
        trails.onSentThrough(snapshot);
        addPongs(progress, nowNanos);
        if (!marksAny() || progress.getStale()) {
            told.clear();
            return;
        }
        BitSet marked = marked(snapshot);
        BitSet trailing = trailing(snapshot);
        trailing.andNot(marked);
        awaitingWrites = marked.cardinality();
        if (awaitingWrites >= Math.max(1, Math.max(otherwiseStale, trailing.cardinality()))) {
            progress.setStaleBecause(commonestCause(marked, snapshot));
        } else if (trailing.cardinality() > otherwiseStale) {
            progress.setStaleBecause(Causes.LATE);
        }
        marked.or(trailing);
        except(progress.setAwaitingWrites(awaitingWrites), marked);
    }

    private void addPongs(Progress.Builder progress, long nowNanos) {
        long snapshot = progress.getSnapshot();
        long own = pings.newestBy(trails.answersPingsThrough(snapshot, Timeline.strict(nowNanos), nowNanos));
        if (leave != null && leave.covers(newestSent) && !progress.getStale()) {
            own = Math.max(own, pings.newestBy(trails.answersPingsThrough(snapshot, leave, nowNanos)));
        }
        long usual = pings.pong(timeline.answersPingsThrough(space, snapshot, nowNanos));
        if (!eager) {
            progress.setPong(own);
            return;
        }
        // Its subscriber compares the usual pongs of its gateways, so those wait for no centre.
        progress.setPong(usual).setLocalPong(own > usual ? own : 0);
        if (!trails.isEmpty()) {
            progress.setCenterPong(own);
        }
    }

    private void except(Progress.Builder progress, BitSet marked) {
        BitSet named = (BitSet) marked.clone();
        progress.getExceptList().forEach(named::clear);
        if (eager && !marked.isEmpty()) {
            named.andNot(told);
            BitSet behind = BitSet.valueOf(progress.getBehind().asReadOnlyByteBuffer());
            behind.or(marked);
            progress.setBehind(UnsafeByteOperations.unsafeWrap(behind.toByteArray()));
        }
        named.stream().forEach(progress::addExcept);
        told.clear();
        told.or(marked);
    }

    /** That of a write of the sender who has the most, in a sample. */
    private StaleCause commonestCause(BitSet marked, long snapshot) {
        Touches all = Objects.requireNonNull(touches);
        long dueNanos = Objects.requireNonNull(leave).dueNanos();
        var counts = new Object2IntOpenHashMap<String>();
        Spot commonest = null;
        int step = marked.cardinality() <= CAUSE_SAMPLES ? 1 : marked.length() / CAUSE_SAMPLES;
        for (int number = marked.nextSetBit(0); number >= 0; number = marked.nextSetBit(number + step)) {
            Spot spot = Objects.requireNonNull(all.spotOf(number, snapshot, dueNanos));
            int count = counts.addTo(spot.sender, 1) + 1;
            commonest = commonest == null || count > counts.getInt(commonest.sender) ? spot : commonest;
        }
        return Causes.write(Objects.requireNonNull(commonest), showsIds);
    }

    private BitSet marked(long snapshot) {
        BitSet marked = touchedAt(snapshot);
        marked.and(shown);
        return marked;
    }

    private BitSet touchedAt(long snapshot) {
        return touches == null || leave == null || !counts(snapshot)
                ? new BitSet(0)
                : touches.at(snapshot, leave.dueNanos());
    }

    private BitSet trailing(long snapshot) {
        BitSet trailing = trails.lateAt(snapshot);
        trailing.and(answered);
        return trailing;
    }

    private boolean counts(long snapshot) {
        return leave != null && timeline.lacksWritesBefore(space, snapshot, leave.dueNanos());
    }
}
