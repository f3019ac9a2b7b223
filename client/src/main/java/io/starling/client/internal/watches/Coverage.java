package io.starling.client.internal.watches;

import io.starling.api.v1.Progress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * What one stream's progress has said of its queries, by their numbers. A progress may speak for any thousands of them
 * and leave out any others, so it is kept as a set of bits, and touches no query.
 */
final class Coverage {
    private static final int MOST_CLAIMS = 32;

    /** All queries but those left out are exact at the snapshot. */
    private record Claim(long snapshot, BitSet leftOut) {}

    /** The newest snapshot comes first. */
    private final List<Claim> claims = new ArrayList<>();

    /** What older claims said of the queries that all the present ones leave out. */
    private long[] older = {};

    /** The queries that have a whole result, so that progress counts for them. */
    private final BitSet counted = new BitSet();

    /** Those that the gateway has called stale, and has not spoken for since. */
    private final BitSet marked = new BitSet();

    // For working out, several times a round.
    private final BitSet open = new BitSet();
    private final BitSet best = new BitSet();
    private final BitSet doubtful = new BitSet();

    private boolean allMarked;

    /** Progress counts from now on for a query that has a whole result at this snapshot. */
    void start(int number, long snapshot) {
        counted.set(number);
        for (int at = 0; at < claims.size() && claims.get(at).snapshot > snapshot; at++) {
            claims.get(at).leftOut.set(number);
        }
        if (number < older.length) {
            older[number] = 0;
        }
    }

    void stop(int number) {
        counted.clear(number);
    }

    void setMarked(int number, boolean stale) {
        marked.set(number, stale);
    }

    /** Numbers from the limit on are not in use. */
    void onProgress(Progress progress, boolean stale, int limit) {
        BitSet leftOut = BitSet.valueOf(progress.getBehind().asReadOnlyByteBuffer());
        marked.and(leftOut);
        for (int i = 0; i < progress.getExceptCount(); i++) {
            if (Integer.compareUnsigned(progress.getExcept(i), limit) < 0) {
                marked.set(progress.getExcept(i));
            }
        }
        leftOut.or(marked);
        allMarked = stale;
        add(new Claim(progress.getSnapshot(), leftOut));
    }

    /** How many the gateway has called stale one by one. */
    int markedQueries() {
        return allMarked ? 0 : marked.cardinality();
    }

    boolean isAllMarked() {
        return allMarked;
    }

    /** The newest snapshot at which progress has called any query exact, or 0. */
    long newest() {
        return claims.isEmpty() ? 0 : claims.get(0).snapshot;
    }

    boolean isMarked(int number) {
        return allMarked || marked.get(number);
    }

    /** The newest snapshot at which progress has called a counted query exact, or 0. */
    long through(int number) {
        for (int at = 0; at < claims.size(); at++) {
            if (!claims.get(at).leftOut.get(number)) {
                return claims.get(at).snapshot;
            }
        }
        return number < older.length ? older[number] : 0;
    }

    /** The counted queries that are marked, or for which progress has not reached the floor. Valid until the next call. */
    BitSet doubtful(long floor) {
        doubtful.clear();
        doubtful.or(counted);
        if (!allMarked) {
            for (int at = 0; at < claims.size() && claims.get(at).snapshot >= floor && !doubtful.isEmpty(); at++) {
                doubtful.and(claims.get(at).leftOut);
            }
            doubtful.or(marked);
            doubtful.and(counted);
        }
        return doubtful;
    }

    /** Takes some counted queries. Returns a snapshot at which progress has called all exact but those that stay. */
    long narrow(BitSet numbers) {
        long snapshot = 0;
        for (int at = 0; at < claims.size() && (at == 0 || !numbers.isEmpty()); at++) {
            snapshot = claims.get(at).snapshot;
            numbers.and(claims.get(at).leftOut);
        }
        return snapshot;
    }

    private void add(Claim claim) {
        int at = 0;
        while (at < claims.size() && claims.get(at).snapshot > claim.snapshot) {
            at++;
        }
        if (at < claims.size() && claims.get(at).snapshot == claim.snapshot) {
            claims.get(at).leftOut.and(claim.leftOut);
        } else {
            claims.add(at, claim);
        }
        // A claim is kept only while it is the best for some query.
        open.clear();
        open.or(counted);
        for (int next = 0; next < claims.size(); next++) {
            best.clear();
            best.or(open);
            best.andNot(claims.get(next).leftOut);
            open.and(claims.get(next).leftOut);
            if (next == MOST_CLAIMS) {
                keep(best, claims.get(next).snapshot);
            }
            if (next > 0 && (next == MOST_CLAIMS || best.isEmpty())) {
                claims.remove(next--);
            }
        }
    }

    private void keep(BitSet numbers, long snapshot) {
        if (older.length < numbers.length()) {
            older = Arrays.copyOf(older, 2 * numbers.length());
        }
        numbers.stream().forEach(number -> older[number] = Math.max(older[number], snapshot));
    }
}
