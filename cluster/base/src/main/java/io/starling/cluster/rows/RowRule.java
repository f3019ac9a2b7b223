package io.starling.cluster.rows;

/**
 * Each change to what a row does, with the {@link DiskFormat} that brought it. The log holds rows and not their effects,
 * so a row must do on every replay what it did at first. Effects therefore ask {@link Row#follows}.
 */
public enum RowRule {
    /** The claim on an absent object can be renewed. */
    ABSENT_CLAIMS_RENEW(3),

    /** The retry of a mark that conflicted is told the reason too. */
    KEYS_KEEP_REASONS(3),

    /** A holder's drop with a key applies only once. */
    KEYED_RELEASES(4),

    /** A mark that was released or given an expiry cannot come back from a backup. */
    ENDED_MARKS_ARE_NOTED(4),

    /** A key of format 1 does not tell which mark used it, so a mark with it is not taken for a retry. */
    BARE_KEYS_ARE_UNKNOWN(5),

    /** A large set of labels weighs more for each further region that may keep it. */
    WEIGHED_COPIES(3),

    /** A mark's new key must leave as much room as its object's keys have taken. */
    SHARED_KEY_ROOM(4),

    /** The keys of marks do not age during an outage. */
    KEYS_SKIP_OUTAGES(4),

    /** Tags and marks have versions of their own, by which a superseded report, removal or restore may change them. */
    VERSIONED_LABELS(5),

    /** Forgetting leaves a horizon, from behind which no report or restore brings an id back. */
    HORIZON(5),

    /** A restore moves the times of its backup into this cluster's snapshot time. */
    TRANSLATED_BACKUPS(5),

    /** A holder's new mark needs a present object, even without a condition. */
    CLAIMS_NEED_PRESENCE(6),

    /** Only a claim and its holder's release may share a key, and the key of a renewal keeps its expiry. */
    WHOLE_KEYS(6),

    /** A write whose version another has taken never changes anything, and is a duplicate only if all of it is equal. */
    FIRST_STAYS(6),

    /** The horizon is asked whatever the id holds now, and keeps the spaces apart. */
    HORIZON_OF_REUSED_IDS(6),

    /** A restore brings what has ended too, and is ordered among the backups that came before it. */
    BACKUPS_JOIN(6),

    /** A report's refusal for memory tells whether its object is present. */
    REFUSALS_TELL_PRESENCE(6),
    /** Without room, a release forgets the names that were dropped, and no long set is copied for each of its holders. */
    WEIGHED_RELEASES(6),

    /** A report is refused once its space is deleted, even if its object has yet to be cleared away. */
    DELETED_AT_ONCE(6),

    /** An object notes the versions that it has had, and a late write changes something only if they prove it the first with its own. */
    PROVED_FIRST(7),

    /** A restore that names no backup casts doubt only on its own space. */
    UNNOTED_BY_SPACE(7),

    /** A backup tells where its marks got their expiries, so that no outage passes for a change. */
    ORIGINS_OF_EXPIRIES(7),

    /** A restore ends the waits that it names, at any fence and in any of an object's writes. */
    ENDED_VISITS(7),

    /** A restore names every difference whose order it cannot prove, and replaces what its backup has seen of this space. */
    PROVED_RESTORES(8),

    /** The repeat of a write from before format 5 gets its first outcome, wherever the table can tell that. */
    EARLY_REPEATS(8),

    /** Without room for a copy of a long set of labels, a renewal's expiry is rounded up, so that objects go on sharing theirs. */
    ROUNDED_RENEWALS(8);

    final int since;

    RowRule(int since) {
        this.since = since;
    }
}
