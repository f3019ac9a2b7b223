package io.starling.cluster.queries.streams;

import io.starling.cluster.timeline.Reported;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Predicate;

/**
 * At which snapshots one stream's queries are exact. A live query is exact at those that all its hosts have reported, so
 * it is <em>tied</em> to each of them. From an interruption until it is live again it has a <em>gap</em>. A query that has
 * had no result has neither, since progress says nothing of it.
 */
final class Coverage {
    /** The stream's live queries at one host. */
    static final class Tie {
        final Reported reported;

        /** None of them has been live since an earlier snapshot. */
        long from;

        /** The host's newest snapshot when the stream last had progress. */
        long told;

        private final SparseBits numbers = new SparseBits();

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

    final Gaps gaps = new Gaps();

    /** A tie stays until the next progress after its last query has gone, since a query that moves comes straight back. */
    private final List<Tie> ties = new ArrayList<>(1);

    private final IdentityHashMap<Reported, Tie> byHost = new IdentityHashMap<>(1);
    private boolean someEmptied;

    /** All numbers that have been tied lie in so many words. */
    private int words;

    /** The tie that was last found to be out of line. It mostly still is at the next look. */
    private int unlevel;

    /** Those with a query. */
    List<Tie> ties() {
        if (someEmptied) {
            someEmptied = false;
            ties.removeIf(tie -> tie.numbers.isEmpty() && byHost.remove(tie.reported) != null);
        }
        return ties;
    }

    void tie(int number, Reported reported, long snapshot) {
        Tie tie = byHost.get(reported);
        if (tie == null) {
            tie = new Tie(reported);
            byHost.put(reported, tie);
            ties.add(tie);
        }
        tie.from = tie.numbers.isEmpty() ? snapshot : Math.min(tie.from, snapshot);
        tie.numbers.add(number);
        words = Math.max(words, number / Long.SIZE + 1);
    }

    void untie(int number, Reported reported) {
        Tie tie = byHost.get(reported);
        if (tie != null) {
            tie.numbers.remove(number);
            someEmptied |= tie.numbers.isEmpty();
        }
    }

    /** How far all the stream's hosts have come, if they have come equally far. Else 0. */
    long levelAt() {
        long newest = 0;
        for (int i = 0; i < ties.size() && newest == 0; i++) {
            newest = ties.get(i).numbers.isEmpty() ? 0 : ties.get(i).newest();
        }
        for (int left = ties.size(); left > 0; left--, unlevel++) {
            unlevel = unlevel < ties.size() ? unlevel : 0;
            if (ties.get(unlevel).newest() != newest
                    && !ties.get(unlevel).numbers.isEmpty()) {
                return 0;
            }
        }
        return newest;
    }

    /** The newest snapshot that any of the stream's hosts has reported, or the given one if it has none. */
    long lead(long otherwise) {
        long lead = 0;
        for (Tie tie : ties()) {
            lead = Math.max(lead, tie.newest());
        }
        return ties.isEmpty() ? otherwise : lead;
    }

    /** No query is {@link #behind} this snapshot. */
    long oldest() {
        long oldest = gaps.oldestOpen();
        for (int i = 0; i < ties.size(); i++) {
            oldest = Math.min(oldest, ties.get(i).newest());
        }
        return oldest;
    }

    /** The queries that have had a result and are not known to be exact at the snapshot. */
    BitSet notAt(long snapshot) {
        BitSet numbers = numbersOf(tie -> !tie.covers(snapshot));
        gaps.addNotAt(snapshot, numbers);
        return numbers;
    }

    /** Those that are known to be exact at no snapshot from this one on. */
    BitSet behind(long snapshot) {
        BitSet numbers = numbersOf(tie -> tie.newest() < snapshot);
        gaps.addOpenBefore(snapshot, numbers);
        return numbers;
    }

    private BitSet numbersOf(Predicate<Tie> which) {
        long[] bits = {};
        for (int i = 0; i < ties.size(); i++) {
            if (which.test(ties.get(i))) {
                bits = bits.length == 0 ? new long[words] : bits;
                ties.get(i).numbers.addTo(bits);
            }
        }
        return BitSet.valueOf(bits);
    }
}
