package io.starling.server.runtime;

import io.starling.cluster.env.Address;

/** What each slot is called, and which thread it runs on. */
final class Slots {
    private Slots() {}

    /** Names the actor's folder, so it is part of the disk format. */
    static String name(int slot) {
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
     * With one core, more threads would only add wake-ups. The actors that others wait for still need their own, and so
     * does the manager, whose turns are long.
     */
    static String thread(int slot, int cores) {
        return cores > 1 || slot < Address.LEDGER || slot == Address.RELAY ? name(slot) : "work";
    }
}
