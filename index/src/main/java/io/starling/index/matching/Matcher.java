package io.starling.index.matching;

import static io.starling.index.matching.Visits.FLAG_BITS;
import static io.starling.index.matching.Visits.FROM;
import static io.starling.index.matching.Visits.HELD;
import static io.starling.index.matching.Visits.RECLASSED;
import static io.starling.index.matching.Visits.TO;

import io.starling.index.cells.Cells;
import io.starling.index.cells.Frame;
import io.starling.index.cells.Grid;
import io.starling.index.labels.LabelSets;
import io.starling.index.objects.ChangeLog;
import io.starling.index.objects.Fleet;
import io.starling.index.objects.Motion;
import io.starling.index.objects.ObjectTable;
import io.starling.index.selections.Routes;

/** Moves each changed object in the grids that have it, and finds the queries that cover its old or its new place. */
public final class Matcher {
    private static final int BATCH = 256;

    private final ObjectTable table;
    private final Cells cells;
    private final Frame frame;
    private final Routes routes;
    private final ChangeLog log;
    private final CoverScan scan;
    private final Visits present;
    private final Visits ahead;
    private final Tracks tracks;

    public Matcher(Fleet fleet, Cells cells, Routes routes, ChangeLog log, Hits nearestHits, Hits areaHits) {
        this.cells = cells;
        this.routes = routes;
        this.log = log;
        table = fleet.table;
        frame = Frame.of(fleet.box);
        tracks = new Tracks(log);
        scan = new CoverScan(cells, log, tracks, nearestHits, areaHits);
        present = new Visits(cells);
        ahead = new Visits(cells);
    }

    public void matchChanges() {
        tracks.forget();
        table.fetchHolds(log.size());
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
        ahead.descend();
        scan.scanTracks(ahead);
        ahead.finish(log);
    }

    private void route(int change) {
        int subject = change << FLAG_BITS | table.release(log.slot(change)) * HELD;
        int labels = log.labels(change);
        if (labels != log.oldLabels(change)) {
            routeRelabeled(change, subject);
            return;
        }
        if (labels == LabelSets.ABSENT) {
            return;
        }
        long oldPath = frame.path(log.oldPlace(change));
        long path = frame.path(log.place(change));
        int reclassed = Motion.isMoving(log.oldMotion(change)) ^ Motion.isMoving(log.motion(change));
        subject |= FROM | TO | reclassed * RECLASSED;
        boolean stays = path == oldPath && (subject & (HELD | RECLASSED)) == 0;
        for (int route : routes.of(labels, log.slot(change))) {
            if (Routes.looksAhead(route)) {
                if (!stays || !Motion.areAlike(log.oldMotion(change), log.motion(change))) {
                    visitAhead(cells.gridAt(Routes.root(route)), subject);
                }
            } else if (!stays) {
                present.add(subject, route, 0, oldPath, 0, path);
            }
        }
    }

    /** It leaves all the grids of its old labels, and arrives in those of the new. */
    private void routeRelabeled(int change, int subject) {
        visitAll(log.oldLabels(change), subject | FROM, log.oldPlace(change), -1);
        routes.forget(log.labels(change));
        visitAll(log.labels(change), subject | TO, log.place(change), 1);
    }

    private void visitAll(int labels, int subject, long place, int gain) {
        if (labels == LabelSets.ABSENT) {
            return;
        }
        for (int route : routes.of(labels, log.slot(subject >>> FLAG_BITS))) {
            Grid grid = cells.gridAt(Routes.root(route));
            grid.objects += gain;
            if (grid.looksAhead()) {
                visitAhead(grid, subject);
            } else {
                present.add(subject, route, 0, frame.path(place), 0, frame.path(place));
            }
        }
    }

    private void visitAhead(Grid grid, int subject) {
        int change = subject >>> FLAG_BITS;
        tracks.lay(change);
        boolean from = (subject & FROM) != 0;
        boolean to = (subject & TO) != 0;
        ahead.add(
                subject,
                grid.root,
                grid.group(from ? log.oldMotion(change) : log.motion(change)),
                grid.frame.path((from ? tracks.oldTrack : tracks.track).placeIn(grid)),
                grid.group(to ? log.motion(change) : log.oldMotion(change)),
                grid.frame.path((to ? tracks.track : tracks.oldTrack).placeIn(grid)));
    }
}
