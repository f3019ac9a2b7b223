package io.starling.cli.maps;

import io.starling.cli.maps.Streets.Street;
import io.starling.roads.MapBuilder;
import io.starling.roads.Profile;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Makes the map of streets and their lawful turns. A map knows only turns from one arc into the next, and puts an object on the
 * first of the nearest edges. So it gets three more kinds of edge:
 *
 * <ul>
 *   <li>Before the streets come <em>stands</em>, which have no length. An object on a junction starts from one, and may leave by
 *       any street. A junction needs none if its first street gives as much.
 *   <li>After them come <em>copies</em>, on which those drive who have begun a banned run. No object starts from one.
 *   <li>A U-turn from or into a copy goes to the end of a <em>pivot</em> and back, so that it costs what others do.
 * </ul>
 */
final class Turns {
    private final Streets streets;
    private final Bans bans;
    private final Profile profile;
    private final MapBuilder builder;

    /** By copy, the arcs by which one has come to be on it. They end with the one that it copies. */
    private final List<IntList> trails = new ArrayList<>();

    private final Object2IntOpenHashMap<IntList> copyByTrail = new Object2IntOpenHashMap<>();
    /** The arcs before and after each turn. Here the copies are numbered on from the arcs of the streets. */
    private final IntList froms = new IntArrayList();

    private final IntList intos = new IntArrayList();
    /** The junctions that need one, each by the first arc that leaves it. */
    private final BitSet stands = new BitSet();

    private Turns(Streets streets, Bans bans, Profile profile) {
        this.streets = streets;
        this.bans = bans;
        this.profile = profile;
        builder = new MapBuilder(profile);
    }

    static MapBuilder draft(Streets streets, Bans bans, Profile profile) {
        var turns = new Turns(streets, bans, profile);
        for (int arc = 0; arc < streets.arcs() + turns.trails.size(); arc++) {
            turns.findFrom(arc);
        }
        return turns.fill();
    }

    private void findFrom(int from) {
        IntList trail = from < streets.arcs() ? IntList.of(from) : trails.get(from - streets.arcs());
        int arc = original(from);
        int first = streets.after(arc).getInt(0);
        IntList lawful = streets.pace(arc) == 0 ? IntList.of() : exits(trail, arc);
        boolean hindered = false;
        for (int next : streets.after(arc)) {
            int into = lawful.contains(next) ? numberOf(bans.trail(trail, next)) : -1;
            if (into >= 0) {
                froms.add(from);
                intos.add(into);
            }
            hindered |= next != (arc ^ 1) && streets.pace(next) != 0 && into != next;
            if (into >= 0 && needsPivot(from, into)) {
                stands.set(first); // Or an object might start from the pivot.
            }
        }
        if (hindered && from == (first ^ 1)) {
            stands.set(first);
        }
    }

    /** A U-turn needs three streets that meet, or no other way to go on. */
    private IntList exits(IntList trail, int arc) {
        var exits = new IntArrayList();
        for (int next : streets.after(arc)) {
            if (streets.pace(next) != 0 && bans.allows(trail, next)) {
                exits.add(next);
            }
        }
        if (streets.after(arc).size() < 3 && exits.size() > 1) {
            exits.rem(arc ^ 1);
        }
        return exits;
    }

    private int numberOf(IntList trail) {
        if (trail.size() == 1) {
            return trail.getInt(0);
        } else if (!copyByTrail.containsKey(trail)) {
            copyByTrail.put(trail, trails.size());
            trails.add(trail);
        }
        return streets.arcs() + copyByTrail.getInt(trail);
    }

    private int original(int arc) {
        if (arc < streets.arcs()) {
            return arc;
        }
        IntList trail = trails.get(arc - streets.arcs());
        return trail.getInt(trail.size() - 1);
    }

    private boolean needsPivot(int from, int into) {
        return original(into) == (original(from) ^ 1) && Math.max(from, into) >= streets.arcs();
    }

    private MapBuilder fill() {
        stands.stream().forEach(this::addStand);
        for (Street street : streets.all) {
            builder.addEdge(street.places(), street.forwardPace(), street.backwardPace(), street.letsStop());
        }
        for (int copy = 0; copy < trails.size(); copy++) {
            int arc = original(streets.arcs() + copy);
            int pace = streets.pace(arc);
            Street street = streets.of(arc);
            builder.addEdge(street.places(), arc % 2 == 0 ? pace : 0, arc % 2 == 0 ? 0 : pace, street.letsStop());
        }
        int standCount = stands.cardinality();
        int stand = 0;
        for (int first : stands.stream().toArray()) {
            for (int next : streets.after(first ^ 1)) {
                if (streets.pace(next) != 0) {
                    builder.allowTurn(2 * stand, inMap(next, standCount));
                }
            }
            stand++;
        }
        for (int turn = 0; turn < froms.size(); turn++) {
            addTurn(froms.getInt(turn), intos.getInt(turn), standCount);
        }
        return builder;
    }

    private void addStand(int first) {
        long place = streets.corner(first ^ 1, 0);
        builder.addEdge(new long[] {place, place}, profile.legPace, 0, false);
    }

    private void addTurn(int from, int into, int standCount) {
        int before = inMap(from, standCount);
        if (needsPivot(from, into)) {
            long place = streets.corner(original(from), 0);
            int pivot = 2 * builder.addEdge(new long[] {place, place}, profile.legPace, profile.legPace, false);
            builder.allowTurn(before, pivot);
            builder.allowTurn(pivot, pivot + 1);
            before = pivot + 1;
        }
        builder.allowTurn(before, inMap(into, standCount));
    }

    private int inMap(int arc, int standCount) {
        int own = arc < streets.arcs() ? arc : streets.arcs() + 2 * (arc - streets.arcs()) + original(arc) % 2;
        return 2 * standCount + own;
    }
}
