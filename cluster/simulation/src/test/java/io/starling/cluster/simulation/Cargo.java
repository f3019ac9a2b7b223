package io.starling.cluster.simulation;

/**
 * What messages carry of the load, and the work that it makes at each end, in nanoseconds for one real byte. The
 * prices make the threads of five nodes take the cores that they really take at the full load.
 */
enum Cargo {
    /** Rows for a ledger copy, which logs and applies them. */
    WRITES(0.2, 3),
    /** Rows for a region. */
    CHANGES(11, 38),
    /** The rows that a new region starts from. */
    CONTENTS(9, 30),
    /** A table for a new copy. */
    IMAGE(1, 3),
    /** Parts of queries to start. */
    QUERIES(60, 150),
    /** What a region has found. Its sender pays for the matching. */
    RESULTS(40, 15),
    /** No bytes, but a mask of the shards whose tables the sender has read through. */
    SCANNED_SHARDS(0, 0),
    /** No bytes, but a count of the messages in a bundle. */
    PARCELS(0, 0);

    final double senderNanos;
    final double receiverNanos;

    Cargo(double senderNanos, double receiverNanos) {
        this.senderNanos = senderNanos;
        this.receiverNanos = receiverNanos;
    }

    /** The protocols slice such work by counts that the simulated data never reaches, so the threads must slice it. */
    boolean isBulk() {
        return this == CONTENTS || this == IMAGE || this == QUERIES;
    }
}
