package io.starling.cluster.manager;

import io.starling.cluster.wire.CopyReport;
import io.starling.cluster.wire.LedgerReport;
import java.util.Optional;

/** Whether the cluster has no space but {@code default}, by the ledger node that has got furthest. */
final class SpaceWatch {
    private long step;
    private Optional<Boolean> onlyDefault = Optional.empty();

    /** Takes the newest step at the start of the term. A node that is behind it may not know of a space. */
    SpaceWatch(long step) {
        this.step = step;
    }

    void onLedger(LedgerReport report) {
        for (CopyReport copy : report.getCopiesList()) {
            if (copy.getStep() >= step) {
                step = copy.getStep();
                onlyDefault = Optional.of(report.getOnlyDefault());
            }
        }
    }

    Optional<Boolean> onlyDefault() {
        return onlyDefault;
    }
}
