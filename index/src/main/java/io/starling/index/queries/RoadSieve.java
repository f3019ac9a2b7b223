package io.starling.index.queries;

import io.starling.index.matching.Hits;
import io.starling.index.objects.ChangeLog;
import io.starling.index.store.Prefetch;
import io.starling.roads.ArcFilter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Tests the hits of queries by road before any has its turn. Such a query is listed under a disc, in which most objects are on no
 * way to it. A hit is dropped if its object neither was nor is on an arc within the query's guard, which only a search widens.
 */
final class RoadSieve {
    private static final int BATCH = 512;
    private static final int UNTESTED = -1;

    private final ChangeLog log;
    private final Ranking ranking;

    // By ticket: the map, or null if all its hits count, and the words of an ArcFilter.
    private @Nullable MapUsers[] maps = {};
    private long[] words = {};

    /** For each hit of the batch, the number of its <i>subject</i>, which is a change on one map. Then 1 if it is kept, or 0. */
    private int[] subjects = {};

    // By subject.
    private int[] changes = {};
    private MapUsers[] subjectMaps = {};
    private int[] oldBits = {};
    private int[] bits = {};

    RoadSieve(ChangeLog log, Ranking ranking) {
        this.log = log;
        this.ranking = ranking;
    }

    /** For when a query has been listed, or has searched. */
    void update(RegionQuery query, RoadRuler ruler) {
        if (query.listedMeters == RegionQuery.UNLISTED) {
            return;
        }
        int ticket = query.ticket;
        if (ticket >= maps.length) {
            maps = Arrays.copyOf(maps, ticket + ticket / 2 + 1);
            words = Arrays.copyOf(words, ArcFilter.WORDS * maps.length);
        }
        maps[ticket] = ruler.knowsArcs ? ruler.users : null;
        System.arraycopy(ruler.arcsWithinGuard, 0, words, ArcFilter.WORDS * ticket, ArcFilter.WORDS);
    }

    /** The ticket need not be one of its own. */
    void remove(int ticket) {
        if (ticket < maps.length) {
            maps[ticket] = null;
        }
    }

    void sift(Hits hits, int first) {
        if (subjects.length == 0) {
            subjects = new int[BATCH];
            changes = new int[BATCH];
            subjectMaps = new MapUsers[BATCH];
            oldBits = new int[BATCH];
            bits = new int[BATCH];
        }
        int kept = first;
        for (int from = first; from < hits.size(); from += BATCH) {
            int count = Math.min(hits.size() - from, BATCH);
            snap(choose(hits, from, count));
            for (int i = 0; i < count; i++) {
                int at = ArcFilter.WORDS * hits.ticket(from + i);
                int subject = subjects[i];
                subjects[i] = subject == UNTESTED
                        ? 1
                        : ArcFilter.meets(words, at, oldBits[subject]) | ArcFilter.meets(words, at, bits[subject]);
            }
            for (int i = 0; i < count; i++) {
                hits.keep(from + i, kept, 0);
                kept += subjects[i];
            }
        }
        hits.setSize(kept);
    }

    /** Returns how many subjects the batch has. The hits of one change mostly follow each other. */
    private int choose(Hits hits, int from, int count) {
        int chosen = 0;
        for (int i = 0; i < count; i++) {
            int ticket = hits.ticket(from + i);
            int change = hits.change(from + i);
            MapUsers map = ticket < maps.length ? maps[ticket] : null;
            if (map != null && (chosen == 0 || changes[chosen - 1] != change || subjectMaps[chosen - 1] != map)) {
                changes[chosen] = change;
                subjectMaps[chosen++] = map;
            }
            subjects[i] = map == null ? UNTESTED : chosen - 1;
        }
        return chosen;
    }

    private void snap(int count) {
        if (count == 0) {
            return;
        }
        RoadTools tools = ranking.tools(subjectMaps[0].metric);
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += subjectMaps[i].snaps.fetch(log.slot(changes[i]));
        }
        for (int i = 0; i < count; i++) {
            sum += subjectMaps[i].snaps.fetchRoad(log.slot(changes[i]), subjectMaps[i].metric.map);
        }
        Prefetch.keep(sum);
        for (int i = 0; i < count; i++) {
            MapUsers map = subjectMaps[i];
            int change = changes[i];
            // The old one comes first, since the new one takes its entry.
            long old = tools.snap(map, log.slot(change), log.oldPlace(change), log.oldMotion(change));
            oldBits[i] = ArcFilter.bitsOf(old, map.metric.map);
            bits[i] = ArcFilter.bitsOf(tools.snap(map, log.slot(change), log.place(change), log.motion(change)), map.metric.map);
        }
        Arrays.fill(subjectMaps, 0, count, null);
    }
}
