package io.starling.cli.ingest;

import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * The records that a partition had when the group began with it, or when another program had set its offset. What Kafka
 * deletes of those may have been missing then, so that is not always a reason to stop. The commits pass it on.
 */
final class Backlog {
    private static final String END = " first-end:";
    private static final String ACCEPTED = " reset";
    private static final String AT_OLDEST = " at-oldest";

    final long end;

    /** An operator has set the offset, and so has chosen to go on without what compaction has deleted. */
    final boolean accepted;

    /** The oldest offset, until a record is done. A group that waits there has yet to start, and follows retention. */
    long oldest = -1;

    /** Its gaps are accepted and were warned of, so they need not be looked for. */
    boolean warned;

    Backlog(long end, boolean accepted) {
        this.end = end;
        this.accepted = accepted;
    }

    static Backlog of(OffsetAndMetadata commit) {
        var backlog = new Backlog(
                Partitions.numberAfter(END, commit).orElse(0L),
                commit.metadata().contains(ACCEPTED));
        backlog.oldest = commit.metadata().contains(AT_OLDEST) ? commit.offset() : -1;
        return backlog;
    }

    /** What a commit of this offset must pass on. */
    String inWords(long offset) {
        return (end > offset ? END + end + (accepted ? ACCEPTED : "") : "") + (waitsAt(offset) ? AT_OLDEST : "");
    }

    boolean waitsAt(long offset) {
        return oldest == offset && offset < end;
    }
}
