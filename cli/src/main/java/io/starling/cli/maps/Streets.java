package io.starling.cli.maps;

import com.graphhopper.util.PointList;
import com.graphhopper.util.RamerDouglasPeucker;
import io.starling.cli.maps.Extract.Way;
import io.starling.cli.maps.StockRules.Verdict;
import io.starling.model.BadInput;
import io.starling.model.geo.Degrees;
import io.starling.model.geo.Place;
import io.starling.model.geo.Sphere;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The roads of an extract that a traveller may use, from junction to junction, and without small islands. Street s has the arc 2s
 * forwards, and 2s + 1 backwards. Their order depends on what they are, and not on the file's order or ids.
 */
final class Streets {
    /** A part with so many streets is no small island. Nor is one that is at least a third as long as the part with the most. */
    private static final int LEAST_TOWN_STREETS = 200;

    private static final int SMALL_BY = 3;
    /** A line may leave out the corners that lie so near it. */
    private static final double TOLERANCE_METERS = 0.5;

    /** Those with both directions come first, since ties between the nearest go to the first. Near ones lie near in memory. */
    private static final Comparator<Street> ORDER = Comparator.<Street, Boolean>comparing(
                    street -> street.forwardPace == 0 || street.backwardPace == 0)
            .thenComparingLong(Street::curve)
            .thenComparing(Street::places, Arrays::compare)
            .thenComparingInt(Street::forwardPace)
            .thenComparingInt(Street::backwardPace)
            .thenComparing(Street::letsStop);

    /**
     * The part of a way from its node {@code first} to its node {@code last}, between the junctions {@code from} and {@code to}.
     *
     * @param curve where it begins on a curve that fills the globe
     */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Street(
            Way way,
            int first,
            int last,
            int from,
            int to,
            long[] places,
            int forwardPace,
            int backwardPace,
            boolean letsStop,
            long curve) {}

    /** A part of an open way in which no node is missing. */
    private record Stretch(Way way, int first, int last, Verdict verdict) {}

    final List<Street> all = new ArrayList<>();

    private final Extract extract;
    private final Signs signs;
    /** By node, how many stretches leave it. One that runs through it counts twice. */
    private final Long2IntOpenHashMap arms = new Long2IntOpenHashMap();
    /** The same at barriers, of streets alone. */
    private final Long2IntOpenHashMap streetArms = new Long2IntOpenHashMap();

    /** The gates that a driveway, a track or a path touches, even a closed one. */
    private final LongSet sideGates = new LongOpenHashSet();

    private final Long2IntOpenHashMap junctionByNode = new Long2IntOpenHashMap();
    private int junctions;
    /** By junction, the arcs that begin there, closed ones too. */
    private final IntList[] leaving;

    /** Throws {@link BadInput} if there are none. */
    Streets(Extract extract, Signs signs) {
        this.extract = extract;
        this.signs = signs;
        List<Stretch> stretches = new ArrayList<>();
        extract.ways().forEach(way -> addStretches(way, stretches));
        extract.ways().stream()
                .filter(way -> !Signs.isStreet(way))
                .flatMapToLong(way -> Arrays.stream(way.nodes()))
                .filter(node -> Signs.isGate(extract.barrier(node)))
                .forEach(sideGates::add);
        stretches.forEach(this::countArms);
        stretches.forEach(this::split);
        if (all.isEmpty()) {
            throw BadInput.of("it has no road for the profile %s", signs.profile.word());
        }
        for (Long2IntOpenHashMap spent : List.of(arms, junctionByNode)) {
            spent.clear();
            spent.trim();
        }
        dropIslands();
        all.sort(ORDER);
        leaving = new IntList[junctions];
        Arrays.setAll(leaving, junction -> new IntArrayList(0));
        for (int arc = 0; arc < arcs(); arc++) {
            leaving[end(arc ^ 1)].add(arc);
        }
    }

    int arcs() {
        return 2 * all.size();
    }

    Street of(int arc) {
        return all.get(arc / 2);
    }

    /** It is 0 if the arc is closed. */
    int pace(int arc) {
        return arc % 2 == 0 ? of(arc).forwardPace : of(arc).backwardPace;
    }

    /** The arcs that begin where this one ends, in the order of their numbers. Closed ones and its own way back are among them. */
    IntList after(int arc) {
        return leaving[end(arc)];
    }

    long endNode(int arc) {
        return of(arc).way.nodes()[arc % 2 == 0 ? of(arc).last : of(arc).first];
    }

    /** The corner that lies so many before the arc's end. */
    long corner(int arc, int beforeEnd) {
        long[] places = of(arc).places;
        return places[arc % 2 == 0 ? places.length - 1 - beforeEnd : beforeEnd];
    }

    private int end(int arc) {
        return arc % 2 == 0 ? of(arc).to : of(arc).from;
    }

    private void addStretches(Way way, List<Stretch> stretches) {
        long[] nodes = way.nodes();
        for (int first = 0, end = 0; first < nodes.length; first = ++end) {
            boolean moves = false;
            for (; end < nodes.length && extract.place(nodes[end]) != Extract.NOWHERE; end++) {
                moves |= nodes[end] != nodes[first];
            }
            if (moves) {
                Verdict verdict = signs.judge(way, extract.place(nodes[first]));
                if (verdict.forwardPace() != 0 || verdict.backwardPace() != 0) {
                    stretches.add(new Stretch(way, first, end - 1, verdict));
                }
            }
        }
    }

    private void countArms(Stretch stretch) {
        long[] nodes = stretch.way.nodes();
        for (int i = stretch.first; i < stretch.last; i++) {
            if (nodes[i] != nodes[i + 1]) {
                countArm(nodes[i], stretch.way);
                countArm(nodes[i + 1], stretch.way);
            }
        }
    }

    private void countArm(long node, Way way) {
        arms.addTo(node, 1);
        if (isBlocked(node) && Signs.isStreet(way)) {
            streetArms.addTo(node, 1);
        }
    }

    private void split(Stretch stretch) {
        long[] nodes = stretch.way.nodes();
        int first = stretch.first;
        boolean moved = false;
        for (int i = first + 1; i <= stretch.last; i++) {
            moved |= nodes[i] != nodes[i - 1];
            boolean repeats = i < stretch.last && nodes[i + 1] == nodes[i];
            if (moved && !repeats && (i == stretch.last || arms.get(nodes[i]) > 2 || isBlocked(nodes[i]))) {
                long[] places = line(nodes, first, i);
                all.add(new Street(
                        stretch.way,
                        first,
                        i,
                        junction(nodes[first], stretch.way),
                        junction(nodes[i], stretch.way),
                        places,
                        stretch.verdict.forwardPace(),
                        stretch.verdict.backwardPace(),
                        stretch.verdict.letsStop(),
                        curve(places[0])));
                first = i;
                moved = false;
            }
        }
    }

    /**
     * A barrier gives each road that it closes a dead end of its own. One that is drawn where a driveway or a path meets a street
     * closes only that. If that way is closed anyway, a gate is still taken for its own, and a bollard for the street's.
     */
    private int junction(long node, Way way) {
        boolean closesSides =
                streetArms.get(node) >= 2 && (streetArms.get(node) < arms.get(node) || sideGates.contains(node));
        return isBlocked(node) && !(closesSides && Signs.isStreet(way))
                ? junctions++
                : junctionByNode.computeIfAbsent(node, fresh -> junctions++);
    }

    private boolean isBlocked(long node) {
        return signs.blocks(extract.barrier(node));
    }

    private long[] line(long[] nodes, int first, int last) {
        var points = new PointList(last - first + 1, false);
        for (int i = first; i <= last; i++) {
            long place = extract.place(nodes[i]);
            if (i == first || nodes[i] != nodes[i - 1]) {
                points.add(Place.lat(place) / 1e7, Place.lon(place) / 1e7);
            }
        }
        new RamerDouglasPeucker().setMaxDistance(TOLERANCE_METERS).simplify(points);
        long[] places = new long[points.size()];
        Arrays.setAll(places, i -> Place.of(Degrees.toE7(points.getLon(i)), Degrees.toE7(points.getLat(i))));
        return places;
    }

    /** Streets are joined whichever way they run. Only those on which a rider may be met count towards a part's length. */
    private void dropIslands() {
        int[] parents = IntStream.range(0, junctions).toArray();
        all.forEach(street -> parents[part(parents, street.from)] = part(parents, street.to));
        int[] counts = new int[junctions];
        long[] mm = new long[junctions];
        for (Street street : all) {
            counts[part(parents, street.from)]++;
            mm[part(parents, street.from)] += street.letsStop ? mm(street.places) : 0;
        }
        int mainland = IntStream.range(0, junctions)
                .boxed()
                .max(Comparator.<Integer>comparingInt(part -> counts[part]).thenComparingLong(part -> mm[part]))
                .orElseThrow();
        all.removeIf(street -> counts[part(parents, street.from)] < LEAST_TOWN_STREETS
                && SMALL_BY * mm[part(parents, street.from)] < mm[mainland]);
    }

    private static int part(int[] parents, int junction) {
        int root = junction;
        while (parents[root] != root) {
            parents[root] = parents[parents[root]];
            root = parents[root];
        }
        return root;
    }

    private static long mm(long[] places) {
        double meters = 0;
        for (int i = 1; i < places.length; i++) {
            meters += Sphere.meters(
                    Place.lon(places[i - 1]), Place.lat(places[i - 1]), Place.lon(places[i]), Place.lat(places[i]));
        }
        return Math.round(1000 * meters);
    }

    /** The bits of the longitude and the latitude in turn. */
    private static long curve(long place) {
        long curve = 0;
        for (int bit = Integer.SIZE - 1; bit >= 0; bit--) {
            curve = curve << 2 | (Place.lon(place) >>> bit & 1) << 1 | (Place.lat(place) >>> bit & 1);
        }
        return curve;
    }
}
