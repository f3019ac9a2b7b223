package io.starling.cluster.timeline;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.google.common.math.LongMath;
import io.starling.api.v1.StaleCause;
import io.starling.cluster.cuts.Lease;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Freshness;
import io.starling.cluster.follows.Follows;
import io.starling.cluster.spaces.Accounts;
import io.starling.cluster.wire.ClearTimes;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.Unlisted;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.math.RoundingMode;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** What the cuts say of a snapshot: how far it is behind the newest, and how old the writes are that it may lack. */
public final class Timeline implements Follows.Cuts {

    private static final long UNKNOWN_AGE_NANOS = TimeUnit.DAYS.toNanos(1);
    private static final long LEAST_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(60);
    private static final int KEPT_CUTS = 512;

    public final Lease lease;
    public final Accounts spaces;
    public final LateLists lists;

    private final Env env;

    // For each recent cut: its snapshot, when it arrived, up to what time it covers all writes and all queues, and is
    // clear.
    private final LongArrayList snapshots = new LongArrayList();
    private final LongArrayList arrivedNanos = new LongArrayList();
    private final LongArrayList coveredNanos = new LongArrayList();
    private final ObjectArrayList<Watermarks> watermarks = new ObjectArrayList<>();
    private final ObjectArrayList<ClearCut> clear = new ObjectArrayList<>();

    private Map<Integer, String> sourcesBehind = Map.of();
    private ClearTimes newestClear = ClearTimes.getDefaultInstance();

    /** A time has gone back of late, behind what pongs may have said. */
    private long pongsMisleadUntilNanos;

    /** Since when hosts have reported a snapshot, with no cut coming after that. */
    private OptionalLong passedNanos = OptionalLong.empty();

    private long newestReported;
    /** The newest cut was made after this time. */
    private long askedNanos;

    /** Earlier snapshots may lack overdue writes of which no leader has told. */
    private long warnedBefore;

    private long roundNanos;

    public Timeline(Env env, Accounts spaces) {
        this(env, spaces, 1);
    }

    /** For one of so many actors of a node. */
    public Timeline(Env env, Accounts spaces, int actors) {
        this.spaces = spaces;
        this.env = env;
        pongsMisleadUntilNanos = env.nanos();
        lease = new Lease(env::nanos);
        lists = new LateLists(env, this, actors);
    }

    public void onCut(Cut cut) {
        lease.onCut(cut);
        passedNanos = OptionalLong.empty();
        askedNanos = cut.getFloor() != 0 ? cut.getAskedNanos() : env.nanos() - UNKNOWN_AGE_NANOS;
        if (snapshots.size() == KEPT_CUTS) {
            snapshots.removeElements(0, KEPT_CUTS / 2);
            arrivedNanos.removeElements(0, KEPT_CUTS / 2);
            coveredNanos.removeElements(0, KEPT_CUTS / 2);
            watermarks.removeElements(0, KEPT_CUTS / 2);
            clear.removeElements(0, KEPT_CUTS / 2);
        }
        if (!snapshots.isEmpty()) {
            long gapNanos = MICROSECONDS.toNanos(cut.getSnapshot() - snapshots.getLong(snapshots.size() - 1));
            roundNanos += (Math.min(gapNanos, LEAST_GRACE_NANOS) - roundNanos) / 16;
        }
        snapshots.add(cut.getSnapshot());
        arrivedNanos.add(env.nanos());
        coveredNanos.add(cut.hasCoveredNanos() ? cut.getCoveredNanos() : env.nanos() - UNKNOWN_AGE_NANOS);
        watermarks.add(new Watermarks(cut.getWatermarkFrom(), Map.copyOf(cut.getWatermarkNanosMap())));
        sourcesBehind = cut.getSourcesBehindMap();
        onClear(cut.getClear());
        lists.onCut(cut.getSnapshot(), cut.getClear());
    }

    /** A node that returns may tell of writes from before cuts that were clear without it. */
    private void onClear(ClearTimes times) {
        newestClear = times;
        var newest = new ClearCut(times);
        int last = clear.size() - 1;
        for (int earlier = last; earlier >= 0; earlier--) {
            long fallNanos = clear.get(earlier).lowerTo(newest);
            boolean fell = clear.get(earlier).lowerUnlistedTo(newest);
            if (fallNanos > Freshness.PROMISED_NANOS - Freshness.STALE_NANOS) {
                pongsMisleadUntilNanos = env.nanos() + 2 * Freshness.PROMISED_NANOS;
            } else if (fallNanos == 0 && !fell) {
                break;
            }
        }
        if (last >= 0 && snapshots.getLong(snapshots.size() - 2) == times.getFrom()) {
            clear.set(last, new ClearCut(times));
        }
        clear.add(newest);
    }

    /** The cut has every live write of the space that was tried longer ago than this. */
    private long clearAgeNanos(int space, int cut, long nowNanos) {
        return nowNanos - clear.get(cut).nanos(spaces.nameOf(space));
    }

    public void onReported(long snapshot) {
        newestReported = Math.max(newestReported, snapshot);
        if (passedNanos.isEmpty() && !snapshots.isEmpty() && snapshot > snapshots.topLong()) {
            passedNanos = OptionalLong.of(env.nanos());
        }
    }

    /** Pongs cannot show that in time, since those of all gateways wait for the writes that are stuck at this one. */
    public boolean isOutOfTouch(long nowNanos) {
        return nowNanos - passedNanos.orElse(nowNanos) > 2 * LEAST_GRACE_NANOS;
    }

    /** The newest snapshot that any host has reported. */
    public long newestReported() {
        return newestReported;
    }

    /** The newest snapshot that the gateway has heard of, in a cut or from a host. */
    @Override
    public long newest() {
        return Math.max(newestReported, snapshots.isEmpty() ? 0 : snapshots.getLong(snapshots.size() - 1));
    }

    /** A host that is no later than this is on time. Where cuts are far apart, it is two rounds and a half. */
    public long graceNanos() {
        return Math.min(2 * LEAST_GRACE_NANOS, Math.max(LEAST_GRACE_NANOS, 5 * roundNanos / 2));
    }

    @Override
    public long lagNanos(long snapshot, long nowNanos) {
        int later = cutsThrough(snapshot);
        return later == snapshots.size() ? 0 : nowNanos - arrivedNanos.getLong(later);
    }

    /** The snapshot holds every write that reached a gateway longer ago than this. */
    public long ageNanos(long snapshot, long nowNanos) {
        int cuts = cutsThrough(snapshot);
        return cuts == 0 ? UNKNOWN_AGE_NANOS : nowNanos - coveredNanos.getLong(cuts - 1);
    }

    /**
     * Pings that had arrived by this time get their pong with the snapshot. A subscriber counts freshness from its ping, so
     * the pong also waits for the sources and for the retries of failed writes, unless the ping is so old that it can make nothing fresh.
     */
    public long answersPingsThrough(int space, long snapshot, long nowNanos) {
        return answersPingsThrough(space, snapshot, strict(nowNanos), nowNanos);
    }

    /** The same for a pong that passes the listed writes which are due. */
    public long answersPingsThrough(int space, long snapshot, Leave leave, long nowNanos) {
        int cut = cutsThrough(snapshot) - 1;
        long sourcesNanos = cut < 0
                ? 0
                : Math.max(
                        nowNanos - watermarkNanos(space, cut), nowNanos - watermarkNanos(space, snapshots.size() - 1));
        long ageNanos = ageNanos(snapshot, nowNanos);
        long triedNanos = cut < 0 ? 0 : clearAgeNanos(space, cut, nowNanos);
        if (cut >= 0 && leave.covers(snapshot)) {
            triedNanos =
                    Math.min(triedNanos, Math.max(unlistedAgeNanos(space, cut, nowNanos), nowNanos - leave.dueNanos()));
        }
        long awaitedNanos = Math.max(sourcesNanos, triedNanos);
        return nowNanos - Math.max(ageNanos, Math.min(awaitedNanos, Freshness.PROMISED_NANOS));
    }

    /** How long before its question a write may have come that an answer lacks, which has all up to that time. */
    public static int missingMillis(long askedNanos, long throughNanos) {
        long nanos = Math.max(0, Math.min(askedNanos - throughNanos, Freshness.PROMISED_NANOS));
        return (int) LongMath.divide(nanos, TimeUnit.MILLISECONDS.toNanos(1), RoundingMode.CEILING);
    }

    /** For a reader that does not look at the lists. */
    public boolean isStale(int space, long snapshot, long nowNanos) {
        return isStale(space, snapshot, strict(nowNanos), nowNanos);
    }

    /** Whether all results at the snapshot are stale. If not, those that a due spot touches may be. */
    public boolean isStale(int space, long snapshot, Leave leave, long nowNanos) {
        return spaces.mayBeDeleted(space, nowNanos)
                || !isFresh(space, cutsThrough(snapshot) - 1, snapshot, leave, nowNanos)
                || lease.refusal(nowNanos).isPresent();
    }

    /** Why all results at the snapshot are stale. */
    public StaleCause whyStale(int space, long snapshot, long nowNanos) {
        int newest = snapshots.size() - 1;
        if (newest < 0 || lease.refusal(nowNanos).isPresent() || spaces.mayBeDeleted(space, nowNanos)) {
            return Causes.CUT_OFF;
        }
        // What has only aged with the cuts, or with the snapshot, is neither a writer's doing nor a source's.
        long cutNanos = newestClear.getMadeNanos();
        Unlisted unlisted = newestClear.getUnlistedOrDefault(spaces.nameOf(space), Unlisted.getDefaultInstance());
        long writeNanos = cutNanos - clear.top().nanos(spaces.nameOf(space));
        long sourceNanos = cutNanos - watermarkNanos(space, newest);
        long lateNanos = Math.max(ageNanos(snapshot, nowNanos), nowNanos - newestClear.getNanos());
        if (sourceNanos > Math.max(Freshness.PROMISED_NANOS / 2, lateNanos)) {
            return Causes.source(sourcesBehind.getOrDefault(space, ""));
        } else if (lateNanos > Freshness.STALE_NANOS && writeNanos <= lateNanos) {
            return Causes.LATE;
        }
        return lacksWritesBefore(space, snapshot, nowNanos - Freshness.PROMISED_NANOS / 2) || snapshot < warnedBefore
                ? Causes.write(unlisted.getSender(), "")
                : watermarks.top().nanos.containsKey(space)
                        ? Causes.source(sourcesBehind.getOrDefault(space, ""))
                        : Causes.LATE;
    }

    /** Whether the snapshot may lack a write that was tried before this time. If not, no spot counts for it. */
    public boolean lacksWritesBefore(int space, long snapshot, long nanos) {
        int cut = cutsThrough(snapshot) - 1;
        return cut < 0 || clearAgeNanos(space, cut, nanos) > 0;
    }

    /** Whether the newest cut has, or lists, every write that was tried before this time. */
    public boolean listsWritesBefore(int space, long nanos) {
        return !clear.isEmpty() && unlistedAgeNanos(space, clear.size() - 1, nanos) <= 0;
    }

    /** The latest time of which {@link #listsWritesBefore} holds. There must have been a cut. */
    public long listsWritesThrough(int space, long nowNanos) {
        return nowNanos - unlistedAgeNanos(space, clear.size() - 1, nowNanos);
    }

    /** Takes the time before which writes count, which is no earlier than {@link #strict} has it. */
    public Leave leave(int space, long dueNanos, long nowNanos) {
        return lists.leave(spaces.nameOf(space), space, dueNanos, nowNanos);
    }

    public static Leave strict(long nowNanos) {
        return Leave.none(nowNanos - Freshness.STALE_NANOS);
    }

    private long unlistedAgeNanos(int space, int cut, long nowNanos) {
        return nowNanos - clear.get(cut).unlistedNanos(spaces.nameOf(space));
    }

    /** Whether cuts come in time, and say that even their own snapshot is stale. All gateways get the same cuts. */
    public boolean isStaleEverywhere(int space, long nowNanos) {
        return !snapshots.isEmpty()
                && nowNanos - askedNanos < Freshness.STALE_NANOS
                && !isFresh(space, snapshots.size() - 1, snapshots.topLong(), strict(askedNanos), askedNanos)
                && lease.refusal(nowNanos).isEmpty();
    }

    /** Whether even the newest cut lacks writes. Then no choice of hosts makes any result fresh. */
    public boolean lacksWrites(long nowNanos) {
        return !snapshots.isEmpty()
                && (hasOverdueWrites() || nowNanos - coveredNanos.topLong() > Freshness.STALE_NANOS);
    }

    /** Snapshots before this one are too old to be fresh, unless it is no later than the oldest that the caller cares for. */
    public long freshFrom(int space, Leave leave, long oldest, long nowNanos) {
        int cuts = cutsThrough(leave.through());
        int cut = cuts;
        while (cut > 0
                && (cut == cuts || snapshots.getLong(cut) > oldest)
                && isFresh(space, cut - 1, snapshots.getLong(cut - 1), leave, nowNanos)) {
            cut--;
        }
        return cut == cuts ? Long.MAX_VALUE : snapshots.getLong(cut);
    }

    public boolean haveCutsStopped(long nowNanos) {
        return snapshots.isEmpty() || nowNanos - arrivedNanos.topLong() > graceNanos();
    }

    /** Every snapshot so far may lack an overdue write. Returns whether that is news. */
    public boolean markAllStale() {
        long before = warnedBefore;
        warnedBefore = Math.max(before, newest() + 1);
        return warnedBefore > before;
    }

    /** Earlier snapshots are stale at every gateway, even at one that cannot say so any more. */
    public long staleBefore(int space) {
        int first = pongsMisleadUntilNanos - env.nanos() > 0 ? 0 : snapshots.size();
        for (int cut = snapshots.size() - 1; cut >= first; cut--) {
            if (clearAgeNanos(space, cut, newestClear.getMadeNanos()) > Freshness.STALE_NANOS) {
                return Math.max(warnedBefore, snapshots.getLong(cut));
            }
        }
        return warnedBefore;
    }

    /** Whether overload or a fault has made some live write late, and with it a whole space stale. */
    public boolean hasOverdueWrites() {
        return newestClear.getOverdue() && !newestClear.getAllListed();
    }

    /** The newest watermark counts too, since a source that was registered later may have been behind already. */
    private boolean isFresh(int space, int cut, long snapshot, Leave leave, long nowNanos) {
        return cut >= 0
                && snapshots.getLong(cut) >= warnedBefore
                && nowNanos - coveredNanos.getLong(cut) <= Freshness.STALE_NANOS
                && (leave.covers(snapshot)
                        ? unlistedAgeNanos(space, cut, nowNanos) <= Freshness.STALE_NANOS
                        : clearAgeNanos(space, cut, nowNanos)
                                <= (snapshot < leave.since()
                                        ? Freshness.STALE_NANOS
                                        : Math.min(Freshness.STALE_NANOS, nowNanos - leave.dueNanos())))
                && nowNanos - watermarkNanos(space, cut) <= Freshness.PROMISED_NANOS
                && nowNanos - watermarkNanos(space, snapshots.size() - 1) <= Freshness.PROMISED_NANOS;
    }

    /** A cut's watermark holds for the snapshot before it too. A space without sources is as fresh as the cut. */
    private long watermarkNanos(int space, int cut) {
        long own = watermarks.get(cut).nanosOr(space, arrivedNanos.getLong(cut));
        boolean followed = cut + 1 < watermarks.size() && watermarks.get(cut + 1).from == snapshots.getLong(cut);
        return followed ? watermarks.get(cut + 1).nanosOr(space, own) : own;
    }

    /** A cut's, by space. Each look at an empty map of the message itself would make garbage. */
    private record Watermarks(long from, Map<Integer, Long> nanos) {
        long nanosOr(int space, long otherwise) {
            return nanos.isEmpty() ? otherwise : nanos.getOrDefault(space, otherwise);
        }
    }

    private int cutsThrough(long snapshot) {
        return Reported.countThrough(snapshots, snapshot);
    }
}
