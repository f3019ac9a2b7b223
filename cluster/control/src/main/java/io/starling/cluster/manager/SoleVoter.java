package io.starling.cluster.manager;

import io.starling.cluster.env.Notes;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.CutNews;
import io.starling.cluster.wire.LedgerReport;
import io.starling.cluster.wire.Shard;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.LoggerFactory;

/**
 * Keeps a cluster's only voter from starting a second history from a folder that was rolled back. No other voter can
 * tell it, so it compares its log with the steps that its ledger nodes have, before its first cut and after it.
 */
final class SoleVoter {
    private final Configuration configuration;
    private final Notes notes;
    private final String self;
    private final long electedStep;
    private final boolean electedAlone;
    private final Set<String> heard = new HashSet<>();

    private boolean compared;
    private boolean noted;
    private String rolledBack = "";

    SoleVoter(Configuration configuration, Notes notes, String self, CutNews elected) {
        this.configuration = configuration;
        this.notes = notes;
        this.self = self;
        electedStep = elected.getStep();
        electedAlone = elected.getVotersCount() == 1;
        compared = !electedAlone || hasHeardEnough();
        if (electedAlone && notes.read(note()).orElse(0) > electedStep) {
            onRolledBack("its cluster has gained ledger nodes since, as " + notes.place(note()) + " says");
        }
    }

    /** Takes the report of any node of this cluster, member or not. */
    void onLedger(String node, LedgerReport report, CutNews news) {
        // Each step that this leader has made is at its first snapshot or later.
        boolean foreign = !compared || report.getNewestSnapshot() < news.getFirstSnapshot();
        if (electedAlone && foreign && report.getNewestStep() > electedStep) {
            onRolledBack(
                    "its log ends at step %d, and %s has step %d".formatted(electedStep, node, report.getNewestStep()));
        }
        if (!compared && heard.add(node)) {
            compared = hasHeardEnough();
        }
    }

    /** A folder from before there were other ledger nodes names nobody to compare with. */
    void onReconfigured(CutNews news) {
        if (!noted
                && news.getVotersCount() == 1
                && configuration.keepers().stream().anyMatch(node -> !node.equals(self))) {
            noted = true;
            if (notes.read(note()).isEmpty()) {
                notes.write(note(), news.getStep());
            }
        }
    }

    /** Why the leader must not act. */
    Optional<String> obstacle() {
        if (!rolledBack.isEmpty() || compared) {
            return Optional.of(rolledBack).filter(reason -> !reason.isEmpty());
        }
        List<String> awaited = configuration.keepers().stream()
                .filter(node -> !node.equals(self) && !heard.contains(node) && configuration.member(node) != null)
                .toList();
        return Optional.of(
                self + " is the only voter, so after a restart it compares its log with its ledger nodes. It waits for "
                        + String.join(", ", awaited) + ".");
    }

    /** Every commit took two copies of every shard. So one shard will do, if any two of its copies include one that has spoken. */
    private boolean hasHeardEnough() {
        return configuration.shards().stream().anyMatch(this::hasSpokenFor);
    }

    private boolean hasSpokenFor(Shard shard) {
        List<String> whole = Configuration.wholeCopies(shard);
        long unheard = whole.stream()
                .filter(node -> !node.equals(self) && !heard.contains(node) && configuration.member(node) != null)
                .count();
        // This node's own copy proves nothing, and a shard's only copy commits alone.
        return unheard == 0 || (unheard == 1 && whole.size() > 1 && !whole.contains(self));
    }

    private void onRolledBack(String evidence) {
        if (rolledBack.isEmpty()) {
            rolledBack = "The folder of " + self + ", the only voter, was rolled back: " + evidence
                    + ". The cluster does not serve, since acknowledged writes would be missing. Put the newest folder"
                    + " back, or restore a backup into a new cluster.";
            LoggerFactory.getLogger(SoleVoter.class).error(rolledBack);
        }
    }

    private String note() {
        return "ledger-" + Long.toHexString(configuration.cluster());
    }
}
