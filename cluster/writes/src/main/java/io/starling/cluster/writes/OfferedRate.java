package io.starling.cluster.writes;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.RecentShare;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Report;
import io.starling.cluster.wire.WritesReport;

/** Tells the node's agent how many writes a second reach this gateway, whether or not they are let in. */
final class OfferedRate {
    private final Env env;
    private final long periodNanos;
    private final RecentShare rate;
    private long lastNanos;

    OfferedRate(Env env, long periodNanos) {
        this.env = env;
        this.periodNanos = periodNanos;
        rate = new RecentShare(5 * periodNanos);
        lastNanos = env.nanos();
    }

    /** Takes the writes since the last call, and returns the rate. */
    long report(long offered) {
        long now = env.nanos();
        rate.add(offered * 1e9 / Math.max(periodNanos, now - lastNanos), now - lastNanos);
        lastNanos = now;
        long perSecond = (long) rate.get();
        var report = Report.newBuilder().setWrites(WritesReport.newBuilder().setPerSecond(perSecond));
        env.send(
                new Address(env.self().node(), Address.AGENT),
                Envelope.newBuilder().setReport(report).build());
        return perSecond;
    }
}
