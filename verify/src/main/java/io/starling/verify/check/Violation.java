package io.starling.verify.check;

/** The ways in which a history can break a promise. */
public enum Violation {
    /** An answer shows an older report than one that its snapshot must hold. */
    LOST_WRITE,
    /** A report applied after a higher one. */
    SEQUENCE_WENT_BACK,
    /** A snapshot is older than one that was shown before. */
    SNAPSHOT_WENT_BACK,
    /** A query's snapshot is older than a write that was acknowledged before it was sent. */
    MISSED_OWN_WRITE,
    /** The answers of one batch have several snapshots. */
    MIXED_SNAPSHOTS,
    MISSING,
    EXTRA,
    DOUBLED,
    /** A member's place, labels, distance or time is not what its snapshot holds. */
    WRONG_MEMBER,
    WRONG_ORDER,
    WRONG_COUNT,
    /** An answer shows a write that was refused, or never sent. */
    REFUSED_BUT_APPLIED,
    /** Answers disagree about whether, or when, an unknown write applied. */
    UNKNOWN_BOTH_WAYS,
    /** An unknown write applied after the last snapshot that its reply named. */
    APPLIED_TOO_LATE,
    WRONG_OUTCOME,
    /** Racing claims had two winners or none where one was due, or a holder renewed what was not its own. */
    WRONG_CLAIM,
    /** A retry got another outcome or snapshot than the first attempt. */
    RETRY_DIFFERS,
    /** A result counted as fresh without a write that had reached a gateway 500 ms before, and from level 7 would change it. */
    LATE_UNMARKED,
    /** The same without a write that was first tried 500 ms before, and had failed or still waited in the client. */
    TRIED_UNMARKED,
    /** Progress does not cover a write that was acknowledged before its pong's ping. */
    FALSE_PONG,
    /** A stream's messages do not fit together. */
    BROKEN_STREAM,
    /** The writes do not make these events: one is missing, doubled, invented, out of turn, or tells something false. */
    WRONG_EVENTS,
    /** An event came after a later one, or after progress that covered it. */
    EVENTS_OUT_OF_ORDER,
    /** Two readers of a channel did not get the same events in the same order. */
    READERS_DIFFER,
    /** A fence's members, or their order, do not follow from its events. */
    WRONG_VISITORS,
    /** A gateway answered over a second after it was cut off. */
    MINORITY_ANSWERED,
    /** The record cannot show that nothing was lost. */
    INCONCLUSIVE
}
