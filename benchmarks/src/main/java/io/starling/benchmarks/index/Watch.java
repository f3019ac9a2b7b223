package io.starling.benchmarks.index;

import io.starling.api.v1.Query;
import io.starling.bench.city.Questions.Question;
import io.starling.model.geo.Footprint;
import io.starling.roads.Metric;
import io.starling.roads.RoadMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One query and its parts. Like a gateway, it starts a nearest query at home and widens it until it has k members. */
final class Watch {
    private static final double HALF_THE_GLOBE_METERS = 2.1e7;

    private final List<Region> regions;
    private final List<Watch> widening;
    private final List<WatchPart> parts = new ArrayList<>(1);
    private @Nullable Question question;
    private double reachMeters;

    Watch(List<Region> regions, List<Watch> widening) {
        this.regions = regions;
        this.widening = widening;
    }

    /** Starts it, or replaces its query. A nearest query keeps its reach, and its parts move. */
    void ask(Question asked) {
        Question next = withSpan(asked);
        question = next;
        if (next.query().hasNearest()) {
            widening.add(this);
        } else {
            end();
            question = next;
        }
        place(next);
    }

    /** Places it again if its last results call for another reach. */
    void widen() {
        if (question == null || !question.query().hasNearest()) {
            return;
        }
        int k = question.query().getNearest().getK();
        int found = parts.stream().mapToInt(part -> part.count).sum();
        double farthest =
                parts.stream().mapToDouble(part -> part.lastMeters).max().orElse(0);
        double enough = parts.stream()
                .filter(part -> part.count >= k)
                .mapToDouble(part -> part.lastMeters)
                .min()
                .orElse(farthest);
        double ideal = enough * (1 + 2 / Math.sqrt(k)) + 20;
        Footprint.Disc disc = (Footprint.Disc) Footprint.of(question.query());
        if (found < k && reachMeters < Math.min(disc.meters(), HALF_THE_GLOBE_METERS)) {
            reachMeters = Math.max(1_000, 4 * reachMeters);
            widening.add(this);
            place(question);
        } else if (found >= k && (enough > reachMeters || reachMeters > 3 * ideal)) {
            reachMeters = ideal;
            if (parts.size() > 1
                    || regions.stream()
                                    .filter(each -> disc.touches(each.box, ideal))
                                    .count()
                            > 1) {
                place(question);
            }
        }
    }

    void end() {
        parts.forEach(WatchPart::end);
        parts.clear();
        question = null;
        reachMeters = 0;
    }

    void startAgain() {
        parts.clear();
        if (question != null) {
            place(question);
        }
    }

    /** A gateway gives a query by road its limit in metres. */
    private Question withSpan(Question asked) {
        RoadMap map = regions.get(0).map;
        if (map == null || !asked.query().getNearest().hasRoad()) {
            return asked;
        }
        Query.Builder query = asked.query().toBuilder();
        query.getNearestBuilder()
                .setMaxMeters(new Metric(map, query.getNearest().getRoad()).mostSpan());
        return new Question(query.build(), asked.moves(), asked.group());
    }

    private void place(Question asked) {
        Footprint footprint = Footprint.of(asked.query());
        List<Region> touched = regions.stream()
                .filter(each -> footprint.touches(each.box, reachMeters))
                .toList();
        parts.stream().filter(part -> !touched.contains(part.region)).forEach(WatchPart::end);
        parts.removeIf(part -> !touched.contains(part.region));
        for (Region region : touched) {
            WatchPart part = parts.stream()
                    .filter(each -> each.region == region)
                    .findAny()
                    .orElse(null);
            if (part == null) {
                part = new WatchPart(region);
                parts.add(part);
            }
            part.aim(asked, footprint, touched.size() == 1 ? Double.POSITIVE_INFINITY : reachMeters);
        }
    }
}
