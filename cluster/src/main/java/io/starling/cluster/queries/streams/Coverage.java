package io.starling.cluster.queries.streams;

import io.starling.cluster.queries.hosts.Reported;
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

    final Gaps gaps = new Gaps();

    /** A tie stays until the next progress after its last query has gone, since a query that moves comes straight back. */
    private final Map<Reported, Tie> ties = new LinkedHashMap<>(2);

    /** Those with a query. */
    Collection<Tie> ties() {
        ties.values().removeIf(tie -> tie.count == 0);
        return ties.values();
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
            tie.count--;
        }
    }

    /** How far all the stream's hosts have come, if they have come equally far. Else 0. */
    long levelAt() {
        long newest = 0;
        for (Tie tie : ties.values()) {
            if (tie.count > 0 && newest != 0 && tie.newest() != newest) {
                return 0;
            }
            newest = tie.count > 0 ? tie.newest() : newest;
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

    /** The queries that have had a result and are not known to be exact at the snapshot. */
    BitSet notAt(long snapshot) {
        BitSet numbers = new BitSet(0);
        for (Tie tie : ties.values()) {
            if (!tie.covers(snapshot)) {
                numbers.or(tie.numbers);
            }
        }
        gaps.addNotAt(snapshot, numbers);
        return numbers;
    }
}
