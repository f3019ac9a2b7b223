package io.starling.cluster.writes;

import io.starling.cluster.port.OpenReports;
import java.util.BitSet;

/** Those writes of one request that the ledger has refused. The actor fills it, and the caller's thread reads it. */
final class LedgerRefusals implements OpenReports.Fate {
    private final BitSet refused = new BitSet(0);
    private volatile boolean answered;

    void add(int write) {
        refused.set(write);
    }

    void onAnswered() {
        answered = true;
    }

    @Override
    public boolean isAnswered() {
        return answered;
    }

    @Override
    public boolean wasRefused(int write) {
        return refused.get(write);
    }
}
