package io.starling.cluster.rescue;

import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.CopyRemains;
import io.starling.cluster.wire.EventRemains;
import io.starling.cluster.wire.LedgerRemains;
import io.starling.cluster.wire.LogRemains;
import io.starling.cluster.wire.NodeRemains;
import java.util.Optional;

/** What one node's agent, sequencer and ledger have answered. */
record Survivor(NodeRemains agent, LogRemains log, LedgerRemains ledger) {
    String name() {
        return Configuration.name(agent.getNode());
    }

    Optional<CopyRemains> copy(int shard) {
        return ledger.getCopiesList().stream()
                .filter(copy -> copy.getShard() == shard)
                .findAny();
    }

    Optional<EventRemains> events(int shard) {
        return Optional.ofNullable(ledger.getEventsMap().get(shard));
    }

    boolean hasCopies() {
        return ledger.getCopiesCount() > 0;
    }
}
