package io.starling.bench.plan;

import io.starling.bench.plan.Askers.Area;
import io.starling.bench.plan.Askers.Nearest;
import io.starling.bench.plan.Askers.Place;
import io.starling.bench.plan.Draw.Incident;
import java.util.ArrayList;
import java.util.List;

/** Draws the queries of {@code mixed}, for objects that have been drawn. Their results may be too large to be fair. */
final class QueryDraw {
    /** Of one kind of polygon together, so that the queries themselves fit in memory. */
    private static final int MOST_CORNERS = 3_000_000;

    /** Six of seven steps are moves, so a fifth then move each second. */
    private static final double LEAST_STEP_SECONDS = 4.3;

    private final Plan plan;
    private final Traits traits;
    private final Chance chance;
    private final Incident incident;
    private final double stepSeconds;

    QueryDraw(Plan plan, Traits traits, Chance chance, Incident incident) {
        this.plan = plan;
        this.traits = traits;
        this.chance = chance;
        this.incident = incident;
        stepSeconds = chance.of(0.1) ? Stretch.NEVER : chance.magnitude(LEAST_STEP_SECONDS, 40);
    }

    void drawAll() {
        int nearestCount = (int) (chance.between(0.2, 0.95) * Traits.FULL_QUERIES);
        List<Askers> nearest = drawNearest(nearestCount);
        List<Askers> areas = drawAreas(Traits.FULL_QUERIES - nearestCount);
        traits.standing.clear();
        nearest.forEach(kind -> traits.standing.add(scaled(kind)));
        areas.forEach(kind -> traits.standing.add(scaled(kind)));
        drawLargeAreas();
        int oneShots = traits.oneShots.remove(0).count();
        for (Askers kind : nearest) {
            traits.oneShots.add(kind.counting((int) Math.ceil((double) oneShots * kind.count() / total(nearest)))
                    .stepping(Stretch.NEVER)
                    .staying(Stretch.ALWAYS, 0));
        }
    }

    private List<Askers> drawNearest(int count) {
        List<Askers> kinds = new ArrayList<>();
        if (traits.crowd.objects() > 0) {
            Askers crowd = nearest((int) chance.between(2000, 20_000));
            double onOnePoint = chance.of(0.5) ? chance.between(0.1, 1) : 0;
            kinds.add(Scenarios.part(crowd, 1 - onOnePoint).at(Place.CROWD).stepping(Askers.RIDER_STEP_SECONDS));
            kinds.add(Scenarios.part(crowd, onOnePoint)
                    .at(Place.GATE)
                    .staying(timeAtStadium(), traits.crowd.travelSeconds()));
        }
        if (traits.piles.count() > 0) {
            kinds.add(nearest((int) chance.magnitude(500, 10_000)).at(Place.PILE));
        }
        int rest = count - total(kinds);
        double[] shares = chance.shares(chance.whole(2, 5));
        for (int kind = 0; kind < shares.length; kind++) {
            Askers drawn = nearest((int) (rest * shares[kind]));
            // Somebody must want the tag that the incident is about.
            boolean tagTurns = incident == Incident.TAG_TURNS_RARE || incident == Incident.TAG_TURNS_COMMON;
            kinds.add(tagTurns && kind % 2 == 0 ? drawn.wishing(Wish.FREE) : drawn);
        }
        kinds.removeIf(kind -> kind.count() == 0);
        return kinds;
    }

    private Stretch timeAtStadium() {
        double start = plan.incident().from();
        return switch (incident) {
            case CROWD_FORMS -> new Stretch(start, Stretch.NEVER);
            case CROWD_LEAVES -> new Stretch(-Stretch.NEVER, start);
            default -> Stretch.ALWAYS;
        };
    }

    private Askers nearest(int count) {
        int mostK = (int) chance.magnitude(1, 100);
        var shape = new Nearest(
                (mostK + 1) / 2,
                mostK,
                chance.of(0.4) ? chance.magnitude(300, 100_000) : 0,
                chance.of(0.3) ? (int) chance.magnitude(1, 20) : 0,
                chance.of(0.2) ? (int) chance.magnitude(6, 120) : 0);
        return Askers.riders(count).asking(shape).wishing(wish()).stepping(stepSeconds);
    }

    private List<Askers> drawAreas(int count) {
        List<Askers> kinds = new ArrayList<>();
        if (traits.crowd.objects() > 0 && chance.of(0.5)) {
            kinds.add(areas((int) chance.magnitude(10, 1000), 300).at(Place.CROWD));
        }
        if (traits.piles.count() > 0) {
            kinds.add(areas((int) chance.magnitude(100, 2000), 300).at(Place.PILE));
        }
        int rest = count - total(kinds);
        for (double share : chance.shares(chance.whole(2, 4))) {
            int seats = (int) (rest * share);
            Askers kind = areas(seats, chance.of(0.3) ? 5000 : 300);
            kinds.add(kind);
            if (kind.count() < seats) {
                kinds.add(kind.cheaper().counting(seats - kind.count()));
            }
        }
        return kinds;
    }

    private Askers areas(int count, double mostMeters) {
        Area area = area(chance.magnitude(40, mostMeters), 0.3);
        // Corners closer than a metre would make edges cross once they are rounded.
        double meters = Math.max(area.size(), area.corners() / 5.0);
        return Askers.areas(
                        Math.min(count, MOST_CORNERS / Math.max(1, area.corners())),
                        new Area(meters, area.corners(), area.jag(), area.stretch(), area.holes(), area.moves()))
                .wishing(chance.of(0.5) ? Wish.ANYONE : wish())
                .stepping(chance.of(0.25) ? Math.max(10, stepSeconds) : Stretch.NEVER);
    }

    /** Their number is the same at every scale, since each takes a share of the map. */
    private void drawLargeAreas() {
        boolean redrawn = incident == Incident.AREAS_ARE_REDRAWN;
        if (redrawn || chance.of(0.5)) {
            double share = chance.magnitude(redrawn ? 0.02 : 0.002, 0.5);
            traits.standing.add(Askers.areas((int) chance.magnitude(2, 30), area(share, 0.05))
                    .at(Place.MAP)
                    .wishing(chance.of(0.6) ? Wish.ANYONE : redrawn ? Wish.FREE : wish()));
        }
        if (redrawn) {
            traits.jolt =
                    new Traits.Jolt(Traits.Jolt.Kind.REDRAW, plan.incident().from());
        }
    }

    private Area area(double size, double mostJag) {
        boolean moves = chance.of(0.35);
        if (chance.of(0.3)) {
            return new Area(size, 0, 0, 1, 0, moves);
        }
        return new Area(
                size,
                (int) chance.magnitude(4, chance.of(0.5) ? 5000 : 20),
                chance.magnitude(0.002, mostJag),
                chance.of(0.35) ? chance.magnitude(3, 100) : 1,
                chance.of(0.35) ? chance.whole(1, 3) : 0,
                moves);
    }

    private Wish wish() {
        String tag = chance.among(traits.tags).name();
        String other = chance.among(traits.tags).name();
        List<Wish> wishes = new ArrayList<>(List.of(
                Wish.FREE,
                Wish.FREE,
                Wish.ANYONE,
                Wish.having(tag),
                Wish.having(Traits.FREE, tag),
                Wish.ANYONE.anyOf(tag, other, Scenarios.NOBODY),
                Wish.FREE.anyOf(tag, other).noneOf(Scenarios.NOBODY),
                Wish.ANYONE.noneOf("busy"),
                Wish.having(tag).noneOf(other), // When the two are the same, nobody matches.
                chance.of(0.5) ? Wish.having(Scenarios.NOBODY) : Wish.FREE.noneOf(other)));
        if (traits.fleets.count() > 0) {
            wishes.add(Wish.ANYONE.and(Wish.Own.FLEET));
            wishes.add(Wish.ANYONE.and(Wish.Own.FLEET));
            wishes.add(Wish.FREE.and(Wish.Own.FLEET));
            wishes.add(Wish.ANYONE.and(Wish.Own.OTHER_FLEETS));
        }
        if (traits.ownTags) {
            wishes.add(Wish.ANYONE.and(Wish.Own.OBJECT));
            wishes.add(Wish.ANYONE.and(Wish.Own.OBJECT));
        }
        if (traits.marksPerSecond > 0) {
            wishes.add(Wish.FREE.noneOf(Traits.CLAIMED));
            wishes.add(Wish.FREE.noneOf(Traits.CLAIMED));
            wishes.add(Wish.FREE.noneOf(Traits.CLAIMED, other));
            wishes.add(Wish.having(Traits.CLAIMED));
        }
        return chance.among(wishes);
    }

    private Askers scaled(Askers kind) {
        return kind.counting(plan.scaled(kind.count()));
    }

    private static int total(List<Askers> kinds) {
        return kinds.stream().mapToInt(Askers::count).sum();
    }
}
