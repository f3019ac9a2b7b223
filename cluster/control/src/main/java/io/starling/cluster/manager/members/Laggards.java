package io.starling.cluster.manager.members;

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

    private final Configuration configuration;
    private final Overload overload;
    private final Rests rests = new Rests();
    private long surveyedNanos;

    Laggards(Configuration configuration, Overload overload) {
        this.configuration = configuration;
        this.overload = overload;
    }

    void survey(CutNews news, long nowNanos) {
        surveyedNanos = nowNanos;
        rests.forgetOld(nowNanos);
        for (NodeRecord node : configuration.membersAmong(news.getLaggingList())) {
            if (isAway(node) || (hasRoom() && !overload.holds())) {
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
        return configuration.gateways().stream().filter(this::isAway).count() < mostAwayOf(configuration.gateways());
    }

    static int mostAwayOf(List<NodeRecord> nodes) {
        return Math.max(1, nodes.size() / ONE_IN);
    }

    private boolean isAway(NodeRecord node) {
        return node.getDuty() != NodeRecord.Duty.LISTED || rests(node);
    }
}
