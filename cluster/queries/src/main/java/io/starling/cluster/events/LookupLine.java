package io.starling.cluster.events;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * One space's lookups of one kind at one gateway. Only a few are at the ledger at a time, and one for each subject. The others wait
 * here, where they cost nothing and can be dropped when their callers go. Further pages go before new reads, so that a caller
 * is refused at the start, and not half way.
 */
final class LookupLine {
    static final int MOST_UNDER_WAY = 64;
    static final String REFUSAL = "The node works on " + MOST_UNDER_WAY
            + " reads of a space's fences at once, and this one has not had its turn in time. Try again shortly.";

    /** In the order of their admission. */
    private final List<Lookup> underWay = new ArrayList<>();

    private final ArrayDeque<Lookup> continuing = new ArrayDeque<>();
    private final ArrayDeque<Lookup> beginning = new ArrayDeque<>();

    int size() {
        return underWay.size() + continuing.size() + beginning.size();
    }

    void add(Lookup lookup) {
        (lookup.continues() ? continuing : beginning).add(lookup);
    }

    /** Comes after the lookup has had the answer. */
    void onAnswer(Lookup answered, String node, long nowNanos) {
        int place = underWay.indexOf(answered);
        if (place < 0) {
            return;
        }
        underWay.subList(place + 1, underWay.size()).forEach(later -> later.onAnswerAhead(node, nowNanos));
        if (answered.over) {
            admit(nowNanos);
        } else {
            // Its next page is behind their asks.
            underWay.add(underWay.remove(place));
            beginning.stream()
                    .filter(next -> next.subject().equals(answered.subject()))
                    .forEach(next -> next.heardNanos = nowNanos);
        }
    }

    /** Returns whether it has any lookups left. */
    boolean review(long nowNanos) {
        continuing.removeIf(lookup -> lookup.over);
        beginning.removeIf(lookup -> lookup.over);
        admit(nowNanos);
        return size() > 0;
    }

    private void admit(long nowNanos) {
        underWay.removeIf(lookup -> lookup.over);
        if (continuing.isEmpty() && beginning.isEmpty()) {
            return;
        }
        int begun = underWay.size();
        Map<Object, Integer> places = new HashMap<>();
        for (int place = 0; place < begun; place++) {
            places.put(underWay.get(place).subject(), place);
        }
        take(continuing, MOST_UNDER_WAY, places, begun);
        take(beginning, MOST_UNDER_WAY - continuing.size(), places, begun);
        underWay.subList(begun, underWay.size()).forEach(lookup -> lookup.admit(nowNanos));
    }

    /** The first so many that are under way have begun, and can take no more callers. */
    private void take(ArrayDeque<Lookup> waiting, int most, Map<Object, Integer> places, int begun) {
        for (Iterator<Lookup> rest = waiting.iterator();
                rest.hasNext() && (begun < most || begun < underWay.size()); ) {
            Lookup next = rest.next();
            Integer same = places.get(next.subject());
            if (next.over) {
                rest.remove();
            } else if (!next.hasPassedBarrier()) {
                return;
            } else if (same == null && underWay.size() < most) {
                places.put(next.subject(), underWay.size());
                underWay.add(next);
                rest.remove();
            } else if (same != null && same >= begun) {
                underWay.get(same).absorb(next);
                next.over = true;
                rest.remove();
            }
        }
    }
}
