package io.starling.cluster.sequencer;

import io.starling.cluster.env.Boxes;
import io.starling.cluster.sequencer.RegionDraft.Part;
import io.starling.cluster.wire.RegionRecord;
import io.starling.cluster.wire.RegionReport;
import io.starling.cluster.wire.SplitLine;
import io.starling.model.geo.Box;
import java.util.ArrayList;
import java.util.List;

/**
 * How large a region may be, and the parts of one that is larger.
 *
 * <p>The limit is a share of the cluster's whole cost, so the number of regions follows the number of hosts, whatever
 * the load.
 */
final class RegionSizes {
    static final double LEAST_WEIGHT_TO_SPLIT = 16;
    static final int MANY_HOSTS = 64;

    /** Small regions even out the hosts and move quickly, but more queries cross their borders. */
    private static final double REGIONS_PER_HOST = 2.5;

    /** When most queries span several regions, as they do with look-ahead, each border repeats much of their work. */
    private static final double REGIONS_PER_HOST_WHEN_OVERLAPPING = 1.4;

    private static final double REGIONS_PER_HOST_WHEN_MANY = 1.1;

    /**
     * A crowded host's work is mostly waking up, whatever it holds, and counts of a few dozen are noisy. So the limit is
     * far off, and it is the hosts with nothing that get the regions split, until each has one.
     */
    private static final double REGIONS_PER_HOST_WHEN_CROWDED = 0.5;

    private static final double MERGE_BELOW = 0.7;

    /** Below this weight a region splits only so that every host has one. */
    private static final double SMALL_WEIGHT = 3_000;

    final double hostShare;
    final double limit;

    /** Two halves merge below this. It is less than a host's share, or their merging would leave a host with nothing. */
    final double least;

    private final RegionLoads loads;

    RegionSizes(int hosts, RegionLoads loads) {
        this.loads = loads;
        hostShare = 1.0 / Math.max(1, hosts);
        double regionsPerHost =
                REGIONS_PER_HOST + loads.overlap() * (REGIONS_PER_HOST_WHEN_OVERLAPPING - REGIONS_PER_HOST);
        double whenMany = loads.crowded() ? REGIONS_PER_HOST_WHEN_CROWDED : REGIONS_PER_HOST_WHEN_MANY;
        limit = Math.max(
                hostShare / (hosts > MANY_HOSTS ? whenMany : regionsPerHost),
                Math.min(0.9 * hostShare, SMALL_WEIGHT / Math.max(1, loads.totalWeight())));
        least = MERGE_BELOW * Math.min(limit, hostShare);
    }

    /** Two parts, or none if no line helps. */
    List<Part> halves(RegionRecord record) {
        return divide(record, Double.POSITIVE_INFINITY);
    }

    /** Two parts or more, as far as the region's lines bring them under the limit, or none if no line helps. */
    List<Part> parts(RegionRecord record) {
        return divide(record, Math.max(limit / loads.share(record), LEAST_WEIGHT_TO_SPLIT / loads.of(record).weight));
    }

    private List<Part> divide(RegionRecord record, double largestFraction) {
        List<Part> numbered = new ArrayList<>(List.of(Part.like(record, null)));
        List<Part> undivided = new ArrayList<>(numbered);
        for (SplitLine line : lines(loads.of(record).lines)) {
            Part part = numbered.get(line.getPart());
            if (!crosses(line, part.box()) || (line.getPart() > 0 && part.fraction() <= largestFraction)) {
                break;
            }
            Box lower = Boxes.below(part.box(), line.getByLongitude(), line.getFirst());
            Box upper = Boxes.from(part.box(), line.getByLongitude(), line.getFirst());
            List<Part> halves = List.of(
                    new Part(part.path() + "0", lower, part.fraction() * line.getLowerShare(), null),
                    new Part(part.path() + "1", upper, part.fraction() * (1 - line.getLowerShare()), null));
            numbered.addAll(halves);
            undivided.remove(part);
            undivided.addAll(halves);
        }
        return undivided.size() > 1 ? undivided : List.of();
    }

    private static List<SplitLine> lines(RegionReport report) {
        if (report.getSplitCase() == RegionReport.SplitCase.SPLIT_NOT_SET) {
            return List.of();
        }
        return report.getLinesCount() > 0
                ? report.getLinesList()
                : List.of(SplitLine.newBuilder()
                        .setByLongitude(report.hasSplitLon())
                        .setFirst(report.hasSplitLon() ? report.getSplitLon() : report.getSplitLat())
                        .setLowerShare(0.5f)
                        .build());
    }

    private static boolean crosses(SplitLine line, Box box) {
        return line.getByLongitude()
                ? line.getFirst() > box.west() && line.getFirst() <= box.east()
                : line.getFirst() > box.south() && line.getFirst() <= box.north();
    }
}
