package io.starling.cluster.ledger.rows;

/**
 * Each change to what a row does, with the {@link DiskFormat} that brought it. The log holds rows and not their effects,
 * so a row must do on every replay what it did at first. Effects therefore ask {@link Row#follows}.
 */
public enum RowRule {
    /** A large set of labels weighs more for each further region that may keep it. */
    WEIGHED_COPIES(3),

    /** A mark's new key must leave as much room as its object's keys have taken. */
    SHARED_KEY_ROOM(4),

    /** The keys of marks do not age during an outage. */
    KEYS_SKIP_OUTAGES(4),

    /** Tags and marks have versions of their own, by which a superseded report, removal or restore may change them. */
    VERSIONED_LABELS(5),

    /** Forgetting leaves a horizon, from behind which no report or restore brings an id back. */
    HORIZON(5);

    final int since;

    RowRule(int since) {
        this.since = since;
    }
}
