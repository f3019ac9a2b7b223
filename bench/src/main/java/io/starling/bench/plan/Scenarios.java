package io.starling.bench.plan;

import io.starling.bench.plan.Askers.Area;
import io.starling.bench.plan.Askers.Nearest;
import io.starling.bench.plan.Askers.Place;
import io.starling.bench.plan.Traits.Gathering;
import io.starling.bench.plan.Traits.Spell;
import io.starling.bench.plan.Traits.Tag;
import io.starling.bench.plan.Traits.Vehicles;
import io.starling.bench.plan.Traits.Zone;
import java.util.List;
import java.util.stream.Stream;

/** Sets the traits of each scenario, starting from those of the rush hour. */
public final class Scenarios {
    /** No object has this tag. */
    static final String NOBODY = "hovercraft";

    private static final String RARE = "wheelchair";

    private final Plan plan;
    private final Traits traits;

    // The rush hour's queries.
    private final Askers riders;
    private final Askers blocks;
    private final Askers oneShots;

    private Scenarios(Plan plan) {
        this.plan = plan;
        traits = new Traits(plan);
        riders = traits.standing.get(0);
        blocks = traits.standing.get(1);
        oneShots = traits.oneShots.get(0);
    }

    public static Traits traitsOf(Plan plan) {
        Scenarios setting = new Scenarios(plan);
        switch (plan.scenario()) {
            case RUSH -> {}
            case STADIUM -> setting.stadium();
            case OVERLOAD -> setting.overload();
            case AWKWARD -> setting.awkward();
            case AHEAD -> setting.ahead();
            case SHORTAGE -> setting.shortage();
            case FLEETS -> setting.fleets();
            case GATES -> setting.gates();
            case PULSE -> setting.pulse();
            case DEPOTS -> setting.depots();
            case BATTERIES -> setting.batteries();
            case FENCES -> setting.fences();
            case ROADS -> setting.roads();
            case ROADS_SHORTAGE -> setting.roads().shortage();
            case ROADS_SCARCE -> setting.roads().scarce();
            case AGES -> setting.traits.further = new Traits.Further(20, 1, 0);
            case ESCORTS -> setting.escorts();
            case MIXED -> new Draw(plan, setting.traits).drawAll();
        }
        return setting.traits;
    }

    private void stadium() {
        double start = plan.warmupSeconds();
        List<Double> departures = switch (plan.crowd().visit()) {
            case STAYS -> List.of(start);
            case LEAVES -> List.of(start, start + plan.seconds() / 2.0);
            case ON_CALL -> List.of();
        };
        traits.crowd = new Gathering(ofCrowd(40_000), 0, 0, plan.crowd().travelSeconds(), departures);
        traits.standing.add(1, Askers.riders(ofCrowd(20_000)).at(Place.CROWD));
        shareOneShotsWithCrowd();
    }

    private void overload() {
        int third = plan.seconds() / 3;
        traits.burst =
                new Traits.Burst(plan.burst(), new Stretch(plan.warmupSeconds() + third, plan.endSecond() - third));
    }

    private void awkward() {
        traits.tags.add(Tag.fixed(RARE, 0.0001));
        traits.piles = new Traits.Piles(10, 0.01, false);
        ask(
                part(riders, 0.929),
                part(riders, 0.01).at(Place.PILE),
                part(riders, 0.05).asking(Nearest.of(20, 100)),
                part(riders, 0.01).wishing(Wish.having(RARE)),
                part(riders, 0.001).wishing(Wish.having(NOBODY)),
                part(blocks, 0.99),
                part(blocks, 0.01).at(Place.PILE),
                Askers.areas(10, Area.polygon(0.1, 5000, 0.0025)).at(Place.MAP));
    }

    private void ahead() {
        ask(riders.asking(new Nearest(5, 5, 0, 0, 60)), blocks);
        traits.oneShots.set(0, oneShots.asking(new Nearest(20, 20, 0, 0, 60)));
    }

    private void shortage() {
        traits.spells.add(new Spell(Zone.BUSIEST_DISTRICT, 0.0001, plan.incident(), plan.within(3), 0));
        Askers pouringIn =
                Askers.riders(plan.scaled(15_000)).at(Place.BUSIEST_DISTRICT).staying(plan.incident(), plan.within(6));
        traits.standing.add(pouringIn);
        traits.standing.add(pouringIn.asking(new Nearest(5, 5, 3000, 0, 0)));
    }

    private Scenarios roads() {
        traits.byRoad = true;
        return this;
    }

    private void escorts() {
        ask(part(riders, 0.875), part(riders, 0.125).at(Place.OBJECT).stepping(Stretch.NEVER), blocks);
    }

    private void scarce() {
        Tag usual = traits.tags.get(0);
        traits.tags.set(0, Tag.free(usual.share() / 100, usual.cycleSeconds(), false));
    }

    private void fleets() {
        int towns = (int) Math.max(2, Math.round(400 * plan.scale()));
        traits.land = new Traits.Land(15, 49, towns, 3_000_000 * Math.sqrt(plan.scale()), 4);
        traits.fleets = new Traits.Fleets((int) Math.max(10, 5000 * plan.scale()), 0.5);
        traits.tags.add(new Tag("van", "car", 0.2, 0, false));
        traits.tags.add(new Tag("electric", null, 0.4, 0, true));
        traits.tags.add(Tag.fixed("chilled", 0.003));
        traits.tags.add(Tag.fixed(RARE, 0.0002));
        Wish ownFleet = Wish.ANYONE.and(Wish.Own.FLEET);
        ask(
                part(riders, 0.35).wishing(ownFleet),
                part(riders, 0.3).wishing(Wish.FREE.and(Wish.Own.FLEET)),
                part(riders, 0.1).wishing(Wish.having(RARE)),
                part(riders, 0.1).wishing(Wish.having("chilled", Traits.FREE)),
                part(riders, 0.15),
                part(blocks, 0.5),
                part(blocks, 0.5).wishing(ownFleet));
        traits.oneShots.set(0, part(oneShots, 0.5));
        traits.oneShots.add(part(oneShots, 0.5).wishing(ownFleet));
    }

    private void gates() {
        traits.crowd = new Gathering(ofCrowd(40_000), 5, 8, 1, List.of(-Stretch.NEVER));
        traits.spells.add(new Spell(Zone.STADIUM, 0.02, Stretch.ALWAYS, 1, 3));
        Askers crowd = Askers.riders(ofCrowd(20_000));
        Nearest many = Nearest.of(50, 100);
        traits.standing.addAll(List.of(
                part(crowd, 0.55).at(Place.CROWD),
                part(crowd, 0.15).at(Place.CROWD).asking(many),
                part(crowd, 0.25).at(Place.GATE),
                part(crowd, 0.05).at(Place.GATE).asking(many)));
        shareOneShotsWithCrowd();
    }

    private void pulse() {
        traits.ids = new Traits.IdForm(56, 64, true);
        traits.tagsOnEveryReport = true;
        traits.tags.add(new Tag("type:van", "type:sedan", 0.2, 0, false));
        traits.tags.add(new Tag("drive:electric", "drive:petrol", 0.4, 0, false));
        traits.tags.add(Tag.fixed("operator:kestrel", 1));
        // With those that report evenly, this makes almost 600,000 in the first tenth of every second.
        int inStep = plan.scaled(880_000);
        traits.vehicles.set(0, new Vehicles(plan.scaled(Traits.FULL_OBJECTS) - inStep, 2, 0, true));
        traits.vehicles.add(new Vehicles(inStep, 2, 2, true));
        double cut = plan.incident().from();
        double back = cut + plan.within(5);
        traits.outage = new Traits.Outage(cut, new Stretch(back, back + plan.within(2)));
    }

    private void depots() {
        int depots = (int) Math.max(2, Math.round(600 * plan.scale()));
        traits.piles = new Traits.Piles(depots, 1.0 / 3, true);
        Askers halfTheCity =
                Askers.areas(1, Area.polygon(0.5, 200, 0.01)).at(Place.MAP).stepping(plan.within(20));
        Askers small = part(blocks, 3.49).asking(Area.polygon(45, 6, 0.1875));
        ask(
                riders.counting(plan.scaled(85_000)),
                riders.counting(plan.scaled(5000)).at(Place.PILE),
                part(small, 0.3),
                part(small, 0.7).wishing(Wish.FREE),
                blocks.counting(depots / 3 + 1).at(Place.PILE),
                blocks.counting(depots / 3 + 1).at(Place.PILE).wishing(Wish.FREE),
                halfTheCity,
                halfTheCity.counting(2).wishing(Wish.FREE));
    }

    private void batteries() {
        traits.fields = true;
        ask(Stream.of(riders, blocks).flatMap(Scenarios::halfWithRanges).toArray(Askers[]::new));
        traits.oneShots.clear();
        traits.oneShots.addAll(halfWithRanges(oneShots).toList());
    }

    /** Tolls, forecourts, ranks for free cars, campuses, and zones of up to 5 km across. */
    private void fences() {
        traits.fences.addAll(List.of(
                fences(50_000, Area.polygon(25, 0, 0)),
                fences(40_000, Area.polygon(30, 6, 0.2)),
                fences(9000, Area.polygon(60, 0, 0)).wishing(Wish.FREE),
                fences(980, new Area(200, 24, 0.2, 2, 1, false)),
                fences(20, Area.polygon(2100, 500, 0.03))));
    }

    private Askers fences(int fullCount, Area area) {
        return Askers.areas((int) Math.max(1, Math.round(fullCount * plan.scale())), area)
                .at(Place.TOWN);
    }

    private static Stream<Askers> halfWithRanges(Askers kind) {
        return Stream.of(
                part(kind, 0.5),
                part(kind, 0.45).wishing(kind.wish().and(Wish.Where.RANGES)),
                part(kind, 0.05).wishing(kind.wish().and(Wish.Where.RARE_RANGE)));
    }

    /** Returns how many of a crowd of the full size take part. Only very small cities get fewer. */
    private int ofCrowd(int fullSize) {
        return (int) Math.round(fullSize * Math.min(1, plan.scale() / 0.05));
    }

    private void shareOneShotsWithCrowd() {
        double share = (double) ofCrowd(20_000) / (ofCrowd(20_000) + riders.count());
        traits.oneShots.set(0, part(oneShots, 1 - share));
        traits.oneShots.add(0, part(oneShots, share).at(Place.CROWD));
    }

    private void ask(Askers... kinds) {
        traits.standing.clear();
        traits.standing.addAll(List.of(kinds));
    }

    static Askers part(Askers kind, double share) {
        return kind.counting((int) Math.round(kind.count() * share));
    }
}
