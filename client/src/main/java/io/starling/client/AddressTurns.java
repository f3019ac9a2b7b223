package io.starling.client;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Says which of a host name's addresses a client's new connections try first. They keep to one until a connection
 * fails there, since gRPC moves on only if connecting fails, and a frozen or cut-off node accepts. Any thread may call.
 */
final class AddressTurns {
    private final Map<String, Integer> turns = new ConcurrentHashMap<>();

    private final Map<String, Integer> counts = new ConcurrentHashMap<>();

    /** How many addresses the name had when it was last resolved. */
    int count(String gateway) {
        return counts.getOrDefault(gateway, 1);
    }

    void onResolved(String gateway, int addresses) {
        counts.put(gateway, Math.max(1, addresses));
    }

    int current(String gateway) {
        return turns.getOrDefault(gateway, 0);
    }

    /** All connections that fail in one turn count once, or together they could come round to the same address. */
    void failed(String gateway, int turn) {
        turns.merge(gateway, turn + 1, Math::max);
    }

    void forget(String gateway) {
        turns.remove(gateway);
        counts.remove(gateway);
    }
}
