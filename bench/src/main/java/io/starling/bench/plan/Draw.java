package io.starling.bench.plan;

import io.starling.bench.plan.Traits.Gathering;
import io.starling.bench.plan.Traits.Jolt;
import io.starling.bench.plan.Traits.Land;
import io.starling.bench.plan.Traits.Spell;
import io.starling.bench.plan.Traits.Tag;
import io.starling.bench.plan.Traits.Vehicles;
import io.starling.bench.plan.Traits.Zone;
import java.util.List;
import java.util.Locale;

/** Draws the traits of {@code mixed}. A seed draws the same ones at every scale. */
final class Draw {
    /** Lower seeds draw nothing that needs level 7. */
    private static final long FIRST_SEED_ASKING_FURTHER = 100_000_000;

    private static final int MOST_CROWDED = 50_000;

    /** With those that report evenly, and repeats and marks, this stays under 600,000 in 100 ms. */
    private static final int MOST_IN_STEP = 380_000;

    enum Incident {
        CROWD_FORMS,
        CROWD_LEAVES,
        TAG_TURNS_RARE,
        TAG_TURNS_COMMON,
        QUERIES_START,
        QUERIES_MOVE,
        QUERIES_END,
        AREAS_ARE_REDRAWN
    }

    private final Plan plan;
    private final Traits traits;
    private final Chance chance;
    private final Incident incident;

    Draw(Plan plan, Traits traits) {
        this.plan = plan;
        this.traits = traits;
        chance = new Chance(plan.seed());
        incident = chance.among(List.of(Incident.values()));
    }

    void drawAll() {
        drawLand();
        drawReports();
        drawTags();
        drawCrowds();
        drawIncident();
        new QueryDraw(plan, traits, chance, incident).drawAll();
        if (plan.seed() >= FIRST_SEED_ASKING_FURTHER) {
            drawFurther();
        }
    }

    private void drawFurther() {
        double longest = traits.vehicles.stream()
                .mapToDouble(Vehicles::everySeconds)
                .max()
                .orElseThrow();
        traits.further = new Traits.Further(
                Math.ceil(10 * longest * chance.magnitude(0.9, 10)) / 10, chance.between(0, 1), chance.between(0, 0.3));
        double centredShare = chance.between(0, 0.125);
        for (int i = traits.standing.size() - 1; i >= 0; i--) {
            Askers kind = traits.standing.get(i);
            Askers centred = Scenarios.part(kind, centredShare);
            if (kind.place() == Askers.Place.TRAFFIC
                    && kind.shape() instanceof Askers.Nearest nearest
                    && nearest.aheadSeconds() == 0
                    && centred.count() > 0) {
                traits.standing.set(i, kind.counting(kind.count() - centred.count()));
                traits.standing.add(centred.at(Askers.Place.OBJECT).stepping(Stretch.NEVER));
            }
        }
    }

    private void drawLand() {
        boolean oneCity = chance.of(0.4);
        double towns = chance.magnitude(2, 1000);
        double acrossMeters = Math.sqrt(towns) * chance.magnitude(60_000, 130_000) * Math.sqrt(plan.scale());
        double sprawl = chance.magnitude(0.5, 4);
        double northmost = oneCity ? 85 : 62;
        double lat = chance.of(0.1) ? 0 : chance.between(-northmost, northmost);
        double lon = chance.of(0.1) ? 0 : chance.between(-180, 180);
        traits.land = oneCity
                ? new Land(lon, lat, 1, 0, sprawl)
                : new Land(lon, lat, (int) Math.max(2, towns * plan.scale()), Math.rint(acrossMeters), sprawl);
    }

    private void drawReports() {
        int leastBytes = (int) chance.between(8, 64);
        traits.ids = new Traits.IdForm(leastBytes, (int) chance.between(leastBytes, 64), chance.of(0.5));
        do {
            drawVehicles();
        } while (traits.vehicles.stream().mapToLong(Vehicles::count).sum()
                > Fairness.OBJECTS.mostAtFullScale() - MOST_CROWDED);
        traits.vehicles.replaceAll(
                kind -> new Vehicles(plan.scaled(kind.count()), kind.everySeconds(), kind.beats(), kind.withSpeed()));
        traits.repeatedShare = chance.of(0.5) ? chance.magnitude(0.001, 0.04) : 0;
        traits.removedShare = chance.of(0.5) ? chance.magnitude(0.0001, 0.005) : 0;
        traits.marksPerSecond = chance.of(0.5) ? plan.scaled((int) chance.magnitude(500, 15_000)) : 0;
    }

    /** Draws them at the full size. */
    private void drawVehicles() {
        traits.vehicles.clear();
        double[] shares = chance.shares(chance.whole(1, 3));
        double[] periods = new double[shares.length];
        double reportsPerObject = 0;
        for (int kind = 0; kind < shares.length; kind++) {
            periods[kind] = chance.magnitude(0.5, 30);
            reportsPerObject += shares[kind] / periods[kind];
        }
        int stepping = chance.of(0.4) ? chance.whole(0, shares.length - 1) : -1;
        for (int kind = 0; kind < shares.length; kind++) {
            int count = (int) (shares[kind] * Traits.FULL_RATE / reportsPerObject);
            int beats = kind == stepping ? 1 + count / MOST_IN_STEP : 0;
            traits.vehicles.add(new Vehicles(count, periods[kind], beats, chance.of(0.7)));
        }
    }

    private void drawTags() {
        double freeShare = switch (incident) {
            case TAG_TURNS_RARE -> chance.between(0.1, 0.5);
            case TAG_TURNS_COMMON -> chance.magnitude(0.0005, 0.02);
            default -> chance.of(0.7) ? chance.between(0.05, 0.5) : chance.magnitude(0.0005, 0.05);
        };
        traits.tags.set(0, Tag.free(freeShare, chance.magnitude(40, 1000), chance.of(0.3)));
        traits.tagsOnEveryReport = chance.of(0.3);
        int more = chance.whole(0, 7);
        if (more > 0 && chance.of(0.6)) {
            traits.fleets = new Traits.Fleets(plan.scaled((int) chance.magnitude(10, 20_000)), chance.between(0, 1));
            more--;
        }
        if (more > 0 && chance.of(0.3)) {
            traits.ownTags = true;
            more--;
        }
        if (more > 0 && chance.of(0.4)) {
            traits.tags.add(Tag.fixed("in-service", 1));
            more--;
        }
        for (String name : List.of("van", "electric", "child-seat", "chilled", "night", "pets", "armoured")
                .subList(0, more)) {
            double cycleSeconds = chance.of(0.3) ? chance.magnitude(100, 1000) : 0;
            String otherwise = chance.of(0.6) ? "not-" + name : null;
            traits.tags.add(new Tag(name, otherwise, chance.magnitude(0.00001, 0.5), cycleSeconds, chance.of(0.4)));
        }
        if (chance.of(0.3)) {
            Zone zone = chance.among(List.of(Zone.values()));
            traits.spells.add(new Spell(zone, chance.magnitude(0.001, 0.1), Stretch.ALWAYS, 1, chance.between(2, 8)));
        }
    }

    private void drawCrowds() {
        double start = plan.incident().from();
        List<Double> departures = switch (incident) {
            case CROWD_FORMS -> List.of(start);
            case CROWD_LEAVES -> List.of(-Stretch.NEVER, start);
            default -> List.of(-Stretch.NEVER);
        };
        if (incident == Incident.CROWD_FORMS || incident == Incident.CROWD_LEAVES || chance.of(0.5)) {
            traits.crowd = new Gathering(
                    plan.scaled((int) chance.between(5000, MOST_CROWDED)),
                    chance.of(0.35) ? 0 : (int) chance.magnitude(1, 8),
                    chance.of(0.4) ? 0 : chance.magnitude(3, 50),
                    plan.within(chance.between(4, 15)),
                    departures);
        }
        if (chance.of(0.25)) {
            // The largest depot has one in the root of their number, which keeps it under a crowd's limit.
            int piles = (int) Math.max(2, chance.between(400, 4000) * plan.scale());
            traits.piles = new Traits.Piles(piles, chance.magnitude(0.01, 0.15), chance.of(0.6));
        }
    }

    private void drawIncident() {
        Stretch time = plan.incident();
        double fade = plan.within(chance.between(1, 5));
        switch (incident) {
            case TAG_TURNS_RARE ->
                traits.spells.add(new Spell(Zone.BUSIEST_DISTRICT, chance.magnitude(0.00001, 0.003), time, fade, 0));
            case TAG_TURNS_COMMON -> traits.spells.add(new Spell(Zone.BUSIEST_DISTRICT, 0.5, time, fade, 0));
            case QUERIES_START -> traits.jolt = new Jolt(Jolt.Kind.START, time.from());
            case QUERIES_MOVE -> traits.jolt = new Jolt(Jolt.Kind.MOVE, time.from());
            case QUERIES_END -> traits.jolt = new Jolt(Jolt.Kind.END, time.from());
            case CROWD_FORMS, CROWD_LEAVES, AREAS_ARE_REDRAWN -> {} // These are traits of the crowd and the areas.
        }
        traits.incident = "%s at %.1f s"
                .formatted(incident.name().toLowerCase(Locale.ROOT).replace('_', ' '), time.from());
    }
}
