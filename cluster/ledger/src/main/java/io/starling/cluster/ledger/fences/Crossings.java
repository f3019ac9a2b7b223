package io.starling.cluster.ledger.fences;

import io.starling.cluster.ledger.catalog.Edition;
import io.starling.cluster.ledger.catalog.Editions;
import io.starling.cluster.ledger.catalog.Hits;
import io.starling.cluster.ledger.catalog.Shape;
import io.starling.model.geo.Course;
import io.starling.model.geo.Effort;
import io.starling.model.geo.Place;
import java.util.Objects;

/** Finds the editions with {@code cross} that lie between two places, and hold neither. */
final class Crossings {
    private final Hits near = new Hits();
    private final Hits crossed = new Hits();
    private final Effort effort = new Effort();

    /** How many the last call has tested. */
    int tests;

    /**
     * Takes how many editions have been made. The result is valid until the next call.
     *
     * @param exact false below level 6
     */
    Hits along(Course course, Editions editions, long seen, boolean exact) {
        crossed.clear();
        tests = 0;
        for (Course piece : exact ? course.traces() : course.pieces()) {
            add(course, piece, editions, seen, exact);
        }
        crossed.sort(editions);
        return crossed;
    }

    private void add(Course course, Course piece, Editions editions, long seen, boolean exact) {
        long start = course.start();
        long end = course.end();
        near.clear();
        editions.findAlong(piece.start(), piece.end(), near);
        for (int i = 0; i < near.size(); i++) {
            Edition edition = near.get(i, editions);
            if (edition.holdsAt(seen)) {
                tests++;
                Shape shape = Objects.requireNonNull(edition.shape);
                if (!edition.contains(Place.lon(end), Place.lat(end), effort)
                        && !edition.contains(Place.lon(start), Place.lat(start), effort)
                        && (exact ? shape.isCrossedBy(course) : shape.isRoughlyCrossedBy(piece))) {
                    crossed.add(edition);
                }
            }
        }
    }
}
