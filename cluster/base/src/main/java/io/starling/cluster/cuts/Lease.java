package io.starling.cluster.cuts;

import io.starling.cluster.env.Silences;
import io.starling.cluster.port.Unready;
import io.starling.cluster.port.Unready.Cause;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.OwnMajority;
import io.starling.cluster.wire.View;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Whether a gateway may serve, and if not, why and since when. Exactness rests on read barriers; this only decides when
 * to stop waiting for one. One actor feeds it, and any thread may ask.
 *
 * <p>It runs for a term from a proof of a majority, which the cuts bring. Over long links that proof is old when it
 * arrives. Its way is then not counted, as far as the gateway has a newer proof of its own.
 */
public final class Lease {
    public static final long TERM_NANOS = Silences.LEASE_NANOS;

    /** Longer than a slow election, which must end no stream. */
    private static final long LASTING_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** After so long without a look the node itself has been paused, and the cuts may be waiting to be read. */
    private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /**
     * A cut's proof takes a poll, a beat that misses one commit and waits for the next, and must last for a third. The last
     * two are for a commit that is held up, as while lost voters are removed.
     */
    private static final int TRIPS_PER_PROOF = 7;

    private final LongSupplier clock;
    private volatile State state;

    private long awakeNanos;
    private long lookedNanos;

    /**
     * @param cut the newest that proves a majority
     * @param refusingNanos when it began to refuse, or will if nothing more is heard
     * @param unreadyNanos the same for being unready, which a drain is too
     */
    private record State(
            @Nullable View view,
            @Nullable Cut cut,
            @Nullable OwnMajority own,
            String cutOff,
            long refusingNanos,
            long unreadyNanos) {
        long majorityNanos() {
            long byCutNanos = cut == null ? 0 : cut.getAskedNanos() - cut.getMajorityAgeNanos();
            return own == null
                    ? byCutNanos
                    : byCutNanos
                            + Math.max(0, Math.min(own.getNanos() - byCutNanos, TRIPS_PER_PROOF * own.getTripNanos()));
        }

        Optional<Unready> unready(long nowNanos) {
            return view != null && view.getDraining()
                    ? because(Cause.DRAINING, "The node is being drained. Try another node.")
                    : refusal(nowNanos);
        }

        Optional<Unready> refusal(long nowNanos) {
            if (view == null) {
                return because(Cause.JOINING, "The node has not joined its cluster yet, or is still reading its disk.");
            } else if (!view.getStandby().isEmpty()) {
                return because(Cause.STANDING_BY, view.getStandby());
            } else if (!view.getOutage().isEmpty()) {
                return because(Cause.OUTAGE, view.getOutage());
            } else if (cut == null) {
                return because(Cause.NO_MAJORITY, "The node has not reached a majority of its cluster yet.");
            } else if (nowNanos - majorityNanos() > TERM_NANOS) {
                return because(
                        Cause.NO_MAJORITY,
                        "The node has not reached a majority of its cluster for "
                                + TimeUnit.NANOSECONDS.toMillis(nowNanos - majorityNanos()) + " ms. Try another node.");
            }
            return cutOff.isEmpty() ? Optional.empty() : because(Cause.CUT_OFF, cutOff);
        }

        private Optional<Unready> because(Cause cause, String reason) {
            return Optional.of(new Unready(cause, reason, unreadyNanos));
        }
    }

    public Lease(LongSupplier clock) {
        this.clock = clock;
        long now = clock.getAsLong();
        state = new State(null, null, null, "", now, now);
        awakeNanos = now;
        lookedNanos = now;
    }

    public void onView(View view) {
        moveTo(view, state.cut, state.own, state.cutOff);
    }

    public void onCut(Cut cut) {
        moveTo(state.view, cut.getFloor() != 0 ? cut : state.cut, state.own, cut.getCutOff());
    }

    public void onOwnMajority(OwnMajority own) {
        moveTo(state.view, state.cut, own, state.cutOff);
    }

    private void moveTo(@Nullable View view, @Nullable Cut cut, @Nullable OwnMajority own, String cutOff) {
        long now = clock.getAsLong();
        State before = state;
        var next = new State(
                view,
                cut,
                own,
                cutOff,
                before.refusal(now).isPresent() ? before.refusingNanos : now,
                before.unready(now).isPresent() ? before.unreadyNanos : now);
        long endNanos = next.majorityNanos() + TERM_NANOS;
        state = next.refusal(now).isPresent()
                ? next
                : new State(
                        view, cut, own, cutOff, endNanos, next.unready(now).isPresent() ? next.unreadyNanos : endNanos);
    }

    /** Why new callers should go elsewhere, or empty if the node is ready. */
    public Optional<Unready> unready(long nowNanos) {
        return state.unready(nowNanos);
    }

    /** Why it must refuse a write, which it may have to while it answers queries. */
    public Optional<String> refusalOfWrites(long nowNanos) {
        View view = state.view;
        return view != null && view.getAwaitsSecondDisk()
                ? Optional.of(Configuration.LACKS_SECOND_DISK)
                : refusal(nowNanos);
    }

    /** Why the gateway must refuse now, or empty if it may serve. */
    public Optional<String> refusal(long nowNanos) {
        return state.refusal(nowNanos).map(Unready::reason);
    }

    /** Why callers should be hung up on: the node stands by, or has been refusing for a while. Ask several times a second. */
    public synchronized Optional<String> lastingRefusal(long nowNanos) {
        awakeNanos = nowNanos - lookedNanos > PAUSE_NANOS ? nowNanos : awakeNanos;
        lookedNanos = nowNanos;
        State now = state;
        boolean lasts = Math.min(nowNanos - now.refusingNanos, nowNanos - awakeNanos) >= LASTING_NANOS;
        return now.refusal(nowNanos)
                .filter(refusal -> lasts || refusal.cause() == Cause.STANDING_BY)
                .map(Unready::reason);
    }
}
