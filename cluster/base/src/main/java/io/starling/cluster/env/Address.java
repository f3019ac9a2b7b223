package io.starling.cluster.env;

import io.starling.cluster.wire.Envelope;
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

    /** A gateway has up to so many actors for queries. Only the first talks to other nodes below {@link Level#SEVEN}. */
    public static final int MOST_QUERY_ACTORS = 8;

    /** No slot is as high, so a set of slots fits in an int. */
    public static final int SLOTS = Integer.SIZE;

    private static final int SECOND_QUERIES = SLOTS - MOST_QUERY_ACTORS + 1;

    /** The slot of a gateway's actor for queries. They count from 0. */
    public static int slotOfQueries(int number) {
        return number == 0 ? QUERIES : SECOND_QUERIES + number - 1;
    }

    /** Which of a gateway's actors for queries has the slot, or -1 if none has. */
    public static int numberOfQueries(int slot) {
        return slot == QUERIES ? 0 : slot >= SECOND_QUERIES ? slot - SECOND_QUERIES + 1 : -1;
    }

    /**
     * Whether each of the node's actors for queries gets the message, and not only the first, to which it is addressed. That
     * holds for all but the answers to one of them, so that none can miss a reason to call its results stale.
     */
    public static boolean reachesAllQueries(int toSlot, Envelope message) {
        return toSlot == QUERIES && !message.hasRegion() && !message.hasLedger() && !message.hasBundle();
    }

    public boolean isQueries() {
        return numberOfQueries(slot) >= 0;
    }

    public boolean isHost() {
        return slot >= FIRST_HOST && slot < SECOND_QUERIES;
    }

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
