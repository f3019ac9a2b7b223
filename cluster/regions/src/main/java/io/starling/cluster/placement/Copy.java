package io.starling.cluster.placement;

import io.starling.cluster.wire.Region;
import io.starling.cluster.wire.RegionRecord;
import io.starling.cluster.wire.RegionReport;
import org.jspecify.annotations.Nullable;

/** One region in this round: a copy of a box on one host. */
final class Copy {
    /** What the shares of a box add up to when they are given out anew. */
    static final int WHOLE_SHARE = 1_000;

    final Tile tile;

    /** Null if its host is no member. */
    final @Nullable Worker worker;

    /** Null until its host has reported on it. */
    final @Nullable RegionReport report;

    /** How long it has been in its phase, and with or without a share. */
    double seconds;

    /** How much of that time has passed since it last loaded anything. */
    double stuckSeconds;

    RegionRecord record;

    /** The copy that is to take its share and its place. */
    @Nullable
    Copy successor;

    @Nullable
    Copy forerunner;

    /** What it adds to its worker's load. */
    double load;

    Copy(Tile tile, RegionRecord record, @Nullable Worker worker, @Nullable RegionReport report) {
        this.tile = tile;
        this.record = record;
        this.worker = worker;
        this.report = report;
    }

    long id() {
        return record.getRegion().getId();
    }

    int share() {
        return record.getRegion().getShare();
    }

    /** Its share once the moves under way are done. */
    int futureShare() {
        return successor != null ? 0 : forerunner != null ? forerunner.share() : share();
    }

    boolean serves() {
        return record.getRegion().getPhase() == Region.Phase.SERVING;
    }

    boolean builds() {
        return record.getRegion().getPhase() == Region.Phase.BUILDING;
    }

    boolean isLost() {
        return worker == null || (report != null && report.getLost());
    }

    /** Whether it is lost because its host had no memory for it. */
    boolean isUnfit() {
        return report != null && report.hasUnfit();
    }

    /** Whether it is known to be exact, on a host that answers. */
    boolean isReady() {
        return worker != null && !worker.host.silent() && report != null && report.getReady();
    }

    boolean keeps() {
        return worker != null && worker.keeps();
    }

    boolean stays() {
        return worker != null && worker.stays();
    }
}
