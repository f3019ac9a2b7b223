package io.starling.bench.measure;

/** What is counted each second. Record files depend on this order. */
public enum Count {
    /** New reports. */
    APPLIED,
    /** Marks, claims and repeated reports that got their outcome. */
    OTHER_WRITES,
    REFUSED,
    UNKNOWN,
    SUPERSEDED,
    /** Reports that the bench dropped, because too many were unanswered or it was itself a second late. */
    UNSENT,
    RESULTS,
    /** Members that entered a result, moved in it or left it. */
    CHANGES,
    /** The members that all results hold, summed over time. */
    MEMBER_MICROS,
    QUERY_MICROS,
    STALE_QUERY_MICROS,
    /** The time over which the servers' counters grew. It is not a second if the cluster failed to give its status. */
    SERVER_WATCHED_MICROS,
    SERVER_CPU_MICROS,
    SERVER_MESSAGES,
    CLIENT_CPU_MICROS,
    LIBRARY_CPU_MICROS,
    RESIDENT_BYTES(true),
    LONGEST_STALE_MICROS(true),
    LONGEST_ACK_GAP_MICROS(true),
    /** Applied reports that lie in another region than the applied one before them. An estimate, from a sample. */
    CROSSINGS,
    /** Regions that began to serve, by a move, a split or a merge. */
    NEW_REGIONS,
    /** The CPU time of the busiest thread of the bench or its client library. */
    BUSIEST_CLIENT_THREAD_MICROS(true),
    /** How much of the second the cores of the bench's machine were busy, on average. */
    CLIENT_MACHINE_BUSY_MICROS(true),
    /** How long the bench's collector stopped all its threads. */
    CLIENT_PAUSED_MICROS(true),
    /** The time that the host withheld from the cores of the bench's machine, summed over them. */
    CLIENT_STEAL_MICROS(true);

    private final boolean peak;

    Count() {
        this(false);
    }

    Count(boolean peak) {
        this.peak = peak;
    }

    long combine(long a, long b) {
        return peak ? Math.max(a, b) : a + b;
    }
}
