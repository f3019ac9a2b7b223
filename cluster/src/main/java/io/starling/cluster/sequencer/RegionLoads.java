package io.starling.cluster.sequencer;

import io.starling.cluster.wire.HostReport;
import io.starling.cluster.wire.Region;
import io.starling.cluster.wire.RegionRecord;
import io.starling.cluster.wire.RegionReport;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Collection;

/**
 * What each region costs, as a share of the whole cluster's work.
 *
 * <p>Measured time counts queries, results and overlap as they really are, but in a lightly loaded cluster it is mostly
 * noise. So the share leans on counts of objects and queries until the hosts are busy enough to measure.
 */
final class RegionLoads {
    private static final double OBJECTS_PER_QUERY = 10;
    private static final double NOISY_BUSY = 0.02;
    private static final double CLEAR_BUSY = 0.08;
    private static final double MOST_TRUST = 0.9;
    private static final double SMOOTHING = 0.2;

    /** A host gives many lines only for a moment, which in a crowd is over before a new region may be split. */
    private static final int SAMPLES_TO_KEEP_LINES = 10;

    /** A guess from one shard in 64 is too rough below this. */
    private static final int LEAST_EXPECTED_OBJECTS = 10_000;

    // Shares of the standing queries that span a border. Splits add to them, so a small number must count for little.
    private static final double USUAL_ON_BORDERS = 0.3;
    private static final double MOST_ON_BORDERS = 0.55;
    private static final double FEW_QUERIES = 1_000;

    final Newcomers newcomers;

    private final ClusterState state;
    private final Roster roster;
    private final Long2ObjectMap<Load> loads = new Long2ObjectOpenHashMap<>();
    private long seenVersion;
    private double totalBusy;
    private double totalWeight;
    private double totalObjects;
    private double trust;
    private boolean wholeKnown;

    RegionLoads(ClusterState state, Roster roster) {
        this.state = state;
        this.roster = roster;
        newcomers = new Newcomers(state);
    }

    /** Takes in the hosts' newest reports. */
    void refresh(long nowNanos) {
        newcomers.refresh(totalObjects > 0, nowNanos);
        if (seenVersion != state.version()) {
            seenVersion = state.version();
            loads.keySet().retainAll(state.regions().keySet());
        }
        for (RegionRecord record : state.regions().values()) {
            Region region = record.getRegion();
            Load load = of(region.getId());
            if (load.phase != region.getPhase()) {
                load.phase = region.getPhase();
                load.phaseNanos = nowNanos;
            }
            // Until its forerunners have given up their queries, a region does not show what it will cost.
            load.mature = region.getPhase() == Region.Phase.SERVING
                    && record.getReplacesList().stream().noneMatch(state.regions()::containsKey);
            Presence owner = roster.of(region.getOwner().getNode());
            Presence.Host host = owner == null ? null : owner.hosts.get(region.getHost());
            if (host != null && host.heardNanos() != load.reportNanos) {
                host.report().getRegionsList().stream()
                        .filter(report -> report.getId() == region.getId())
                        .forEach(report -> load.take(report, running(host.report()), host.heardNanos()));
            }
        }
    }

    /**
     * The part of a host's working time in which it had a core. Among many nodes several share one, and moves that
     * followed their waits would never end.
     */
    private double running(HostReport host) {
        return roster.patience().isLarge() && host.getCpu() < host.getBusy() ? host.getCpu() / host.getBusy() : 1;
    }

    /** Fixes the whole that shares are taken of. */
    void total(Collection<RegionRecord> regions, int hosts) {
        totalBusy = 0;
        totalWeight = 0;
        totalObjects = 0;
        wholeKnown = true;
        for (RegionRecord record : regions) {
            Load load = of(record);
            totalBusy += load.busy;
            totalWeight += load.weight;
            totalObjects += load.objects;
            wholeKnown &= load.known;
        }
        double clarity = (totalBusy / Math.max(1, hosts) - NOISY_BUSY) / (CLEAR_BUSY - NOISY_BUSY);
        trust = crowded() ? 0 : Math.max(0, Math.min(MOST_TRUST, clarity));
    }

    double share(RegionRecord record) {
        Load load = of(record);
        return (trust == 0 ? 0 : trust * load.busy / totalBusy) + (1 - trust) * load.weight / Math.max(1, totalWeight);
    }

    /** From 0 while the usual few queries span borders, to 1 when most do. */
    double overlap() {
        double queries = FEW_QUERIES;
        double onBorders = 0;
        for (Presence member : roster.present()) {
            queries += member.vitals.getGateway().getQueries();
            onBorders += member.vitals.getGateway().getBorderQueries();
        }
        double excess = (onBorders / queries - USUAL_ON_BORDERS) / (MOST_ON_BORDERS - USUAL_ON_BORDERS);
        return Math.max(0, Math.min(1, excess));
    }

    /** False while the size of some region is unknown, so that the others' shares are too high. */
    boolean wholeKnown() {
        return wholeKnown;
    }

    boolean crowded() {
        return roster.patience().crowded();
    }

    double totalWeight() {
        return totalWeight;
    }

    double totalObjects() {
        return totalObjects;
    }

    /** Gives a new region a part of its forerunners' cost, until it has shown its own. */
    void estimate(long region, Collection<RegionRecord> forerunners, double part) {
        Load load = new Load();
        for (RegionRecord forerunner : forerunners) {
            load.known |= of(forerunner).known;
            load.busy += part * of(forerunner).busy;
            load.weight += part * of(forerunner).weight;
            load.objects += part * of(forerunner).objects;
        }
        loads.put(region, load);
    }

    Load of(RegionRecord record) {
        return of(record.getRegion().getId());
    }

    private Load of(long region) {
        return loads.computeIfAbsent(region, unknown -> new Load());
    }

    static final class Load {
        RegionReport report = RegionReport.getDefaultInstance();

        /** The report whose lines to split by. */
        RegionReport lines = report;

        long reportNanos;
        long phaseNanos;
        double busy;
        double objects;

        /**
         * Objects, with each query counted as several. A query counts only at its centre: both halves of a small region
         * keep most of its guests, so with those a split would leave two regions nearly as heavy as the one.
         */
        double weight;

        /** The reports taken since the region became mature. */
        int samples;

        private Region.Phase phase = Region.Phase.UNRECOGNIZED;
        private boolean mature;
        private boolean known;

        private void take(RegionReport next, double running, long heardNanos) {
            report = next;
            if (next.getLinesCount() != 1 || lines.getLinesCount() <= 1 || samples >= SAMPLES_TO_KEEP_LINES) {
                lines = next;
            }
            reportNanos = heardNanos;
            known |= next.getReady() || next.hasExpectedObjects();
            if (mature) {
                samples++;
                // The first reports still count the time that loading took.
                busy += (running * next.getBusy() - busy) * (busy == 0 ? 1 : samples > 2 ? SMOOTHING : 0);
                objects = next.getObjects();
                weight =
                        next.getObjects() + OBJECTS_PER_QUERY * Math.max(0, next.getQueries() - next.getGuestQueries());
            } else if (next.getReady() || next.getExpectedObjects() >= LEAST_EXPECTED_OBJECTS) {
                double more = Math.max(0, Math.max(next.getObjects(), next.getExpectedObjects()) - objects);
                objects += more;
                weight += more;
            }
        }
    }
}
