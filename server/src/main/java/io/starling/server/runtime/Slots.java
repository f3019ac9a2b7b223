package io.starling.server.runtime;

import io.starling.cluster.env.Address;

/** What each slot is called, and which loop serves it. */
public final class Slots {
    static final int ROUNDS = Address.LEDGER;

    private Slots() {}

    /** Names the actor's folder, so it is part of the disk format. */
    public static String name(int slot) {
        if (Address.numberOfQueries(slot) > 0) {
            return "queries-" + Address.numberOfQueries(slot);
        }
        return switch (slot) {
            case Address.AGENT -> "agent";
            case Address.SEQUENCER -> "sequencer";
            case Address.MANAGER -> "manager";
            case Address.LEDGER -> "ledger";
            case Address.WRITES -> "writes";
            case Address.QUERIES -> "queries";
            case Address.RELAY -> "relay";
            default -> "host-" + (slot - Address.FIRST_HOST);
        };
    }

    /**
     * The first slot of the loop that serves this one. The stages of a round share one, since each follows the other.
     * The actors whose silence counts as a failure have their own, and so has the manager, whose turns are long.
     */
    static int loop(int slot) {
        return slot < Address.LEDGER || slot == Address.RELAY ? slot : ROUNDS;
    }

    /** In a pass, the lowest goes first. Beats, syncs and orders take little time, and other nodes wait for them. */
    static int urgency(int slot) {
        return slot == Address.WRITES ? -1 : Address.numberOfQueries(slot) > 0 ? Address.QUERIES : slot;
    }

    static String loopName(int loop) {
        return loop == ROUNDS ? "rounds" : name(loop);
    }
}
