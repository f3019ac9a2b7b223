package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.sequencer.RegionDraft.Part;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.cluster.wire.Region;
import io.starling.cluster.wire.RegionRecord;
import io.starling.model.geo.Box;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes regions from building through serving to retired, and rebuilds those that are lost. */
final class RegionLifecycle {
    private static final Logger LOG = LoggerFactory.getLogger(RegionLifecycle.class);

    /** Time for the gateways to hear that a region is retiring, after which its count of queries only falls. */
    private static final long NOTICE_NANOS = MILLISECONDS.toNanos(200);

    private static final long GIVE_UP_NANOS = SECONDS.toNanos(30);

    /** Any host loads this many in a moment, and keeps up with them until the region can be split as it serves. */
    private static final int EASY_OBJECTS = 50_000;

    /** In limits. */
    private static final double FAR_TOO_LARGE = 2;

    private final ClusterState state;
    private final RegionLoads loads;

    RegionLifecycle(ClusterState state, RegionLoads loads) {
        this.state = state;
        this.loads = loads;
    }

    /** Whether some part of the globe has no serving region. */
    boolean hasHoles() {
        return state.regions().isEmpty()
                || state.regions().values().stream().anyMatch(record -> isBroken(record) || fillsHole(record));
    }

    void plan(Reconfiguration.Builder change, List<String> voters, long nowNanos) {
        if (state.members().values().stream().allMatch(node -> node.getHosts() == 0)) {
            return;
        }
        Map<Long, List<RegionRecord>> groups = new TreeMap<>();
        Map<String, RegionRecord> holes = new TreeMap<>();
        Set<String> servedPaths = new HashSet<>();
        for (RegionRecord record : state.regions().values()) {
            Region region = record.getRegion();
            if (region.getPhase() == Region.Phase.BUILDING) {
                groups.computeIfAbsent(record.getGroup(), group -> new ArrayList<>())
                        .add(record);
            } else if (region.getPhase() == Region.Phase.RETIRING) {
                if (isBroken(record) || isDone(loads.of(record), nowNanos)) {
                    change.addDroppedRegions(region.getId());
                }
            } else if (isBroken(record)) {
                change.addDroppedRegions(region.getId());
                holes.put(record.getPath(), record);
            } else {
                servedPaths.add(record.getPath());
            }
        }
        holes.keySet().removeAll(servedPaths);
        groups.values().forEach(group -> advance(group, holes, change, nowNanos));
        List<RegionRecord> large = groups.values().stream()
                .flatMap(List::stream)
                .filter(record -> fillsHole(record) && !holes.containsKey(record.getPath()))
                .filter(record -> isHard(record) && !loads.of(record).report.getReady())
                .toList();
        if (state.regions().isEmpty()) {
            new RegionDraft(state, loads, voters, change)
                    .start(List.of(new Part("", Box.GLOBE, 1, null)), List.of(), false);
        } else if (!holes.isEmpty() || !large.isEmpty()) {
            fill(holes.values(), large, new RegionDraft(state, loads, voters, change), change);
        }
    }

    /** Rebuilds the lost regions. Those and the loading ones that no host may manage are split without serving first. */
    private void fill(
            Collection<RegionRecord> lost,
            List<RegionRecord> loading,
            RegionDraft draft,
            Reconfiguration.Builder change) {
        var sizes = new RegionSizes(draft.hosts.size(), loads);
        if (!lost.isEmpty()) {
            LOG.warn("Rebuilding {} lost regions", lost.size());
        }
        for (RegionRecord record : lost.stream()
                .sorted(Comparator.comparingDouble(loads::share).reversed())
                .toList()) {
            List<Part> parts = partsIfTooLarge(record, sizes);
            boolean beatItsHost =
                    fillsHole(record) && state.isMember(record.getRegion().getOwner());
            if (parts.isEmpty() && beatItsHost && isHard(record)) {
                parts = sizes.halves(record);
            }
            draft.start(parts.isEmpty() ? List.of(Part.like(record, null)) : parts, List.of(record), false);
        }
        for (RegionRecord record : loading) {
            List<Part> parts = partsIfTooLarge(record, sizes);
            if (!parts.isEmpty()) {
                LOG.info(
                        "Splitting region {} {} ways as it loads, since it would hold {} objects",
                        record.getRegion().getId(),
                        parts.size(),
                        Math.round(loads.of(record).objects));
                change.addDroppedRegions(record.getRegion().getId());
                draft.start(parts, List.of(record), false);
            }
        }
    }

    private List<Part> partsIfTooLarge(RegionRecord record, RegionSizes sizes) {
        return isHard(record) && loads.wholeKnown() && loads.share(record) > FAR_TOO_LARGE * sizes.limit
                ? sizes.parts(record)
                : List.of();
    }

    private boolean isHard(RegionRecord record) {
        return loads.of(record).objects > EASY_OBJECTS;
    }

    private static boolean fillsHole(RegionRecord record) {
        return record.getRegion().getPhase() == Region.Phase.BUILDING && record.getReplacesCount() == 0;
    }

    private void advance(
            List<RegionRecord> group, Map<String, RegionRecord> holes, Reconfiguration.Builder change, long nowNanos) {
        List<Long> replaces = group.get(0).getReplacesList();
        List<RegionRecord> old = replaces.stream()
                .map(state.regions()::get)
                .filter(Objects::nonNull)
                .toList();
        boolean failed = old.size() < replaces.size()
                || group.stream()
                        .anyMatch(record -> isBroken(record) || nowNanos - loads.of(record).phaseNanos > GIVE_UP_NANOS);
        boolean orphaned = old.stream().anyMatch(this::isBroken);
        if (orphaned && !failed && old.size() == 1 && hasNoMirrors(group)) {
            // A region that outgrows its host is often lost before its parts are ready, and they are what it needs.
            holes.remove(old.get(0).getPath());
            group.forEach(record -> change.addRegions(record.toBuilder()
                    .clearReplaces()
                    .setGroup(record.getRegion().getId())));
        } else if (failed || orphaned) {
            group.forEach(record -> change.addDroppedRegions(record.getRegion().getId()));
            if (replaces.isEmpty()) {
                group.forEach(record -> holes.put(record.getPath(), record));
            }
        } else if (group.stream().allMatch(record -> loads.of(record).report.getReady())) {
            group.forEach(record -> change.addRegions(inPhase(record, Region.Phase.SERVING)));
            old.forEach(record -> change.addRegions(inPhase(record, Region.Phase.RETIRING)));
        }
    }

    private static boolean hasNoMirrors(List<RegionRecord> group) {
        return group.stream().map(RegionRecord::getPath).distinct().count() == group.size();
    }

    private boolean isBroken(RegionRecord record) {
        return !state.isMember(record.getRegion().getOwner())
                || loads.of(record).report.getLost();
    }

    private static boolean isDone(RegionLoads.Load load, long nowNanos) {
        return (load.report.getReady()
                        && load.report.getQueries() == 0
                        && load.reportNanos - load.phaseNanos > NOTICE_NANOS)
                || nowNanos - load.phaseNanos > GIVE_UP_NANOS;
    }

    private static RegionRecord inPhase(RegionRecord record, Region.Phase phase) {
        return record.toBuilder()
                .setRegion(record.getRegion().toBuilder().setPhase(phase))
                .build();
    }
}
