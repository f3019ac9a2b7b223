package io.starling.index.queries;

import io.starling.index.matching.Hits;
import io.starling.index.results.Helpers;
import io.starling.index.results.PartialSink;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** A region's own {@link Desk}, and those of the helpers that share its turns or its first results when they are many. */
final class Desks {
    // About what a turn takes with its encoding, beyond its hits.
    private static final int TURN_NANOS = 300;

    /** Each thread gets about so many jobs, so that all end together. */
    private static final int JOBS_PER_THREAD = 8;

    private interface Work {
        void run(Desk desk, int from, int to, PartialSink sink);
    }

    final Desk own;

    private final Supplier<Desk> newDesk;
    private final List<Desk> all = new ArrayList<>(1);

    /** What nearest queries have lately spent on searching again in one settle. No count of hits foretells it. */
    private long recentSearchNanos;

    Desks(Desk own, Supplier<Desk> newDesk) {
        this.own = own;
        this.newDesk = newDesk;
        all.add(own);
    }

    /** Gives each query that changes have hit its turn. */
    void takeTurns(QueryGrids plans, PartialSink sink, Helpers helpers) {
        takeTurns(plans.areaHits, 0, sink, helpers);
        long left = own.settlement.budget.nanosLeft();
        QueryTable table = own.settlement.table;
        long byRoad = (long) Settlement.ROAD_HIT_NANOS
                * plans.nearestHits.size()
                * table.byRoad
                / Math.max(1, table.subscribers());
        int threads = takeTurns(plans.nearestHits, recentSearchNanos + byRoad, sink, helpers);
        long searched = threads * (left - own.settlement.budget.nanosLeft());
        // Searches that have used up their time wanted more.
        recentSearchNanos = Math.max(own.settlement.budget.isSpent() ? 2 * searched : searched, recentSearchNanos / 2);
    }

    private int takeTurns(Hits hits, long searchedNanos, PartialSink sink, Helpers helpers) {
        hits.chain();
        int count = hits.awakeCount();
        long nanos = (long) Settlement.HIT_NANOS * hits.size() + (long) TURN_NANOS * count + searchedNanos;
        int threads = count < 2 ? 1 : Math.min(count, helpers.threadsFor(nanos));
        for (int thread = 0; count > 0 && thread < threads; thread++) {
            desk(thread).settlement.takers.begin(own.settlement.fleet.log.size());
        }
        if (threads == 1) {
            own.turns.take(hits, 0, count, sink);
            own.errands.finish();
        } else {
            share(count, threads, sink, helpers, (desk, from, to, results) -> desk.turns.take(hits, from, to, results));
        }
        hits.clear();
        return threads;
    }

    /** Answers as many as each thread's budget allows, and at least the first. */
    void answer(List<Start> starts, int threads, PartialSink sink, Helpers helpers) {
        share(starts.size(), threads, sink, helpers, (desk, from, to, results) -> {
            for (int at = from; at < to && (at == 0 || !desk.settlement.isSpent()); at++) {
                long worked = desk.settlement.workedNanos();
                long left = desk.settlement.budget.nanosLeft();
                desk.answer(starts.get(at));
                desk.endStep(starts.get(at).query, worked, left, results);
            }
        });
    }

    void trim() {
        all.subList(1, all.size()).clear();
        own.trim();
    }

    private Desk desk(int thread) {
        while (all.size() <= thread) {
            all.add(newDesk.get());
        }
        return all.get(thread);
    }

    private void share(int count, int threads, PartialSink sink, Helpers helpers, Work work) {
        own.settlement.writer.flush(sink);
        for (int thread = 0; thread < threads; thread++) {
            desk(thread).settlement.beginSharing(own.settlement, threads);
        }
        int jobs = Math.min(count, JOBS_PER_THREAD * threads);
        helpers.share(jobs, threads, (job, thread, results) -> {
            Desk desk = all.get(thread);
            work.run(desk, (int) ((long) count * job / jobs), (int) ((long) count * (job + 1) / jobs), results);
            desk.settlement.writer.flush(results);
        });
        for (int thread = 0; thread < threads; thread++) {
            all.get(thread).settlement.endSharing(own.settlement);
        }
        for (int thread = 0; thread < threads; thread++) {
            all.get(thread).errands.finish();
        }
    }
}
