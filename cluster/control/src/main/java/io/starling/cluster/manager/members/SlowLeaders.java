package io.starling.cluster.manager.members;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.NodeRecord;

/**
 * Tells whether it is leading that makes a node slow, in which case a successor would fare no better. Each leader that gives
 * up for its slowness leaves in its record how slow it was. Those records last until some leader keeps up.
 */
final class SlowLeaders {
    /** One may have been slow by chance. */
    private static final int ENOUGH = 2;

    /** A new leader's mean delay takes seconds to rise. */
    private static final long KEPT_UP_NANOS = SECONDS.toNanos(16);

    private final Configuration configuration;
    private final String leader;
    private long lateNanos;
    private long delayNanos;
    private boolean hasKeptUp;

    SlowLeaders(Configuration configuration, String leader, long nowNanos) {
        this.configuration = configuration;
        this.leader = leader;
        lateNanos = nowNanos;
    }

    /** Takes how late this leader is, or 0 if it is like the other nodes. */
    void survey(long delayNanos, long nowNanos) {
        this.delayNanos = delayNanos;
        lateNanos = delayNanos > 0 ? nowNanos : lateNanos;
        hasKeptUp = nowNanos - lateNanos > KEPT_UP_NANOS;
    }

    /** Whether it is late, and others were about as late when they led. */
    boolean isLikeThoseBefore() {
        return delayNanos > 0
                && configuration.members().stream()
                                .filter(member -> !isLeader(member) && 2 * member.getLeadDelayNanos() >= delayNanos)
                                .count()
                        >= ENOUGH;
    }

    /** What the member's record should say, given the verdict on its health. */
    long delayOf(NodeRecord member, NodeRecord.Health verdict) {
        if (isLeader(member) && verdict == NodeRecord.Health.SLOW && member.getHealth() != verdict) {
            return delayNanos;
        }
        return hasKeptUp ? 0 : member.getLeadDelayNanos();
    }

    private boolean isLeader(NodeRecord member) {
        return Configuration.name(member).equals(leader);
    }
}
