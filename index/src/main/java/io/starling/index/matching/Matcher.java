package io.starling.index.matching;

import static io.starling.index.matching.Visits.FLAG_BITS;
import static io.starling.index.matching.Visits.FROM;
import static io.starling.index.matching.Visits.HELD;
import static io.starling.index.matching.Visits.RECLASSED;
import static io.starling.index.matching.Visits.TO;

import io.starling.index.cells.Cells;
import io.starling.index.cells.Grid;
import io.starling.index.cells.GridFrame;
import io.starling.index.labels.LabelTable;
import io.starling.index.objects.ChangeLog;
import io.starling.index.objects.Motion;
import io.starling.index.objects.RegionObjects;
import io.starling.index.selections.GridRoutes;
import io.starling.index.store.Bits;
import java.util.function.IntConsumer;

/** Moves each changed object in the grids that have it, and finds the queries that cover its old or its new place. */
public final class Matcher {
    private static final int BATCH = 256;
    private static final int OTHER_GRIDS = -1;

    private final LabelTable sets;
    private final Bits held;
    private final Bits onlyFields;
    private final Cells cells;
    private final GridFrame frame;
    private final GridFrame aheadFrame;
    private final GridRoutes routes;
    private final ChangeLog log;
    private final CoverScan scan;
    private final Visits present;
    private final Visits ahead;
    private final Tracks tracks;
    private boolean heedsHeadings;

    /** @param sieve thins out the areas' hits from some number on, while they are in the cache */
    public Matcher(
            RegionObjects fleet,
            Cells cells,
            GridRoutes routes,
            Bits held,
            Bits onlyFields,
            Hits nearestHits,
            Hits areaHits,
            IntConsumer sieve,
            PileVisits piles) {
        this.cells = cells;
        this.routes = routes;
        sets = fleet.labels;
        this.held = held;
        this.onlyFields = onlyFields;
        log = fleet.log;
        frame = GridFrame.of(fleet.box);
        aheadFrame = GridFrame.ahead(fleet.box);
        tracks = new Tracks(log);
        scan = new CoverScan(cells, fleet, onlyFields, tracks, nearestHits, areaHits, sieve, piles);
        present = new Visits(cells);
        ahead = new Visits(cells);
    }

    /** Takes whether some query must hear of an object that only turns, or changes its speed */
    public void matchChanges(boolean headings) {
        heedsHeadings = headings;
        tracks.forget();
        onlyFields.clear();
        held.fetchFor(log.size());
        cells.fetchFor(log.size());
        for (int from = 0; from < log.size(); from += BATCH) {
            int to = Math.min(log.size(), from + BATCH);
            routes.fetch(log, from, to);
            for (int change = from; change < to; change++) {
                route(change);
                if (present.size() + ahead.size() >= BATCH) {
                    finishVisits();
                }
            }
        }
        finishVisits();
        scan.onSettled();
    }

    private void finishVisits() {
        present.descend();
        scan.scanPlaces(present);
        present.finish(log);
        if (ahead.size() > 0) {
            ahead.descend();
            scan.scanTracks(ahead);
            ahead.finish(log);
        }
        scan.sift();
    }

    private void route(int change) {
        int subject = change << FLAG_BITS | held.remove(log.slot(change)) * HELD;
        int labels = log.labels(change);
        boolean relabeled = labels != log.oldLabels(change);
        int kept = relabeled ? keptRoutes(change) : OTHER_GRIDS;
        if (relabeled && kept == OTHER_GRIDS) {
            routeRelabeled(change, subject);
            return;
        }
        if (labels == LabelTable.ABSENT) {
            return;
        }
        long oldPath = frame.path(log.oldPlace(change));
        long path = frame.path(log.place(change));
        int reclassed = Motion.isMoving(log.oldMotion(change)) ^ Motion.isMoving(log.motion(change));
        subject |= FROM | TO | reclassed * RECLASSED;
        boolean stays = path == oldPath && (subject & (HELD | RECLASSED)) == 0 && !relabeled;
        stays &= !heedsHeadings || Motion.areAlike(log.oldMotion(change), log.motion(change));
        int classes = -1;
        for (int at = relabeled ? kept : routes.of(labels, log.slot(change)); routes.at(at) != GridRoutes.END; at++) {
            int route = routes.at(at);
            if (GridRoutes.speedClass(route) == Grid.ALL_SPEEDS) {
                if (!stays) {
                    present.add(subject, GridRoutes.root(route), oldPath, path);
                }
                continue;
            }
            classes = classes < 0 ? classesToVisit(change, stays) : classes;
            if ((classes >> GridRoutes.speedClass(route) & 1) != 0) {
                visitAhead(route, subject);
            }
        }
    }

    /** Returns a bit for each speed class in whose grids the object is or was, unless nothing changes there. */
    private int classesToVisit(int change, boolean stays) {
        long before = log.oldMotion(change);
        long after = log.motion(change);
        return stays && Motion.areAlike(before, after)
                ? 0
                : 1 << Motion.projectedClass(before) | 1 << Motion.projectedClass(after);
    }

    /** Its routes, if its new labels lead to the same grids, as when a value changes a little. Else {@link #OTHER_GRIDS}. */
    private int keptRoutes(int change) {
        int before = log.oldLabels(change);
        int after = log.labels(change);
        routes.confirm(after);
        if (before == LabelTable.ABSENT || after == LabelTable.ABSENT) {
            return OTHER_GRIDS;
        }
        int kept = routes.of(after, log.slot(change));
        boolean sameSet = sets.setOf(before) == sets.setOf(after);
        if (!(sameSet && routes.areLikeLast(before)) && kept != routes.of(before, log.slot(change))) {
            return OTHER_GRIDS;
        } else if (sameSet) {
            onlyFields.add(change);
        }
        return kept;
    }

    /** It leaves all the grids of its old labels, and arrives in those of the new. */
    private void routeRelabeled(int change, int subject) {
        visitAll(log.oldLabels(change), subject | FROM, log.oldPlace(change), -1);
        visitAll(log.labels(change), subject | TO, log.place(change), 1);
    }

    private void visitAll(int labels, int subject, long place, int gain) {
        if (labels == LabelTable.ABSENT) {
            return;
        }
        for (int at = routes.of(labels, log.slot(subject >>> FLAG_BITS)); routes.at(at) != GridRoutes.END; at++) {
            int route = routes.at(at);
            if (GridRoutes.speedClass(route) != Grid.ALL_SPEEDS) {
                visitAhead(route, subject);
            } else {
                cells.gridAt(GridRoutes.root(route)).objects += gain;
                present.add(subject, GridRoutes.root(route), frame.path(place), frame.path(place));
            }
        }
    }

    /** It is in the grid before and after only as far as it is in the grid's speed class. */
    private void visitAhead(int route, int subject) {
        tracks.lay(subject >>> FLAG_BITS);
        boolean from = (subject & FROM) != 0 && tracks.oldClass == GridRoutes.speedClass(route);
        boolean to = (subject & TO) != 0 && tracks.speedClass == GridRoutes.speedClass(route);
        if (from || to) {
            int root = GridRoutes.root(route);
            if (from != to) {
                cells.gridAt(root).objects += to ? 1 : -1;
            }
            double seconds = cells.secondsAt(root);
            ahead.add(
                    subject & ~(from ? 0 : FROM) & ~(to ? 0 : TO),
                    root,
                    aheadFrame.path((from ? tracks.oldTrack : tracks.track).placeIn(aheadFrame, seconds)),
                    aheadFrame.path((to ? tracks.track : tracks.oldTrack).placeIn(aheadFrame, seconds)));
        }
    }
}
