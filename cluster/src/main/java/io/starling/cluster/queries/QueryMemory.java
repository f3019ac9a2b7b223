package io.starling.cluster.queries;

import org.jspecify.annotations.Nullable;

/**
 * Keeps a gateway's standing queries within a share of the heap. A query is charged about what it takes, with what
 * its hosts keep for it: the gateways of a cluster together then ask no more of the nodes than each would give.
 */
final class QueryMemory {
    /** A query's objects and its name, and a part's objects at both ends. */
    private static final int QUERY_BYTES = 600;

    private static final int PART_BYTES = 500;
    /** A nearest query's member, as a host's candidates and in a merge. Looking ahead needs twice the candidates. */
    private static final int MEMBER_BYTES = 120;
    /** A host holds a query parsed, and an area with an index of its edges. */
    private static final int PART_BYTES_PER_ENCODED_BYTE = 3;

    private final long limitBytes;
    private long usedBytes;

    QueryMemory(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Whether there is room for a query with one part, in place of another if there is one. */
    boolean fits(Search search, @Nullable StandingQuery replaced) {
        long more = bytesOf(search) - (replaced == null ? 0 : bytesOf(replaced.search));
        return more <= 0 || usedBytes + more <= limitBytes;
    }

    /** Accepted queries can still grow, by needing more parts. They may pass the limit by a quarter. */
    boolean overdrawn() {
        return usedBytes > limitBytes + limitBytes / 4;
    }

    String refusal() {
        return "The node's standing queries have reached their limit of " + (limitBytes >> 20)
                + " MiB. Use another node, or give this one more heap.";
    }

    void add(StandingQuery query) {
        charge(query.stream, bytesOf(query.search));
    }

    void remove(StandingQuery query) {
        charge(query.stream, -bytesOf(query.search));
    }

    /** Counts the parts of a plan beyond its first, or gives them back if negative. */
    void addParts(StandingQuery query, int parts) {
        charge(query.stream, parts * partBytesOf(query.search));
    }

    /** Gives a stream's bytes back at once, so that no other is ended for them while its queries are released. */
    void onClosed(WatchStream stream) {
        usedBytes -= stream.chargedBytes;
    }

    private void charge(WatchStream stream, long bytes) {
        if (!stream.closed) {
            stream.chargedBytes += bytes;
            usedBytes += bytes;
        }
    }

    private static long bytesOf(Search search) {
        return QUERY_BYTES + search.encodedBytes() + partBytesOf(search);
    }

    static long partBytesOf(Search search) {
        return PART_BYTES
                + (long) PART_BYTES_PER_ENCODED_BYTE * search.encodedBytes()
                + (long) MEMBER_BYTES * search.k() * (search.looksAhead() ? 2 : 1);
    }
}
