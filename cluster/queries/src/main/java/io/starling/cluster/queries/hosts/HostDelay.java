package io.starling.cluster.queries.hosts;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.env.Silences;
import io.starling.cluster.timeline.Reported;
import io.starling.cluster.timeline.Timeline;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/** How late one host is, and whether it is later than another. A gateway judges its hosts by nothing else. */
public final class HostDelay {
    /** How much more than the grace a host may be later than a twin. */
    private static final long MARGIN_NANOS = MILLISECONDS.toNanos(50);

    private static final long GONE_NANOS = Silences.HOST_NANOS;

    /** In this time the memory of its lateness fades to about a third. */
    static final long MEMORY_NANOS = MILLISECONDS.toNanos(2000);

    private final Timeline timeline;
    private final Reported reported;
    private final LongUnaryOperator unconfirmedNanos;
    private final LongSupplier silenceOnFullLink;
    private long heardNanos;

    /** Since when the gateway has expected frames without a break, if it does. */
    private long expectedNanos;

    private boolean expected;
    private boolean lagging;
    private boolean onProbation;
    private long recentLateNanos;
    private long recentSilenceNanos;
    private long excusedSilenceNanos;
    private long usualLateNanos;
    private long usualBesidesOneNanos;
    private long reviewedNanos;

    /** @param unconfirmedNanos for how long, at a given time, the host has left orders unconfirmed */
    HostDelay(
            Timeline timeline,
            Reported reported,
            LongUnaryOperator unconfirmedNanos,
            LongSupplier silenceOnFullLink,
            long longAgoNanos) {
        this.silenceOnFullLink = silenceOnFullLink;
        this.timeline = timeline;
        this.reported = reported;
        this.unconfirmedNanos = unconfirmedNanos;
        heardNanos = longAgoNanos;
        reviewedNanos = longAgoNanos;
    }

    void onHeard(long nowNanos) {
        heardNanos = nowNanos;
    }

    /** Says whether the host should send a frame for each snapshot. */
    void expect(boolean frames, long nowNanos) {
        expectedNanos = expected ? expectedNanos : nowNanos;
        expected = frames;
    }

    long unheardNanos(long nowNanos) {
        return nowNanos - heardNanos;
    }

    /** The most that it can be behind: in speaking, in its snapshots, or in confirming orders. */
    long mostNanos(long nowNanos) {
        long lagNanos = timeline.lagNanos(reported.newest(), nowNanos);
        return Math.max(nowNanos - heardNanos, Math.max(lagNanos, unconfirmedNanos.applyAsLong(nowNanos)));
    }

    /** The same, counting only the time in which it should have spoken. */
    long overdueNanos(long nowNanos) {
        return expected ? Math.min(mostNanos(nowNanos), nowNanos - expectedNanos) : 0;
    }

    /** 0 if it is known to be on time. */
    public long lateNanos(long nowNanos) {
        return Math.max(0, mostNanos(nowNanos) - graceNanos());
    }

    /** Whether it has failed to speak, or to hear, for so many times the grace. */
    boolean isMute(int graces, long nowNanos) {
        return Math.max(silentNanos(nowNanos), unconfirmedNanos.applyAsLong(nowNanos)) > graces * graceNanos();
    }

    /**
     * Notes how late it is, at each review of the hosts.
     *
     * @param inTouchNanos since the gateway's last outage, in which every host looked late
     */
    void onReview(boolean isTrusted, long inTouchNanos, long nowNanos) {
        onProbation = !isTrusted;
        long overdueNanos = overdueNanos(nowNanos);
        lagging = overdueNanos > graceNanos() / 2;
        recentLateNanos = Math.min(inTouchNanos, remember(recentLateNanos, overdueNanos, nowNanos));
        recentSilenceNanos = remember(recentSilenceNanos, silentNanos(nowNanos), nowNanos);
        reviewedNanos = nowNanos;
    }

    private long remember(long recentNanos, long presentNanos, long nowNanos) {
        long fadedNanos = recentNanos - recentNanos * Math.min(MEMORY_NANOS, nowNanos - reviewedNanos) / MEMORY_NANOS;
        return Math.max(Math.min(MEMORY_NANOS, presentNanos - graceNanos()), fadedNanos);
    }

    long recentSilenceNanos() {
        return recentSilenceNanos;
    }

    /** The worst of the last seconds, or -1 if the gateway does not use the host. */
    long recentLateNanos() {
        return expected ? recentLateNanos : -1;
    }

    /**
     * Says how late most hosts have lately been. One that is on time just then has only been lucky.
     *
     * @param besidesOneNanos the same without the latest host, so that one which has gone does not excuse itself
     * @param silenceNanos how much longer than usual any host may be silent
     */
    void onUsual(long lateNanos, long besidesOneNanos, long silenceNanos) {
        excusedSilenceNanos = silenceNanos;
        usualLateNanos = lateNanos;
        usualBesidesOneNanos = besidesOneNanos;
    }

    /** Whether it had missed a cut or so at the last review. */
    boolean isLagging() {
        return lagging;
    }

    /**
     * The one test for taking parts off a host. The later this one is itself, or has lately been, the greater its lead
     * must be. So hosts that pause or fall behind in turn keep their parts. A host that still speaks has longer, since its
     * feed may be turning to another copy.
     */
    public boolean outruns(HostDelay other, long nowNanos) {
        long otherNanos = Math.max(other.silentNanos(nowNanos), other.overdueNanos(nowNanos) - graceNanos());
        // An outage that this one is over must not keep parts on a host that has gone.
        boolean gone = other.silentNanos(nowNanos)
                > graceNanos() + GONE_NANOS + 2 * Math.max(usualBesidesOneNanos, lateNanos(nowNanos));
        // On a full link the busiest host is late first, and its parts would take that with them.
        boolean sameLink =
                doubtNanos(nowNanos) > graceNanos() / 2 && other.silenceOnFullLink.getAsLong() < graceNanos();
        // A lost node makes the others late, by its feeds and its queries. But it does not make them silent.
        boolean aloneSilent = other.silentNanos(nowNanos)
                > Math.max(graceNanos() + MARGIN_NANOS, lateNanos(nowNanos)) + 2 * excusedSilenceNanos;
        // Nor does the lateness that its parts have brought elsewhere keep the rest of them on a host that was left.
        long luckNanos =
                other.onProbation ? 2 * Math.max(excusedSilenceNanos, lateNanos(nowNanos)) : doubtNanos(nowNanos);
        return gone || (!sameLink && (aloneSilent || otherNanos > graceNanos() + MARGIN_NANOS + luckNanos));
    }

    /** How much of its lead over another host may be luck. */
    long doubtNanos(long nowNanos) {
        return 2 * Math.max(Math.max(recentLateNanos, usualLateNanos), lateNanos(nowNanos));
    }

    long graceNanos() {
        return timeline.graceNanos();
    }

    long silentNanos(long nowNanos) {
        return expected ? Math.min(nowNanos - heardNanos, nowNanos - expectedNanos) : 0;
    }
}
