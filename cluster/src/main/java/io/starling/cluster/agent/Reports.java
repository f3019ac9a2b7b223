package io.starling.cluster.agent;

import io.starling.api.v1.GatewayStatus;
import io.starling.cluster.env.Address;
import io.starling.cluster.wire.CopyReport;
import io.starling.cluster.wire.Heartbeat;
import io.starling.cluster.wire.HostReport;
import io.starling.cluster.wire.LedgerReport;
import io.starling.cluster.wire.NumberedHostReport;
import io.starling.cluster.wire.RegionReport;
import io.starling.cluster.wire.Report;
import io.starling.cluster.wire.WritesReport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Keeps the local actors' newest reports for the next heartbeat. */
final class Reports {
    private final Map<Integer, Timed> hosts = new TreeMap<>();
    private @Nullable LedgerReport ledger;
    private @Nullable WritesReport writes;
    private @Nullable GatewayStatus queries;

    private record Timed(HostReport report, long madeNanos) {}

    /** Returns whether the manager is waiting for this news: that a region or the ledger has become ready, or lost. */
    boolean onReport(int slot, Report report, long nowNanos) {
        switch (report.getOfCase()) {
            case LEDGER -> {
                boolean first = ledger == null;
                ledger = report.getLedger();
                return first;
            }
            case HOST -> {
                Timed before = hosts.put(slot - Address.FIRST_HOST, new Timed(report.getHost(), nowNanos));
                return before != null && !settled(before.report).containsAll(settled(report.getHost()));
            }
            case WRITES -> writes = report.getWrites();
            case QUERIES -> queries = report.getQueries();
            case BARRIER, OF_NOT_SET -> {}
        }
        return false;
    }

    void addTo(Heartbeat.Builder beat, long nowNanos) {
        if (ledger != null) {
            beat.setLedger(ledger);
        }
        if (writes != null) {
            beat.setWrites(writes);
        }
        if (queries != null) {
            beat.getVitalsBuilder().setGateway(queries);
        }
        hosts.forEach((host, timed) -> beat.addHosts(NumberedHostReport.newBuilder()
                .setHost(host)
                .setReport(timed.report)
                .setAgeNanos(nowNanos - timed.madeNanos)));
    }

    String describe() {
        List<CopyReport> copies = ledger == null ? List.of() : ledger.getCopiesList();
        List<RegionReport> regions = hosts.values().stream()
                .flatMap(host -> host.report.getRegionsList().stream())
                .toList();
        return "This node has copies of %d shards, with %d ids up to step %d, and %d regions with %d objects."
                .formatted(
                        copies.size(),
                        copies.stream().mapToLong(CopyReport::getIds).sum(),
                        copies.stream().mapToLong(CopyReport::getStep).max().orElse(0),
                        regions.size(),
                        regions.stream().mapToLong(RegionReport::getObjects).sum());
    }

    private static List<String> settled(HostReport report) {
        return report.getRegionsList().stream()
                .filter(region -> region.getReady() || region.getLost())
                .map(Reports::stateOf)
                .toList();
    }

    private static String stateOf(RegionReport region) {
        return region.getId() + (region.getLost() ? " lost" : " ready");
    }
}
