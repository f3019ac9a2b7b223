package io.starling.bench.city;

import io.starling.api.v1.Filter;
import io.starling.api.v1.Query;
import io.starling.bench.plan.Askers;
import io.starling.bench.plan.Askers.Area;
import io.starling.bench.plan.Askers.Nearest;
import io.starling.bench.plan.Askers.Place;
import io.starling.bench.plan.Plan;
import io.starling.bench.plan.Traits;
import io.starling.bench.plan.Wish;
import io.starling.bench.roads.Atlas;
import io.starling.bench.roads.CityMaps;
import io.starling.bench.roads.Projection;
import io.starling.bench.roads.Roads;

/** Makes the queries of the city's askers. */
public final class Questions {
    /** The sets of queries that are measured apart. */
    public enum Group {
        ORDINARY,
        /** The 1% in the busiest places. */
        HOTTEST,
        STADIUM,
        /** Areas over a share of the whole map. */
        DISTRICT
    }

    /** A query, whether as an area it also follows its members' positions, and its group. */
    public record Question(Query query, boolean moves, Group group) {}

    /** By road, nobody waits longer for a car. Those with a limit in metres wait as long as it takes at this speed. */
    private static final double MOST_SECONDS = 300;

    private static final double METERS_PER_SECOND = 15;

    /** The area to which some nearest queries keep. It lies to one side, so that not all are inside it. */
    private static final Area CONFINES = Area.polygon(400, 12, 0.3);

    private final Traits.Further further;
    private final boolean byRoad;
    private final long seed;
    private final Atlas atlas;
    private final Fleet fleet;
    private final Traffic traffic;
    private final Stadium stadium;
    private final Crowding crowding;

    Questions(Plan plan, Traits traits, long seed, Atlas atlas, Fleet fleet, Traffic traffic, Stadium stadium) {
        byRoad = traits.byRoad;
        further = traits.further;
        this.seed = seed;
        this.atlas = atlas;
        this.fleet = fleet;
        this.traffic = traffic;
        this.stadium = stadium;
        int counted = (int) Math.max(10_000, 1_000_000 * plan.scale());
        crowding = new Crowding(traffic, counted, plan.warmupSeconds() + Math.min(plan.seconds(), 1800) / 2.0);
    }

    /** Returns the roll that decides all about one asker. */
    long characterOf(long number) {
        return Dice.roll(seed, number);
    }

    /** Returns what one asker of a kind asks at this time. */
    Question ask(Askers kind, long character, double time) {
        Query.Builder query = Query.newBuilder();
        long traveller = character >>> 1;
        if (kind.shape() instanceof Nearest nearest && nearest.excludes() > 0) {
            traveller = exclude(nearest.excludes(), character, query);
        }
        int centre = kind.place() == Place.OBJECT ? anyObject(Dice.roll(character, 2)) : -1;
        if (centre >= 0) {
            traveller = fleet.travellerOf(centre);
        } else if (kind.place() == Place.BUSIEST_DISTRICT) {
            traveller = traffic.inBusiestDistrict(traveller);
        }
        if (!kind.wish().equals(Wish.ANYONE)) {
            query.setFilter(filter(kind.wish(), traveller, character));
        }
        if (kind.place() == Place.MAP) {
            return district((Area) kind.shape(), Dice.roll(character, Double.doubleToLongBits(time)), query);
        }
        Fix fix = new Fix();
        Group group = place(kind.place(), traveller, time, fix);
        Projection projection = atlas.roads(fix.town).projection;
        if (kind.shape() instanceof Area area) {
            new Drawing(projection, area, area.size(), character).addTo(query, fix.x, fix.y);
            return new Question(query.build(), area.moves(), group);
        }
        if (kind.place() != Place.GATE) {
            // The asker is up to 10 m beside the road, so that every move is to a new place.
            long offset = Dice.roll(character, Double.doubleToLongBits(time));
            fix.x = fix.x + 20 * Dice.unit(offset, 0) - 10;
            fix.y = fix.y + 20 * Dice.unit(offset, 1) - 10;
        }
        if (centre >= 0) {
            query.getNearestBuilder().setOfBytes(fleet.ids().of(centre));
        } else {
            query.getNearestBuilder().setLon(projection.lon(fix.x)).setLat(projection.lat(fix.y));
        }
        long lots = Dice.roll(character, 3);
        if (Dice.unit(lots, 0) < further.agedShare()) {
            query.getFilterBuilder().setMaxAgeSeconds(further.maxAgeSeconds());
        }
        if (Dice.unit(lots, 1) < further.confinedShare() && ((Nearest) kind.shape()).aheadSeconds() == 0) {
            Query.Builder area = Query.newBuilder();
            new Drawing(projection, CONFINES, CONFINES.size(), character).addTo(area, fix.x + CONFINES.size(), fix.y);
            query.getNearestBuilder().setWithin(area.getWithin());
        }
        return new Question(nearest((Nearest) kind.shape(), character, query), false, group);
    }

    private Group place(Place place, long traveller, double time, Fix fix) {
        switch (place) {
            case CROWD -> stadium.place(traveller, time, fix);
            case GATE -> fix.moveTo(stadium.mainGate());
            case PILE -> traffic.piles.visit(Dice.roll(seed, traveller), fix);
            case TOWN -> {
                long roll = Dice.roll(seed, traveller);
                fix.x = (2 * Dice.unit(roll, 0) - 1) * atlas.roads(0).halfWidth;
                fix.y = (2 * Dice.unit(roll, 1) - 1) * atlas.roads(0).halfHeight;
            }
            case TRAFFIC, BUSIEST_DISTRICT, OBJECT, MAP -> traffic.place(traveller, time, fix);
        }
        if (place == Place.CROWD || place == Place.GATE) {
            return Group.STADIUM;
        }
        return (place != Place.TRAFFIC && place != Place.OBJECT) || crowding.isHottest(fix)
                ? Group.HOTTEST
                : Group.ORDINARY;
    }

    /** Leaves out some objects, and returns the traveller of one, for the asker to go along with. */
    private long exclude(int count, long character, Query.Builder query) {
        int object = 0;
        for (int i = 0; i < count; i++) {
            object = anyObject(Dice.roll(character, -2 - i));
            query.addExcludeBytes(fleet.ids().of(object));
        }
        return fleet.travellerOf(object);
    }

    private Filter.Builder filter(Wish wish, long traveller, long character) {
        Filter.Builder filter =
                Filter.newBuilder().addAllAll(wish.all()).addAllAny(wish.any()).addAllNone(wish.none());
        long roll = Dice.roll(character, -1);
        switch (wish.where()) {
            case NONE -> {}
            case RANGES -> Gauges.addRanges(roll, filter);
            case RARE_RANGE -> Gauges.addRareRange(roll, filter);
        }
        switch (wish.own()) {
            case NOTHING -> {}
            case FLEET -> filter.addAll(Labels.fleetTag(fleet.labels().fleetOf(traveller)));
            case OBJECT -> filter.addAll(Labels.ownTag(anyObject(roll)));
            case OTHER_FLEETS -> {
                for (int i = 0; i < 3; i++) {
                    filter.addAny(Labels.fleetTag(
                            (int) (Dice.unit(roll, i) * fleet.labels().fleets())));
                }
            }
        }
        return filter;
    }

    private Query nearest(Nearest shape, long character, Query.Builder query) {
        double lot = Dice.unit(Dice.roll(character, 1), 1);
        query.getNearestBuilder().setK(shape.leastK() + (int) (lot * (shape.mostK() - shape.leastK() + 1)));
        if (byRoad) {
            double seconds = shape.maxMeters() > 0 ? shape.maxMeters() / METERS_PER_SECOND : MOST_SECONDS;
            query.getNearestBuilder().getRoadBuilder().setMap(CityMaps.NAME).setMax(seconds);
        } else if (shape.maxMeters() > 0) {
            query.getNearestBuilder().setMaxMeters(shape.maxMeters());
        }
        if (shape.aheadSeconds() > 0) {
            int least = shape.aheadSeconds() / 6;
            query.setAheadSeconds(least + (int) ((shape.aheadSeconds() - least + 1) * Dice.unit(character, 2)));
        }
        return query.build();
    }

    /** An area over a share of the map. It is drawn anew each time. */
    private Question district(Area area, long roll, Query.Builder query) {
        Roads map = atlas.whole();
        double radius = Math.sqrt(area.size() * 4 * map.halfWidth * map.halfHeight / Math.PI);
        // A long one gets thinner rather than longer than the map.
        radius = Math.min(radius, 1.2 * map.halfWidth / Math.sqrt(area.stretch()));
        double length = radius * Math.sqrt(area.stretch());
        new Drawing(map.projection, area, radius, roll)
                .addTo(
                        query,
                        (2 * Dice.unit(roll, 0) - 1) * Math.max(0, map.halfWidth - length),
                        (2 * Dice.unit(roll, 1) - 1) * Math.max(0, map.halfHeight - length));
        return new Question(query.build(), area.moves(), Group.DISTRICT);
    }

    private int anyObject(long roll) {
        return (int) (Dice.fraction(roll) * fleet.size());
    }
}
