package io.starling.benchmarks.index;

import io.starling.api.v1.Query;
import io.starling.bench.city.Questions.Question;
import io.starling.index.RegionIndex;
import io.starling.model.geo.Degrees;
import io.starling.model.geo.Footprint;
import io.starling.model.geo.Polygons;
import org.jspecify.annotations.Nullable;

/** One query's share in one region, with its first result. */
final class WatchPart {
    final Region region;
    int handle = -1;
    int count;
    double lastMeters;

    private Query query = Query.getDefaultInstance();
    private @Nullable Polygons piece;
    private int lonE7;
    private int latE7;
    private double reachMeters;
    private boolean moves;

    WatchPart(Region region) {
        this.region = region;
    }

    void aim(Question question, Footprint footprint, double meters) {
        query = question.query();
        moves = question.moves();
        lonE7 = Degrees.toE7(query.getNearest().getLon());
        latE7 = Degrees.toE7(query.getNearest().getLat());
        reachMeters = meters;
        if (footprint instanceof Footprint.Area area) {
            piece = area.polygons().piece(region.box, area.aheadSeconds());
        }
        region.starting.add(this);
    }

    /** A part that has not started yet is answered once. */
    void end() {
        region.ending.add(this);
    }

    void start(RegionIndex index, long tag, long since) {
        if (handle >= 0) {
            index.move(handle, lonE7, latE7, reachMeters, tag);
        } else if (piece != null) {
            handle = index.watch(query, piece, moves, tag);
            index.startFrom(handle, since);
        } else if (region.map != null && query.getNearest().hasRoad()) {
            handle = index.watch(query, region.map, reachMeters, tag);
        } else {
            handle = index.watch(query, reachMeters, moves, tag);
        }
    }
}
