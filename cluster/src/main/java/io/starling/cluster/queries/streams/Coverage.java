package io.starling.cluster.queries.streams;

import io.starling.cluster.queries.hosts.Reported;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * At which snapshots one stream's queries are exact. A live query is exact at those that all its hosts have reported, so
 * it is <em>tied</em> to each of them. From an interruption until it is live again it has a <em>gap</em>. A query that has
 * had no result has neither, since progress says nothing of it.
 */
final class Coverage {
    private static final long OPEN = Long.MAX_VALUE;

    /** The stream's live queries at one host. */
    static final class Tie {
        final Reported reported;
        final BitSet numbers = new BitSet(0);

        /** None of them has been live since an earlier snapshot. */
        long from;

        /** The host's newest snapshot when the stream last had progress. */
        long told;

        private int count;

        private Tie(Reported reported) {
            this.reported = reported;
        }

        long newest() {
            return reported.newest();
        }

        boolean covers(long snapshot) {
            return snapshot < from || reported.has(snapshot);
        }
    }

    /** A query is exact at {@code after}, and again from {@code until} on. */
    static final class Gap {
        final int number;
        long after;
        long until = OPEN;

        /** Nobody should wait for its end. */
        boolean prolonged;

        /** The result that was exact at {@code after} is being replaced piece by piece. */
        private boolean inPieces;

        private Gap(int number) {
            this.number = number;
        }

        boolean isOpen() {
            return until == OPEN;
        }

        boolean covers(long snapshot) {
            return (snapshot == after && !inPieces) || snapshot >= until;
        }
    }

    private final Map<Reported, Tie> ties = new LinkedHashMap<>(2);
    private final Int2ObjectLinkedOpenHashMap<Gap> gaps = new Int2ObjectLinkedOpenHashMap<>(0);

    Collection<Tie> ties() {
        return ties.values();
    }

    Collection<Gap> gaps() {
        return gaps.values();
    }

    void tie(int number, Reported reported, long snapshot) {
        Tie tie = ties.computeIfAbsent(reported, Tie::new);
        tie.from = tie.count == 0 ? snapshot : Math.min(tie.from, snapshot);
        if (!tie.numbers.get(number)) {
            tie.numbers.set(number);
            tie.count++;
        }
    }

    void untie(int number, Reported reported) {
        Tie tie = ties.get(reported);
        if (tie != null && tie.numbers.get(number)) {
            tie.numbers.clear(number);
            if (--tie.count == 0) {
                ties.remove(reported);
            }
        }
    }

    void openGap(int number, long exactAt) {
        Gap gap = gaps.computeIfAbsent(number, Gap::new);
        gap.after = exactAt;
        gap.until = OPEN;
    }

    void onPiece(int number) {
        Gap gap = gaps.get(number);
        if (gap != null) {
            gap.inPieces = true;
        }
    }

    void prolongGap(int number) {
        Gap gap = gaps.get(number);
        if (gap != null) {
            gap.prolonged = true;
        }
    }

    void closeGap(int number, long snapshot) {
        Gap gap = gaps.get(number);
        if (gap != null) {
            gap.until = snapshot;
            gap.prolonged = false;
        }
    }

    void removeGap(int number) {
        gaps.remove(number);
    }

    /** The newest snapshot that any of the stream's hosts has reported, or the given one if it has none. */
    long lead(long otherwise) {
        long lead = 0;
        for (Tie tie : ties.values()) {
            lead = Math.max(lead, tie.newest());
        }
        return ties.isEmpty() ? otherwise : lead;
    }

    /** The queries that have had a result and are not known to be exact at the snapshot. */
    BitSet notAt(long snapshot) {
        BitSet numbers = new BitSet(0);
        for (Tie tie : ties.values()) {
            if (!tie.covers(snapshot)) {
                numbers.or(tie.numbers);
            }
        }
        for (Gap gap : gaps.values()) {
            if (!gap.covers(snapshot)) {
                numbers.set(gap.number);
            }
        }
        return numbers;
    }

    /** The subscriber has been told that all but these are exact at the snapshot, so the gaps before it are past. */
    void onTold(long snapshot, BitSet left) {
        if (!gaps.isEmpty()) {
            gaps.values().removeIf(gap -> gap.until <= snapshot && !left.get(gap.number));
            if (gaps.isEmpty()) {
                gaps.trim(64);
            }
        }
    }
}
