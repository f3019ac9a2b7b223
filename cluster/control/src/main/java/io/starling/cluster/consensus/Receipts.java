package io.starling.cluster.consensus;

import io.starling.cluster.wire.Receipt;
import java.util.HashMap;
import java.util.Map;

/**
 * Gives each new probe of a node a receipt, which also names the one before. A restarted voter sees from that whether
 * this process has answered another life of it since its {@link Leaving}.
 */
final class Receipts {
    private final Map<String, Latest> byNode = new HashMap<>();
    private long lastId;

    private record Latest(long probe, Receipt receipt) {}

    /** @param incarnation keeps the ids apart from those of any other process */
    Receipts(long incarnation) {
        lastId = incarnation;
    }

    Receipt issue(String node, long probe) {
        Latest latest = byNode.getOrDefault(node, new Latest(0, Receipt.getDefaultInstance()));
        if (latest.probe != probe) {
            var receipt = Receipt.newBuilder().setId(++lastId).setPrevious(latest.receipt.getId());
            latest = new Latest(probe, receipt.build());
            byNode.put(node, latest);
        }
        return latest.receipt;
    }
}
