package io.starling.index.matching;

import static io.starling.index.matching.Visits.FLAG_BITS;
import static io.starling.index.matching.Visits.FROM;
import static io.starling.index.matching.Visits.HELD;
import static io.starling.index.matching.Visits.TO;

import io.starling.index.cells.Cells;
import io.starling.index.cells.Frame;
import io.starling.index.cells.Grid;
import io.starling.index.cells.Track;
import io.starling.index.labels.LabelSets;
import io.starling.index.objects.ChangeLog;
import io.starling.index.objects.Motion;
import io.starling.index.selections.Routes;
import io.starling.index.store.Bits;

/** Moves each changed object in the grids that have it, and finds the queries that cover its old or its new place. */
public final class Matcher {
    private static final int BATCH = 256;

    private final Cells cells;
    private final Frame frame;
    private final Routes routes;
    private final ChangeLog log;
    private final Bits held;
    private final Hits hits;
    private final CoverScan scan;
    private final Visits present;
    private final Visits ahead;
    private final Track oldTrack = new Track();
    private final Track track = new Track();

    /** The change whose tracks have been laid. */
    private int laid;

    /**
     * @param held the objects that some query must hear of even if they leave or stay where they are. It takes out each
     *     changed object, and a query that still cares puts it back.
     */
    public Matcher(Cells cells, Frame frame, Routes routes, ChangeLog log, Bits held, Hits hits) {
        this.cells = cells;
        this.frame = frame;
        this.routes = routes;
        this.log = log;
        this.held = held;
        this.hits = hits;
        scan = new CoverScan(cells, log, hits);
        present = new Visits(cells);
        ahead = new Visits(cells);
    }

    public void matchChanges() {
        laid = -1;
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
        hits.chain(log.size());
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
        int subject = change << FLAG_BITS | held.remove(log.slot(change)) * HELD;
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
        int oldGroup = Motion.isMoving(log.oldMotion(change));
        int group = Motion.isMoving(log.motion(change));
        boolean stays = path == oldPath && (subject & HELD) == 0;
        for (int route : routes.of(labels, log.slot(change))) {
            if (Routes.looksAhead(route)) {
                if (!stays || !Motion.areAlike(log.oldMotion(change), log.motion(change))) {
                    visitAhead(cells.gridAt(Routes.root(route)), subject | FROM | TO);
                }
            } else if (!stays || group != oldGroup) {
                present.add(subject | FROM | TO, route, oldGroup, oldPath, group, path);
            }
        }
    }

    /** It leaves all the grids of its old labels, and arrives in those of the new. */
    private void routeRelabeled(int change, int subject) {
        visitAll(log.oldLabels(change), subject | FROM, log.oldPlace(change), log.oldMotion(change), -1);
        routes.forget(log.labels(change));
        visitAll(log.labels(change), subject | TO, log.place(change), log.motion(change), 1);
    }

    private void visitAll(int labels, int subject, long place, long motion, int gain) {
        if (labels == LabelSets.ABSENT) {
            return;
        }
        for (int route : routes.of(labels, log.slot(subject >>> FLAG_BITS))) {
            Grid grid = cells.gridAt(Routes.root(route));
            grid.objects += gain;
            if (grid.looksAhead()) {
                visitAhead(grid, subject);
            } else {
                present.add(
                        subject, route, grid.group(motion), frame.path(place), grid.group(motion), frame.path(place));
            }
        }
    }

    private void visitAhead(Grid grid, int subject) {
        int change = subject >>> FLAG_BITS;
        if (laid != change) {
            laid = change;
            oldTrack.lay(log.oldPlace(change), log.oldMotion(change));
            track.lay(log.place(change), log.motion(change));
        }
        boolean from = (subject & FROM) != 0;
        boolean to = (subject & TO) != 0;
        ahead.add(
                subject,
                grid.root,
                grid.group(from ? log.oldMotion(change) : log.motion(change)),
                grid.frame.path((from ? oldTrack : track).placeIn(grid)),
                grid.group(to ? log.motion(change) : log.oldMotion(change)),
                grid.frame.path((to ? track : oldTrack).placeIn(grid)));
    }
}
