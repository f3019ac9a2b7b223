package io.starling.cluster.manager.members;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.CutNews;
import io.starling.cluster.wire.NodeRecord;
import java.util.List;

/**
 * The gateways that rest from their clients, since they kept holding back the proof of freshness. That moves no data and is
 * soon undone, so it takes less evidence than {@link Health} does.
 */
public final class Laggards {
    /** The others must have room for the clients, so only a gateway in so many may be away for any reason. One always may. */
    private static final int ONE_IN = 4;

    /** Gateways catch up one after another when an overload has ended. */
    private static final long CATCH_UP_NANOS = SECONDS.toNanos(2);

    private final Configuration configuration;
    private final Rests rests = new Rests();
    private long surveyedNanos;
    private long overloadedNanos;

    Laggards(Configuration configuration, long nowNanos) {
        this.configuration = configuration;
        overloadedNanos = nowNanos - CATCH_UP_NANOS;
    }

    /** While the cluster is behind with its work, a gateway's clients would only start their queries again elsewhere. */
    public void onOverload(long nowNanos) {
        overloadedNanos = nowNanos;
    }

    void survey(CutNews news, long nowNanos) {
        surveyedNanos = nowNanos;
        rests.forgetOld(nowNanos);
        if (news.hasOverloadedNanos() && news.getOverloadedNanos() - overloadedNanos > 0) {
            onOverload(news.getOverloadedNanos());
        }
        for (NodeRecord node : configuration.membersAmong(news.getLaggingList())) {
            if (isAway(node) || (hasRoom() && nowNanos - overloadedNanos >= CATCH_UP_NANOS)) {
                rests.impose(node.getPeer(), nowNanos);
            }
        }
    }

    public boolean rests(NodeRecord node) {
        return rests.holds(node.getPeer(), surveyedNanos);
    }

    /** Whether it has lagged again after two rests, so that its trouble is unlikely to pass. */
    public boolean keepsLagging(NodeRecord node) {
        return rests.hasRelapsedTwice(node.getPeer());
    }

    private boolean hasRoom() {
        List<NodeRecord> gateways = configuration.gateways();
        return gateways.stream().filter(this::isAway).count() < Math.max(1, gateways.size() / ONE_IN);
    }

    private boolean isAway(NodeRecord node) {
        return node.getDuty() != NodeRecord.Duty.LISTED || rests(node);
    }
}
