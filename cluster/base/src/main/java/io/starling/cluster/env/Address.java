package io.starling.cluster.env;

import org.jspecify.annotations.Nullable;

/** One actor: its node's name, which is the node's host and port, and its slot in that node. */
public record Address(String node, int slot) {
    public static final int AGENT = 0;
    public static final int SEQUENCER = 1;
    public static final int MANAGER = 2;
    public static final int LEDGER = 3;
    public static final int WRITES = 4;
    public static final int QUERIES = 5;
    public static final int RELAY = 6;

    /** Region host {@code i} of a node has the slot {@code FIRST_HOST + i}. */
    public static final int FIRST_HOST = 7;

    /** Every message looks up several addresses, and a record's own methods are slow without the optimizing compiler. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Address address && slot == address.slot && node.equals(address.node);
    }

    @Override
    public int hashCode() {
        return 31 * node.hashCode() + slot;
    }
}
