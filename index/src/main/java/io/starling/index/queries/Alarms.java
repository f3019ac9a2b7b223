package io.starling.index.queries;

import io.starling.index.matching.Hits;
import io.starling.index.objects.ObjectTable;
import io.starling.index.store.Deadlines;
import io.starling.index.store.Room;

/**
 * Gives a query with {@code maxAgeSeconds} a turn by the snapshot at which one of its candidates or members gets too old.
 * Only the region's own thread may use it.
 *
 * <p>A nearest query's alarm is never more than half an age limit away. So a report that is younger than that cannot
 * make it too late, and the usual turn need not look at it.
 */
final class Alarms {
    private final QueryTable table;
    private final ObjectTable objects;
    private final Room room;
    private final Deadlines byNumber = new Deadlines();

    Alarms(QueryTable table, ObjectTable objects, Room room) {
        this.table = table;
        this.objects = objects;
        this.room = room;
    }

    /** Comes after the matching, when every live query that has a candidate or a member is listed. */
    void ring(long snapshot, Hits nearestHits, Hits areaHits) {
        if (byNumber.first() > snapshot) {
            return;
        }
        byNumber.takeDue(snapshot, number -> {
            RegionQuery query = table.get(number);
            if (query instanceof NearestQuery) {
                table.rows.set(query.row, QueryRows.UNARMED, true);
            }
            if (query.live && query.listedMeters != RegionQuery.UNLISTED) {
                (query instanceof NearestQuery ? nearestHits : areaHits).wake(query.ticket);
            }
        });
    }

    /** Takes any query whose candidates or members are all young enough at the snapshot. */
    void set(RegionQuery query, long snapshot) {
        if (!query.filter.heedsAges()) {
            return;
        }
        long due =
                query instanceof AreaQuery area ? firstOf(area) : firstOf(query.row, query.filter.lifeMicros, snapshot);
        if (due != Deadlines.NEVER) {
            byNumber.setBy(query.number, due);
        }
    }

    /** The query is no longer live. */
    void cancel(RegionQuery query) {
        if (query.filter.heedsAges()) {
            byNumber.remove(query.number);
            if (query instanceof AreaQuery area) {
                area.forgetLives();
                firstOf(area);
            }
        }
    }

    /** It also charges for the area's list. */
    private long firstOf(AreaQuery area) {
        room.charge(area.livesBytes() - area.chargedBytes);
        area.chargedBytes = area.livesBytes();
        return area.lives == null ? Deadlines.NEVER : area.lives.first();
    }

    private long firstOf(int row, long lifeMicros, long snapshot) {
        int size = table.ranking.size(row);
        table.rows.set(row, QueryRows.UNARMED, size == 0);
        long due = size == 0 ? Deadlines.NEVER : snapshot + lifeMicros / 2;
        for (int rank = 0; rank < size; rank++) {
            due = Math.min(due, objects.reported(table.ranking.slot(row, rank)) + lifeMicros);
        }
        return due;
    }
}
