package io.starling.cluster.agent;

import io.starling.api.v1.GatewayStatus;
import io.starling.cluster.env.Address;
import io.starling.cluster.wire.Heartbeat;
import io.starling.cluster.wire.HostReport;
import io.starling.cluster.wire.LedgerReport;
import io.starling.cluster.wire.NumberedHostReport;
import io.starling.cluster.wire.Report;
import io.starling.cluster.wire.WritesReport;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Keeps the local actors' newest reports, and puts those that the leader has not been sent into a heartbeat. */
final class Reports {
    private final Map<Integer, Timed> hosts = new TreeMap<>();
    private final Map<Integer, Timed> newHosts = new TreeMap<>();
    private @Nullable LedgerReport ledger;
    private @Nullable WritesReport writes;
    private @Nullable GatewayStatus queries;
    private long ledgerNanos;
    private boolean ledgerIsNew;
    private boolean barrier;

    void onReport(int slot, Report report, long nowNanos) {
        switch (report.getOfCase()) {
            case LEDGER -> {
                ledger = report.getLedger();
                ledgerNanos = nowNanos;
                ledgerIsNew = true;
            }
            case HOST -> {
                var timed = new Timed(report.getHost(), nowNanos);
                hosts.put(slot - Address.FIRST_HOST, timed);
                newHosts.put(slot - Address.FIRST_HOST, timed);
            }
            case WRITES -> writes = report.getWrites();
            case QUERIES -> queries = report.getQueries();
            case BARRIER -> barrier = true;
            case OF_NOT_SET -> {}
        }
    }

    /** It is about to place its forerunner's regions, and would take a host that has not reported for an empty one. */
    void onNewLeader() {
        newHosts.putAll(hosts);
    }

    /** Hosts repeat themselves often enough, and a leader times each of their reports, so it gets none twice. */
    void addTo(Heartbeat.Builder beat, boolean all, long nowNanos) {
        if (ledger != null && (all || ledgerIsNew)) {
            beat.setLedger(ledger).setLedgerAgeNanos(nowNanos - ledgerNanos);
        }
        if (writes != null) {
            beat.setWrites(writes);
        }
        if (queries != null && all) {
            beat.getVitalsBuilder().setGateway(queries);
        }
        newHosts.forEach((host, timed) -> beat.addHosts(NumberedHostReport.newBuilder()
                .setHost(host)
                .setReport(timed.report)
                .setAgeNanos(nowNanos - timed.madeNanos)));
        beat.setBarrier(barrier);
        newHosts.clear();
        ledgerIsNew = false;
        barrier = false;
    }

    private record Timed(HostReport report, long madeNanos) {}
}
