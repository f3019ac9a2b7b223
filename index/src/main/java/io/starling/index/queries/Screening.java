package io.starling.index.queries;

import io.starling.index.objects.RegionObjects;
import io.starling.model.geo.Place;
import io.starling.model.geo.Polygons;
import java.util.Objects;

/**
 * What a query asks of an object beyond its labels and its distance: its age, and for a nearest query its area and its id.
 *
 * <p>An object that is too old becomes a match by a report that need not move it. So each that is turned away for its age is
 * {@linkplain Settlement#held held}.
 */
final class Screening {
    private final Settlement settlement;
    private final QueryTable table;
    private final RegionObjects fleet;

    /** How often searches have turned an object away for its age. Only differences mean anything. */
    int tooOld;

    Screening(Settlement settlement, QueryTable table, RegionObjects fleet) {
        this.settlement = settlement;
        this.table = table;
        this.fleet = fleet;
    }

    /** For a search. */
    boolean admits(NearestQuery query, int slot) {
        return (query.area == null || isInside(query, query.area, slot))
                && (!query.filter.heedsAges() || passesAge(query, slot))
                && !query.excludes(slot, fleet.ids);
    }

    /** For the turn of a nearest query, which looks at ids itself. */
    boolean admitsChanged(int row, int slot) {
        if (table.rows.is(row, QueryRows.CONFINED)) {
            var query = (NearestQuery) table.at(row);
            if (!isInside(query, Objects.requireNonNull(query.area), slot)) {
                return false;
            }
        }
        if (!table.rows.is(row, QueryRows.AGED)) {
            return true;
        }
        long lifeMicros = table.filter(row).lifeMicros;
        if (2 * (settlement.snapshot - fleet.table.reported(slot)) < lifeMicros) {
            return true;
        }
        boolean young = isYoung(slot, lifeMicros);
        if (young) {
            table.rows.set(row, QueryRows.UNARMED, true);
        }
        return young;
    }

    boolean isYoung(int slot, long lifeMicros) {
        boolean young = settlement.snapshot < fleet.table.reported(slot) + lifeMicros;
        if (!young) {
            settlement.hold(slot);
        }
        return young;
    }

    private boolean passesAge(NearestQuery query, int slot) {
        boolean young = isYoung(slot, query.filter.lifeMicros);
        tooOld += young ? 0 : 1;
        return young;
    }

    private boolean isInside(NearestQuery query, Polygons area, int slot) {
        long place = query.judgedPlace(fleet.table.place(slot), fleet.table.motion(slot), settlement.projection);
        return area.contains(Place.lon(place), Place.lat(place), settlement.effort);
    }
}
