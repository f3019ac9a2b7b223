package io.starling.cluster.manager.members;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.CutNews;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Peer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The nodes that must close their ports, since they are slow and keep all results stale. To unlist one leads only the client
 * libraries past it, and results still wait for its word. Callers who know no other node lose their service, so this is the last
 * resort, and is taken only if it leaves nobody else to wait for.
 */
final class Withdrawals {
    /** Of harm by a node that is heard too late, whether or not it has callers. */
    private static final long PATIENCE_NANOS = SECONDS.toNanos(1);

    /** One that merely lags has so many times as long, since it may be well once its clients have left. */
    private static final int LAGGING_PARTS = 3;

    /** Harm fades by a part in so many of the time without it. */
    private static final int FADING_PARTS = 4;

    private static final long FAR_NANOS = MILLISECONDS.toNanos(200);

    /** A pause of the leader counts as no longer. */
    private static final long LONGEST_STEP_NANOS = MILLISECONDS.toNanos(200);

    private final Configuration configuration;
    private final Roll roll;
    private final Overload overload;
    private final Rests rests = new Rests();
    private final Map<Peer, Long> harmNanos = new HashMap<>();
    private CutNews news = CutNews.getDefaultInstance();
    private long allowanceNanos;
    private long surveyedNanos;

    Withdrawals(Configuration configuration, Roll roll, Overload overload, long nowNanos) {
        this.configuration = configuration;
        this.roll = roll;
        this.overload = overload;
        surveyedNanos = nowNanos;
        configuration.members().stream()
                .filter(NodeRecord::getWithdrawn)
                .forEach(member -> rests.inherit(member.getPeer(), 0, true, nowNanos));
    }

    /** @param allowanceNanos how much longer than usual a round trip may take without standing out */
    void survey(CutNews news, long allowanceNanos, long nowNanos) {
        this.news = news;
        this.allowanceNanos = allowanceNanos;
        long stepNanos = Math.min(LONGEST_STEP_NANOS, nowNanos - surveyedNanos);
        surveyedNanos = nowNanos;
        rests.forgetOld(nowNanos);
        long fadedNanos = stepNanos / FADING_PARTS;
        harmNanos.replaceAll((node, nanos) -> nanos - fadedNanos);
        harmNanos.values().removeIf(nanos -> nanos <= 0);
        for (NodeRecord node : configuration.membersAmong(news.getRefusingList())) {
            if (!overload.holds() && !node.getWithdrawn() && isSlow(node) && othersSuffice(node)) {
                long addedNanos = fadedNanos + (isHeardLate(node) ? stepNanos : stepNanos / LAGGING_PARTS);
                if (harmNanos.merge(node.getPeer(), addedNanos, Long::sum) >= PATIENCE_NANOS) {
                    harmNanos.remove(node.getPeer());
                    rests.impose(node.getPeer(), nowNanos);
                }
            }
        }
    }

    boolean includes(NodeRecord node) {
        return (rests.holds(node.getPeer(), surveyedNanos) || (node.getWithdrawn() && isSlow(node)))
                && configuration.gateways().stream().anyMatch(other -> servesInPlaceOf(node, other));
    }

    private boolean isSlow(NodeRecord node) {
        return isHeardLate(node) || news.getLaggingList().contains(Configuration.name(node));
    }

    private boolean isHeardLate(NodeRecord node) {
        return news.getTrailingList().contains(Configuration.name(node))
                || roll.of(node)
                        .filter(contact -> contact.lastingTripNanos() > FAR_NANOS + allowanceNanos)
                        .isPresent();
    }

    /** Whether few enough gateways are out or make results stale, or else few enough of all the nodes with a port. */
    private boolean othersSuffice(NodeRecord node) {
        List<NodeRecord> peers = Configuration.isGateway(node)
                ? configuration.gateways()
                : configuration.members().stream()
                        .filter(member -> !member.getApi().isEmpty())
                        .toList();
        long out = peers.stream()
                .filter(peer -> peer.getWithdrawn() || news.getRefusingList().contains(Configuration.name(peer)))
                .count();
        return out <= Laggards.mostAwayOf(peers);
    }

    /** One that is silent is most likely back before the node could have opened. */
    private static boolean servesInPlaceOf(NodeRecord node, NodeRecord other) {
        boolean serves = other.getDuty() == NodeRecord.Duty.LISTED && other.getHealth() != NodeRecord.Health.SILENT;
        return !other.getPeer().equals(node.getPeer()) && !other.getWithdrawn() && (serves || node.getWithdrawn());
    }
}
