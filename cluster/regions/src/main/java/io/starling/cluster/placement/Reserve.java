package io.starling.cluster.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Decides how many hosts the load is worth, and keeps the others in reserve. A host with any region pays for every round,
 * and one without pays for none.
 *
 * <p>The map is drawn for the hosts that are not in reserve. Their number changes by a factor of two or more, so a load
 * that grows or wavers has it drawn seldom. A host in reserve gets a copy only if no other is fit for it.
 *
 * <p>Hosts that share a machine work only as far as it has cores. More would add rounds and cold code, and no capacity.
 */
final class Reserve {
    /** So many hosts may work however few cores they have, so that the loss of one is shared out. */
    private static final int LEAST_HOSTS = 8;

    /** So many work however small the load is, since it may come all at once. A large host's rounds cost no more than a small one's. */
    private static final int READY_HOSTS = 32;

    /** With fewer objects, or what its queries weigh in objects, a thread spends more on its rounds than on their rows. */
    private static final double OBJECTS_PER_THREAD = 6000;

    /** Dear queries are worth a thread for each such share of a core. Waits for a core do not count: more hosts would add to them. */
    private static final double CPU_PER_THREAD = 0.25;

    /** Without zones, each group of a relay counts as one. A group with any work costs all gateways and ledger nodes messages. */
    private static final int ZONES_AT_ONCE = 4;

    /** Hosts start on cold code, which only a light load leaves them time for. So a growing one calls up far more than it needs. */
    private static final double GROWTH = 16;

    /** A fleet that an outage has let expire comes back all at once. */
    private static final double SURPLUS_SECONDS = 300;

    /** As in the default of {@code --hosts}, so several nodes on a machine work with as many threads as one would. */
    private static final int CORES_PER_THREAD = 2;

    /** Sums of the same threads differ with their order. */
    private static final double ROUNDING = 1e-6;

    private final Draft draft;
    private double surplusSeconds;

    Reserve(Draft draft) {
        this.draft = draft;
    }

    void review(double seconds) {
        double objects = 0;
        boolean known = true;
        for (Tile tile : draft.tiles.values()) {
            Cost cost = tile.cost;
            objects += cost.objects + Costs.OBJECTS_PER_QUERY * cost.queries;
            known &= cost.known;
        }
        draft.workers.forEach(worker -> worker.inReserve &= !worker.host.eager());
        shareCores();
        double most = threadsOf(worker -> worker.hasCores);
        double cores = draft.workers.stream().mapToDouble(Worker::usedCores).sum();
        double needed = Math.min(most, Math.max(objects / OBJECTS_PER_THREAD, cores / CPU_PER_THREAD));
        double ready = READY_HOSTS
                * draft.workers.stream()
                        .filter(Worker::stays)
                        .mapToDouble(Worker::firstThreads)
                        .average()
                        .orElse(1);
        // After a restart, only the number of boxes tells what the load was.
        double least = Math.min(most, Math.max(ready, known ? 0 : draft.tiles.size() - Costs.SPARE_BOXES));
        double wanted = Math.min(most, Math.max(least, 2 * needed));
        double working = threadsOf(Worker::works);
        surplusSeconds = known && working > 2 * wanted ? surplusSeconds + seconds : 0;
        if (working < Math.max(least, needed) - ROUNDING) {
            double called = needed > least ? GROWTH * needed : wanted;
            resize(working, most < 2 * called ? most : called);
        } else if (surplusSeconds > SURPLUS_SECONDS) {
            surplusSeconds = 0;
            resize(working, wanted);
        }
    }

    /** Those that work already come first. */
    private void shareCores() {
        Map<String, Integer> threadsByOwner = new HashMap<>();
        draft.workers.forEach(worker -> worker.hasCores = false);
        List<Worker> without = new ArrayList<>();
        List<Worker> able = Stream.concat(
                        draft.workers.stream().filter(Worker::works),
                        draft.workers.stream().filter(worker -> worker.inReserve && worker.takes()))
                .toList();
        for (Worker worker : able) {
            Host host = worker.host;
            int threads = threadsByOwner.merge(host.cores().owner(), host.threads(), Integer::sum);
            worker.hasCores = threads <= Math.max(host.threads(), host.cores().count() / CORES_PER_THREAD);
            if (!worker.hasCores) {
                without.add(worker);
            }
        }
        int lacking = Math.max(0, LEAST_HOSTS - (able.size() - without.size()));
        without.stream().limit(lacking).forEach(worker -> worker.hasCores = true);
    }

    private double threadsOf(Predicate<Worker> which) {
        return draft.workers.stream()
                .filter(which)
                .mapToDouble(Worker::firstThreads)
                .sum();
    }

    private void resize(double working, double wanted) {
        boolean grows = working < wanted;
        if (grows && draft.workers.stream().noneMatch(worker -> worker.inReserve && worker.takes())) {
            return;
        }
        double chosen = grows ? working : 0;
        for (Worker worker : bestFirst()) {
            if (worker.inReserve == grows) {
                worker.inReserve = chosen >= wanted - ROUNDING && !worker.host.eager();
                chosen += worker.firstThreads();
            }
        }
    }

    /** Any first few are spread over zones and machines. Among equals, those that have most already come first. */
    private List<Worker> bestFirst() {
        List<Worker> workers =
                new ArrayList<>(draft.workers.stream().filter(Worker::takes).toList());
        workers.sort(Comparator.comparing((Worker worker) -> worker.inReserve)
                .thenComparingDouble(worker -> -worker.load)
                .thenComparingDouble(worker -> -worker.capacity()));
        takeTurns(workers, worker -> worker.machine, Integer.MAX_VALUE);
        takeTurns(workers, worker -> worker.zone, ZONES_AT_ONCE);
        workers.sort(Comparator.comparing(worker -> !worker.hasCores));
        return workers;
    }

    /** So many places take turns until they have no more workers, and then the next ones. */
    private void takeTurns(List<Worker> workers, ToIntFunction<Worker> placeOf, int atOnce) {
        int size = draft.workers.size();
        int[] seen = new int[size];
        int[] batches = new int[size];
        int[] turns = new int[size];
        int places = 0;
        for (Worker worker : workers) {
            int place = placeOf.applyAsInt(worker);
            batches[place] = seen[place] == 0 ? places++ / atOnce : batches[place];
            turns[worker.number] = batches[place] * size + seen[place]++;
        }
        workers.sort(Comparator.comparingInt(worker -> turns[worker.number]));
    }
}
