package io.starling.bench.roads;

import io.starling.bench.geometry.Bounds;
import io.starling.bench.geometry.Polygons.Corner;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A graph of roads on a flat map whose centre is (0, 0). */
public final class Roads {
    /** A class of road, and how much drivers prefer it. */
    enum Kind {
        STREET(1, 30),
        MAIN_ROAD(2, 50),
        MOTORWAY(4, 100);

        final double appeal;

        /** The speed that its map gives it. */
        final int kmh;

        Kind(double appeal, int kmh) {
            this.kmh = kmh;
            this.appeal = appeal;
        }
    }

    /** A straight piece of road between two junctions. Only {@link #directed} roads heed that it is one-way. */
    record Link(int from, int to, Kind kind, boolean oneWay) {}

    public final Projection projection;
    public final double halfWidth;
    public final double halfHeight;
    final int town;
    final float[] x;
    final float[] y;

    /** The exits of junction j are those from {@code firstExit[j]} up to {@code firstExit[j + 1]}. */
    final int[] firstExit;

    final int[] exitTo;
    final Kind[] exitKind;

    final List<Link> links;

    /** Whether a one-way link has no exit at its end, so that no route can be driven back. */
    final boolean directed;

    /** The junctions of the largest connected part, on which all traffic stays. */
    private final IntArrayList connected;

    Roads(int town, Projection projection, float[] x, float[] y, List<Link> links) {
        this(town, projection, x, y, links, null);
    }

    /** @param connected if given, one-way links count, and leave these junctions connected */
    private Roads(
            int town, Projection projection, float[] x, float[] y, List<Link> links, @Nullable IntArrayList connected) {
        this.links = links;
        directed = connected != null;
        this.town = town;
        this.projection = projection;
        this.x = x;
        this.y = y;
        firstExit = new int[x.length + 1];
        for (Link link : links) {
            firstExit[link.from + 1]++;
            firstExit[link.to + 1] += directed && link.oneWay ? 0 : 1;
        }
        double east = 0;
        double north = 0;
        for (int junction = 0; junction < x.length; junction++) {
            firstExit[junction + 1] += firstExit[junction];
            east = Math.max(east, Math.abs(x[junction]));
            north = Math.max(north, Math.abs(y[junction]));
        }
        halfWidth = east;
        halfHeight = north;
        exitTo = new int[2 * links.size()];
        exitKind = new Kind[exitTo.length];
        int[] next = firstExit.clone();
        for (Link link : links) {
            exitKind[next[link.from]] = link.kind;
            exitTo[next[link.from]++] = link.to;
            if (!directed || !link.oneWay) {
                exitKind[next[link.to]] = link.kind;
                exitTo[next[link.to]++] = link.from;
            }
        }
        this.connected = connected == null ? largestPart() : connected;
    }

    /** The same roads, on which one-way links count, but for those that would trap a driver. */
    Roads obeyingOneWays() {
        List<Link> kept = links;
        while (true) {
            var roads = new Roads(town, projection, x, y, kept, connected);
            List<Link> turned = kept.stream()
                    .map(link -> new Link(link.to, link.from, link.kind, link.oneWay))
                    .toList();
            boolean[] there = new boolean[x.length];
            boolean[] back = new boolean[x.length];
            int reached = roads.partFrom(connected.getInt(0), there).size();
            int reaching = new Roads(town, projection, x, y, turned, connected)
                    .partFrom(connected.getInt(0), back)
                    .size();
            if (reached == connected.size() && reaching == connected.size()) {
                return roads;
            }
            kept = kept.stream()
                    .map(link -> there[link.from] == there[link.to] && back[link.from] == back[link.to]
                            ? link
                            : new Link(link.from, link.to, link.kind, false))
                    .toList();
        }
    }

    /** Makes a crooked grid: streets with gaps, a main road every eight blocks, a motorway every 64. */
    static Roads generate(
            int town, Projection projection, double sideMeters, double blockMeters, SplittableRandom random) {
        int side = Math.max(4, (int) Math.round(sideMeters / blockMeters));
        float[] x = new float[side * side];
        float[] y = new float[side * side];
        List<Link> links = new ArrayList<>();
        for (int row = 0; row < side; row++) {
            for (int column = 0; column < side; column++) {
                int junction = row * side + column;
                x[junction] = (float) ((column - side / 2.0 + random.nextDouble(0.25, 0.75)) * blockMeters);
                y[junction] = (float) ((row - side / 2.0 + random.nextDouble(0.25, 0.75)) * blockMeters);
                if (column > 0 && (kindOfLine(row) != Kind.STREET || random.nextInt(10) > 0)) {
                    links.add(linkOfLine(row, junction - 1, junction));
                }
                if (row > 0 && (kindOfLine(column) != Kind.STREET || random.nextInt(10) > 0)) {
                    links.add(linkOfLine(column, junction - side, junction));
                }
            }
        }
        return new Roads(town, projection, x, y, links);
    }

    /** Three lines in eight are one-way, half of them each way. */
    private static Link linkOfLine(int line, int from, int to) {
        boolean oneWay = line % 8 == 0 || line % 8 == 4 || line % 8 == 5;
        return oneWay && (line % 8 == 4 || line % 16 == 8)
                ? new Link(to, from, kindOfLine(line), true)
                : new Link(from, to, kindOfLine(line), oneWay);
    }

    private static Kind kindOfLine(int line) {
        if (line % 64 == 26) {
            return Kind.MOTORWAY;
        }
        return line % 8 == 2 ? Kind.MAIN_ROAD : Kind.STREET;
    }

    public Spot spotAt(int junction, double radiusMeters) {
        return new Spot(town, x[junction], y[junction], radiusMeters);
    }

    Bounds bounds(double marginMeters) {
        Corner southWest = projection.corner(-halfWidth - marginMeters, -halfHeight - marginMeters);
        Corner northEast = projection.corner(halfWidth + marginMeters, halfHeight + marginMeters);
        return new Bounds(southWest.lon(), southWest.lat(), northEast.lon(), northEast.lat());
    }

    public int anyJunction(SplittableRandom random) {
        return connected.getInt(random.nextInt(connected.size()));
    }

    /** Draws a junction away from the city's edge, if a few tries find one. */
    public int innerJunction(SplittableRandom random) {
        int junction = anyJunction(random);
        for (int tries = 0; tries < 100 && isNearEdge(junction); tries++) {
            junction = anyJunction(random);
        }
        return junction;
    }

    private boolean isNearEdge(int junction) {
        return Math.abs(x[junction]) > 0.8 * halfWidth || Math.abs(y[junction]) > 0.8 * halfHeight;
    }

    double meters(int junction, double toX, double toY) {
        double east = toX - x[junction];
        double north = toY - y[junction];
        return Math.sqrt(east * east + north * north);
    }

    private IntArrayList largestPart() {
        boolean[] reached = new boolean[x.length];
        IntArrayList largest = new IntArrayList();
        for (int start = 0; start < x.length; start++) {
            IntArrayList part = reached[start] ? largest : partFrom(start, reached);
            largest = part.size() > largest.size() ? part : largest;
        }
        return largest;
    }

    private IntArrayList partFrom(int start, boolean[] reached) {
        reached[start] = true;
        IntArrayList part = IntArrayList.of(start);
        for (int visited = 0; visited < part.size(); visited++) {
            int junction = part.getInt(visited);
            for (int exit = firstExit[junction]; exit < firstExit[junction + 1]; exit++) {
                if (!reached[exitTo[exit]]) {
                    reached[exitTo[exit]] = true;
                    part.add(exitTo[exit]);
                }
            }
        }
        return part;
    }
}
