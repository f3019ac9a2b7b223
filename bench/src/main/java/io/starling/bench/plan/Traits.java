package io.starling.bench.plan;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The one model of a load, of which each scenario is a setting. A new instance is the rush hour. Counts are those of the
 * plan's scale. Nothing changes it once the city is built.
 */
public final class Traits {
    public static final String FREE = "free";

    /** The mark that the dispatcher sets. */
    public static final String CLAIMED = "claimed";

    /** The objects and the updates a second of the full load. */
    public static final int FULL_OBJECTS = 4_000_000;

    public static final int FULL_RATE = 2_000_000;
    public static final int FULL_QUERIES = 300_000;

    /**
     * The map.
     *
     * @param towns their sizes fall with their rank, and the first lies at the centre
     * @param acrossMeters the side of the square over which several towns lie, with country roads between them
     * @param sprawl the towns' area together, in that of the rush hour's city
     */
    public record Land(double lon, double lat, int towns, double acrossMeters, double sprawl) {}

    /**
     * One kind of object.
     *
     * @param beats 0 if they report evenly; else they report in so many tenths of a second in each period
     * @param withSpeed whether they report speed and heading
     */
    public record Vehicles(int count, double everySeconds, int beats, boolean withSpeed) {}

    /** Numbered ids are a common text and a running number. The others are random to look at. */
    public record IdForm(int leastBytes, int mostBytes, boolean numbered) {}

    /**
     * A tag that a share of the objects has.
     *
     * @param otherwise the tag of all the others, if they have one
     * @param cycleSeconds each object gains and loses it once in this time, or never if this is 0
     * @param patchy whether the share differs by district, from the one given down to none
     */
    public record Tag(String name, @Nullable String otherwise, double share, double cycleSeconds, boolean patchy) {
        static Tag fixed(String name, double share) {
            return new Tag(name, null, share, 0, false);
        }

        static Tag free(double share, double cycleSeconds, boolean patchy) {
            return new Tag(FREE, "busy", share, cycleSeconds, patchy);
        }
    }

    /**
     * Every object has the tag of one fleet.
     *
     * @param roamingShare the part that is anywhere on the map, in fleets of very unequal size; the rest stays local
     */
    public record Fleets(int count, double roamingShare) {}

    /** A part of the first town. */
    public enum Zone {
        BUSIEST_DISTRICT,
        STADIUM
    }

    /**
     * A time in which another share of the objects in one zone is free.
     *
     * @param fadeSeconds how long the change takes, at its start and after its end
     * @param flickerSeconds if above 0, the share falls to a tenth and comes back, each for this long
     */
    public record Spell(Zone zone, double freeShare, Stretch time, double fadeSeconds, double flickerSeconds) {}

    /**
     * The crowd at the stadium.
     *
     * @param gates the clumps in which it stands, or 0 if it mills about within a few hundred metres
     * @param gateMeters a clump's radius; at 0 its objects report one point
     * @param travelSeconds from when the first sets out until the last has arrived
     * @param departures when it sets out: to the stadium and home, in turn
     */
    public record Gathering(int objects, int gates, double gateMeters, double travelSeconds, List<Double> departures) {}

    /**
     * Objects that stand on one coordinate.
     *
     * @param depots whether piles differ in size, and each leaves, comes back and changes its tags as one
     */
    public record Piles(int count, double share, boolean depots) {}

    /** For a time, every object reports so many times as often. */
    public record Burst(double times, Stretch time) {}

    /** A third of the fleet is cut off. It reconnects during {@code backlog}, and sends what it could not. */
    public record Outage(double from, Stretch backlog) {}

    /** A tenth of the standing queries does one thing within the second from {@code time}. */
    public record Jolt(Kind kind, double time) {
        public enum Kind {
            START,
            MOVE,
            END,
            /** Not a tenth, but all the areas that cover a share of the map. */
            REDRAW
        }
    }

    /**
     * What nearest queries add, from level 7 on.
     *
     * @param agedShare the part that has {@code maxAgeSeconds}
     * @param confinedShare the part that keeps to an area nearby, of those that do not look ahead
     */
    public record Further(double maxAgeSeconds, double agedShare, double confinedShare) {
        public static final Further NONE = new Further(0, 0, 0);
    }

    public Further further = Further.NONE;
    public Land land = new Land(13.4, 52.5, 1, 0, 1);
    public final List<Vehicles> vehicles = new ArrayList<>();
    public IdForm ids = new IdForm(20, 36, false);

    /** The first is {@link #FREE}. Two changes in 400 s make 20,000 a second in the full fleet. */
    public final List<Tag> tags = new ArrayList<>(List.of(Tag.free(0.3, 400, false)));

    public Fleets fleets = new Fleets(0, 0);

    /** Whether each object has a tag that no other has. */
    public boolean ownTags;

    /** Whether reports carry tags that have not changed. */
    public boolean tagsOnEveryReport;

    /** Whether every report has fields. */
    public boolean fields;

    /** Whether nearest queries rank by road, and one-way streets count. It is for one town, without crowds or piles. */
    public boolean byRoad;

    public final List<Spell> spells = new ArrayList<>();
    public Gathering crowd = new Gathering(0, 0, 0, 1, List.of());
    public Piles piles = new Piles(0, 0, false);

    /** Objects that are marked or claimed each second. Each is released some seconds later. */
    public double marksPerSecond;

    /** The part of all reports that are removals. */
    public double removedShare;

    /** Old reports that come again, for each new one. */
    public double repeatedShare;

    public @Nullable Burst burst;
    public @Nullable Outage outage;
    public @Nullable Jolt jolt;
    public final List<Askers> standing = new ArrayList<>();

    /** Their counts are for each second. */
    public final List<Askers> oneShots = new ArrayList<>();

    /** Areas that are stored as fences before the run. */
    public final List<Askers> fences = new ArrayList<>();

    /** In words, for a load that was drawn. */
    public String incident = "";

    Traits(Plan plan) {
        vehicles.add(new Vehicles(plan.scaled(FULL_OBJECTS), 2, 0, true));
        standing.add(Askers.riders(plan.scaled(240_000)));
        standing.add(Askers.areas((int) Math.max(1, Math.round(60_000 * plan.scale())), Askers.Area.BLOCK));
        oneShots.add(Askers.riders(Math.max(10, plan.scaled(5000))).asking(Askers.Nearest.of(20, 20)));
    }

    /** The stretch in which more is written than a cluster need carry, if there is one. */
    public @Nullable Stretch overload() {
        return burst != null ? burst.time() : outage != null ? outage.backlog() : null;
    }

    /** One line for each trait. */
    public List<String> describe() {
        List<String> lines = new ArrayList<>(List.of(land.toString(), ids.toString()));
        vehicles.forEach(kind -> lines.add(kind.toString()));
        tags.forEach(tag -> lines.add(tag.toString()));
        lines.add("%s, ownTags=%s, tagsOnEveryReport=%s".formatted(fleets, ownTags, tagsOnEveryReport));
        lines.add("marksPerSecond=%s, removedShare=%s, repeatedShare=%s"
                .formatted(marksPerSecond, removedShare, repeatedShare));
        spells.forEach(spell -> lines.add(spell.toString()));
        lines.add(crowd + ", " + piles);
        standing.forEach(kind -> lines.add("Standing: " + kind));
        oneShots.forEach(kind -> lines.add("Each second: " + kind));
        if (!further.equals(Further.NONE)) {
            lines.add(further.toString());
        }
        lines.add("Incident: " + incident);
        return lines;
    }
}
