package io.starling.cluster.sequencer;

import static io.starling.cluster.sequencer.RegionSizes.LEAST_WEIGHT_TO_SPLIT;
import static io.starling.cluster.sequencer.RegionSizes.MANY_HOSTS;

import io.starling.cluster.env.Boxes;
import io.starling.cluster.sequencer.RegionDraft.Host;
import io.starling.cluster.sequencer.RegionDraft.Part;
import io.starling.cluster.wire.RegionRecord;
import io.starling.model.geo.Box;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One round of splitting, mirroring, merging, moving and swapping regions.
 *
 * <p>A region splits above the limit and merges well below it, which leaves room for drift.
 */
final class Balancer {
    private static final Logger LOG = LoggerFactory.getLogger(Balancer.class);

    private static final int LEAST_OBJECTS_EACH = 16;
    private static final int LEAST_QUERIES_TO_MIRROR = 200;
    private static final int SAMPLES_TO_SPLIT = 1;
    private static final int SAMPLES_TO_MOVE = 10;
    private static final int SAMPLES_TO_MERGE = 20;
    private static final int CHANGES_PER_HOST = 3;
    private static final int LEAST_AT_ONCE = 4;

    /** A merge is never urgent, and a third of all regions fall due together when a zone is lost. */
    private static final int HOSTS_PER_MERGE = 24;

    /** In a host's shares. */
    private static final double LEAST_GAIN = 0.08;

    /** A region that a heavy host gives to a light one, and perhaps one that it takes in return. */
    private record Trade(RegionRecord given, @Nullable RegionRecord taken) {}

    private record Priced(List<RegionRecord> cell, double share) {}

    private final RegionDraft draft;
    private final RegionLoads loads;
    private final RegionSizes sizes;
    private final double hostShare;
    private final double limit;

    /** By path, a region with its mirrors. Those that this round has changed are taken out. */
    private final Map<String, List<RegionRecord>> cells = new LinkedHashMap<>();

    Balancer(RegionDraft draft, RegionLoads loads) {
        this.draft = draft;
        this.loads = loads;
        sizes = new RegionSizes(draft.hosts.size(), loads);
        hostShare = sizes.hostShare;
        limit = sizes.limit;
        draft.standing.forEach(record -> cells.computeIfAbsent(record.getPath(), path -> new ArrayList<>())
                .add(record));
    }

    /** Takes whether small regions may merge. */
    void plan(boolean merging) {
        if (draft.hosts.isEmpty()) {
            return;
        }
        List<List<RegionRecord>> dearestFirst = cells.values().stream()
                .map(cell -> new Priced(cell, share(cell)))
                .sorted(Comparator.comparingDouble(priced -> -priced.share))
                .map(Priced::cell)
                .toList();
        // A split also gets a region off its host, and one that is too large might not load anywhere whole.
        dearestFirst.forEach(this::divide);
        dearestFirst.forEach(this::evacuate);
        if (merging) {
            dearestFirst.forEach(this::merge);
        }
        supply(dearestFirst);
        level();
    }

    private void evacuate(List<RegionRecord> cell) {
        if (cells.containsKey(cell.get(0).getPath())
                && cell.stream().map(draft::hostOf).anyMatch(host -> !host.fit && host.changing < CHANGES_PER_HOST)) {
            replace(cell, Collections.nCopies(cell.size(), Part.like(cell.get(0), null)), "Moving away");
        }
    }

    private void divide(List<RegionRecord> cell) {
        RegionRecord first = cell.get(0);
        RegionLoads.Load load = loads.of(first);
        int mirrors = cell.size();
        double each = share(cell) / mirrors;
        // A region near the limit must stay there for a while, or noise would split it.
        if (!mayChange(cell, each > 1.5 * limit ? SAMPLES_TO_SPLIT : SAMPLES_TO_MOVE)) {
            return;
        }
        boolean tooLarge = each > limit && load.weight >= LEAST_WEIGHT_TO_SPLIT && mirrors == 1;
        List<Part> parts = tooLarge ? sizes.parts(first) : List.of();
        if (!parts.isEmpty()) {
            replace(cell, parts, "Splitting");
        } else if (each > Math.max(limit, 0.9 * hostShare)
                && load.report.getQueries() >= LEAST_QUERIES_TO_MIRROR
                && mirrors < draft.hosts.size()) {
            replace(cell, Collections.nCopies(mirrors + 1, Part.like(first, null)), "Mirroring");
        } else if (mirrors > 1 && share(cell) / (mirrors - 1) < 0.5 * hostShare && mayChange(cell, SAMPLES_TO_MERGE)) {
            replace(cell, Collections.nCopies(mirrors - 1, Part.like(first, null)), "Dropping a mirror of");
        }
    }

    private void merge(List<RegionRecord> low) {
        String path = low.get(0).getPath();
        if (!path.endsWith("0") || draft.changing() >= Math.max(LEAST_AT_ONCE, draft.hosts.size() / HOSTS_PER_MERGE)) {
            return;
        }
        String parent = path.substring(0, path.length() - 1);
        List<RegionRecord> high = cells.get(parent + "1");
        if (high == null || !mayChange(low, SAMPLES_TO_MERGE) || !mayChange(high, SAMPLES_TO_MERGE)) {
            return;
        }
        List<RegionRecord> both = Stream.concat(low.stream(), high.stream()).toList();
        double weight =
                both.stream().mapToDouble(record -> loads.of(record).weight).sum();
        if (share(both) < sizes.least || weight < LEAST_WEIGHT_TO_SPLIT / 2) {
            Box box = Boxes.join(
                    Boxes.of(low.get(0).getRegion().getBounds()),
                    Boxes.of(high.get(0).getRegion().getBounds()));
            replace(both, List.of(new Part(parent, box, 1, null)), "Merging");
        }
    }

    /**
     * Finds objects for each host that has none, which no threshold on shares ensures among hundreds of small regions.
     * It takes a region from a host that has another, or else half of a large one.
     */
    private void supply(List<List<RegionRecord>> dearestFirst) {
        Queue<Host> idle = draft.hosts.stream()
                .filter(host -> host.peopled == 0 && host.changing == 0 && !loads.newcomers.includes(host.owner))
                .collect(Collectors.toCollection(ArrayDeque::new));
        if (idle.isEmpty() || loads.totalObjects() < LEAST_OBJECTS_EACH * draft.hosts.size()) {
            return;
        }
        List<RegionRecord> givers = dearestFirst.stream()
                .filter(cell -> cell.size() == 1 && loads.of(cell.get(0)).objects >= LEAST_OBJECTS_EACH / 4.0)
                .map(cell -> cell.get(0))
                .toList();
        for (RegionRecord record : givers.stream()
                .sorted(Comparator.comparingDouble(record -> -draft.hostOf(record).share))
                .toList()) {
            if (!idle.isEmpty() && draft.hostOf(record).peopled > 1 && mayGive(record)) {
                replace(List.of(record), List.of(Part.like(record, idle.remove())), "Moving");
            }
        }
        for (RegionRecord record : givers) {
            // Smaller halves would be merged again.
            if (!idle.isEmpty() && loads.share(record) > sizes.least && mayGive(record)) {
                List<Part> halves = sizes.halves(record);
                if (!halves.isEmpty()) {
                    idle.remove();
                    replace(List.of(record), halves, "Splitting");
                }
            }
        }
    }

    private boolean mayGive(RegionRecord record) {
        return draft.hostOf(record).changing == 0 && mayChange(List.of(record), SAMPLES_TO_SPLIT);
    }

    /** Moves a region from each of the heaviest hosts to one of the lightest, where that narrows a real gap. */
    private void level() {
        Map<Host, List<RegionRecord>> movable = new LinkedHashMap<>();
        for (List<RegionRecord> cell : cells.values()) {
            if (cell.size() == 1 && mayChange(cell, SAMPLES_TO_MOVE)) {
                movable.computeIfAbsent(draft.hostOf(cell.get(0)), host -> new ArrayList<>())
                        .add(cell.get(0));
            }
        }
        List<Host> byShare = draft.hosts.stream()
                .filter(host -> host.changing == 0 && !host.isFull())
                .sorted(Comparator.comparingDouble(host -> host.share))
                .toList();
        double tolerance = draft.hosts.size() > MANY_HOSTS ? Math.max(1.6, limit / hostShare) : 1.2;
        int light = 0;
        for (int heavy = byShare.size() - 1; heavy > light && hasRoom(); heavy--) {
            Host from = byShare.get(heavy);
            Host to = byShare.get(light);
            double gap = from.share - to.share;
            if (from.share < tolerance * hostShare && to.share > hostShare / (tolerance * tolerance)) {
                return;
            }
            if (to.isFull()) {
                light++;
                continue;
            }
            Trade trade = bestTrade(movable.getOrDefault(from, List.of()), movable.getOrDefault(to, List.of()), gap);
            if (trade != null) {
                replace(List.of(trade.given), List.of(Part.like(trade.given, to)), "Moving");
                if (trade.taken != null) {
                    replace(List.of(trade.taken), List.of(Part.like(trade.taken, from)), "Swapping in");
                }
                light++;
            }
        }
    }

    /** Large regions may all overshoot the gap. Only then is one swapped for a smaller one, which costs two moves. */
    private @Nullable Trade bestTrade(List<RegionRecord> heavy, List<RegionRecord> light, double gap) {
        Stream<Trade> moves = heavy.stream().map(given -> new Trade(given, null));
        Stream<Trade> swaps = heavy.stream().flatMap(given -> light.stream().map(taken -> new Trade(given, taken)));
        return best(moves, gap).or(() -> best(swaps, gap)).orElse(null);
    }

    private Optional<Trade> best(Stream<Trade> trades, double gap) {
        ToDoubleFunction<Trade> gain = trade -> {
            double moved = loads.share(trade.given) - (trade.taken == null ? 0 : loads.share(trade.taken));
            return Math.min(moved, gap - moved);
        };
        return trades.filter(trade -> gain.applyAsDouble(trade) > LEAST_GAIN * hostShare)
                .max(Comparator.comparingDouble(gain));
    }

    private boolean mayChange(List<RegionRecord> cell, int samples) {
        return hasRoom()
                && cells.containsKey(cell.get(0).getPath())
                && cell.stream()
                        .allMatch(record -> loads.of(record).samples >= samples
                                && draft.hostOf(record).changing < CHANGES_PER_HOST);
    }

    private boolean hasRoom() {
        return draft.changing() < Math.max(LEAST_AT_ONCE, draft.hosts.size());
    }

    private void replace(List<RegionRecord> old, List<Part> parts, String verb) {
        old.forEach(record -> cells.remove(record.getPath()));
        LOG.debug(
                "{} region {}, with {}% of a host's share",
                verb, old.get(0).getRegion().getId(), Math.round(100 * share(old) / hostShare));
        draft.start(parts, old, true);
    }

    private double share(List<RegionRecord> regions) {
        return regions.stream().mapToDouble(loads::share).sum();
    }
}
