package io.starling.index.benchmark;

import io.starling.api.v1.Query;
import io.starling.index.benchmark.BenchLoad.Askers;
import io.starling.index.benchmark.BenchRegion.Part;
import io.starling.model.geo.Footprint;
import java.util.ArrayList;
import java.util.List;

/** One query and its parts. Like a gateway, it starts a nearest query at home and widens it until it has k members. */
final class BenchWatch {
    final Askers kind;
    Query query;

    private final List<Part> parts = new ArrayList<>();
    private double reachMeters;

    BenchWatch(Askers kind, Query query) {
        this.kind = kind;
        this.query = query;
    }

    /** Starts it, or starts it again as another query. A part in a region that it stays in is moved. */
    void start(Query next, List<BenchRegion> regions) {
        query = next;
        reachMeters = 0;
        List<Part> old = new ArrayList<>(parts);
        parts.clear();
        Footprint footprint = Footprint.of(query);
        for (BenchRegion region : regions) {
            if (footprint.touches(region.box, 0)) {
                Part here = old.stream()
                        .filter(part -> part.region == region && query.hasNearest())
                        .findAny()
                        .orElse(null);
                old.remove(here);
                parts.add(
                        here == null
                                ? region.watch(query, footprint, Double.POSITIVE_INFINITY, kind.moves)
                                : here.move(query));
            }
        }
        old.forEach(Part::end);
    }

    /** Adds the parts that its last results call for. Returns false once it needs no more. */
    boolean widen(List<BenchRegion> regions) {
        if (parts.stream().anyMatch(part -> !part.complete)) {
            return true;
        }
        int k = query.getNearest().getK();
        if (k == 0 || reachMeters > 2e7) {
            return false;
        }
        boolean enough = parts.stream().mapToInt(part -> part.count).sum() >= k;
        if (enough && reachMeters > 0) {
            return false;
        }
        reachMeters = enough ? parts.get(0).lastMeters * (1 + 2 / Math.sqrt(k)) + 20 : Math.max(1_000, 4 * reachMeters);
        Footprint footprint = Footprint.of(query);
        for (BenchRegion region : regions) {
            if (footprint.touches(region.box, reachMeters) && parts.stream().noneMatch(part -> part.region == region)) {
                parts.add(region.watch(query, footprint, reachMeters, false));
            }
        }
        return !enough;
    }

    void end() {
        parts.forEach(Part::end);
        parts.clear();
    }
}
