package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.sequencer.RegionDraft.Part;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.cluster.wire.Region;
import io.starling.cluster.wire.RegionRecord;
import io.starling.model.geo.Box;
import java.util.ArrayList;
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

    private final ClusterState state;
    private final RegionLoads loads;

    RegionLifecycle(ClusterState state, RegionLoads loads) {
        this.state = state;
        this.loads = loads;
    }

    /** Whether some part of the globe has no serving region. */
    boolean hasHoles() {
        return state.regions().isEmpty()
                || state.regions().values().stream()
                        .anyMatch(record -> isBroken(record)
                                || (record.getRegion().getPhase() == Region.Phase.BUILDING
                                        && record.getReplacesCount() == 0));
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
        if (state.regions().isEmpty()) {
            new RegionDraft(state, loads, voters, change)
                    .start(List.of(new Part("", Box.GLOBE, null)), List.of(), false);
        } else if (!holes.isEmpty()) {
            LOG.warn("Rebuilding {} lost regions", holes.size());
            RegionDraft draft = new RegionDraft(state, loads, voters, change);
            holes.values().stream()
                    .sorted(Comparator.comparingDouble(loads::share).reversed())
                    .forEach(lost -> draft.start(List.of(Part.like(lost, null)), List.of(lost), false));
        }
    }

    private void advance(
            List<RegionRecord> group, Map<String, RegionRecord> holes, Reconfiguration.Builder change, long nowNanos) {
        List<Long> replaces = group.get(0).getReplacesList();
        List<RegionRecord> old = replaces.stream()
                .map(state.regions()::get)
                .filter(Objects::nonNull)
                .toList();
        boolean failed = old.size() < replaces.size()
                || old.stream().anyMatch(this::isBroken)
                || group.stream()
                        .anyMatch(record -> isBroken(record) || nowNanos - loads.of(record).phaseNanos > GIVE_UP_NANOS);
        if (failed) {
            group.forEach(record -> change.addDroppedRegions(record.getRegion().getId()));
            if (replaces.isEmpty()) {
                group.forEach(record -> holes.put(record.getPath(), record));
            }
        } else if (group.stream().allMatch(record -> loads.of(record).report.getReady())) {
            group.forEach(record -> change.addRegions(inPhase(record, Region.Phase.SERVING)));
            old.forEach(record -> change.addRegions(inPhase(record, Region.Phase.RETIRING)));
        }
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
