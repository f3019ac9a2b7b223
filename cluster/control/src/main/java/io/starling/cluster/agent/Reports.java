package io.starling.cluster.agent;

import io.starling.api.v1.GatewayStatus;
import io.starling.cluster.wire.CopyReport;
import io.starling.cluster.wire.Heartbeat;
import io.starling.cluster.wire.HostReport;
import io.starling.cluster.wire.LedgerReport;
import io.starling.cluster.wire.RegionReport;
import io.starling.cluster.wire.Report;
import io.starling.cluster.wire.WritesReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps the local actors' newest reports for the next heartbeat. */
final class Reports {
    private @Nullable HostReport host;
    private @Nullable LedgerReport ledger;
    private @Nullable WritesReport writes;
    private @Nullable GatewayStatus queries;

    /** Returns whether the manager is waiting for this news: that a region or the ledger has become ready, or lost. */
    boolean onReport(Report report) {
        switch (report.getOfCase()) {
            case LEDGER -> {
                boolean first = ledger == null;
                ledger = report.getLedger();
                return first;
            }
            case HOST -> {
                HostReport before = host;
                host = report.getHost();
                return before != null && hasNews(report.getHost(), before);
            }
            case WRITES -> writes = report.getWrites();
            case QUERIES -> queries = report.getQueries();
            case BARRIER, CUT_OFF, OWN_MAJORITY, FULL_DISKS, OF_NOT_SET -> {}
        }
        return false;
    }

    boolean hasReadDisk() {
        return ledger != null;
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
        if (host != null) {
            beat.setHost(host).setHostAgeNanos(nowNanos - host.getMadeNanos());
        }
    }

    String describe() {
        List<CopyReport> copies = ledger == null ? List.of() : ledger.getCopiesList();
        List<RegionReport> regions = host == null ? List.of() : host.getRegionsList();
        return "This node has copies of %d shards, with %d ids up to step %d, and %d regions with %d objects."
                .formatted(
                        copies.size(),
                        copies.stream().mapToLong(CopyReport::getIds).sum(),
                        copies.stream().mapToLong(CopyReport::getStep).max().orElse(0),
                        regions.size(),
                        regions.stream().mapToLong(RegionReport::getObjects).sum());
    }

    private static boolean hasNews(HostReport report, HostReport before) {
        for (RegionReport region : report.getRegionsList()) {
            boolean news = region.getReady() || region.getLost();
            for (RegionReport old : before.getRegionsList()) {
                news &= old.getId() != region.getId()
                        || old.getReady() != region.getReady()
                        || old.getLost() != region.getLost();
            }
            if (news) {
                return true;
            }
        }
        return false;
    }
}
