package io.starling.roads;

import io.starling.model.BadInput;
import io.starling.model.MapRules;
import io.starling.model.geo.Place;
import io.starling.model.geo.Sphere;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;

/** Makes a map's file. The same calls always give the same bytes. */
public final class MapBuilder {
    /** A longer line is cut into equal segments, so that each lies in few cells and is as good as straight. */
    private static final int SEGMENT_METERS = 100;

    private final Profile profile;
    private final IntArrayList edges = new IntArrayList();
    private final IntArrayList segments = new IntArrayList();
    /** Each is the arc after the turn, and then the one before. */
    private final LongArrayList turns = new LongArrayList();
    /** By column and row, packed like a place. */
    private final Long2ObjectLinkedOpenHashMap<IntArrayList> cells = new Long2ObjectLinkedOpenHashMap<>();

    private int listings;

    public MapBuilder(Profile profile) {
        this.profile = profile;
    }

    /**
     * Adds an edge, and returns its number. Paces are microseconds for each metre, or 0 for a closed direction.
     *
     * @param places two or more, as {@link Place} packs them
     * @param letsStop whether a rider may be met on it
     */
    public int addEdge(long[] places, int forwardPace, int backwardPace, boolean letsStop) {
        int edge = edges.size() / Layout.EDGE_WORDS;
        int mm = 0;
        for (int i = 1; i < places.length; i++) {
            int pieces = 1 + (int) (meters(places[i - 1], places[i]) / SEGMENT_METERS);
            if (Math.abs((long) Place.lon(places[i]) - Place.lon(places[i - 1])) > 1_800_000_000) {
                throw new BadInput("a road crosses the 180th meridian; cut the extract there");
            }
            for (int piece = 0; piece < pieces && mm <= Layout.MOST_EDGE_MM; piece++) {
                long from = between(places[i - 1], places[i], piece, pieces);
                mm += addSegment(edge, mm, from, between(places[i - 1], places[i], piece + 1, pieces));
            }
        }
        long last = places[places.length - 1];
        edges.addElements(edges.size(), new int[] {
            Math.max(1, mm),
            letsStop ? 1 : 0,
            bounded(forwardPace),
            bounded(backwardPace),
            Place.lon(last),
            Place.lat(last),
            Place.lon(places[0]),
            Place.lat(places[0])
        });
        MapRules.checkSize(layout().bytes());
        return edge;
    }

    /** Lets one go on from the end of an open arc into another that begins there. */
    public void allowTurn(int fromArc, int intoArc) {
        turns.add((long) intoArc << Integer.SIZE | fromArc);
    }

    /** Throws {@link BadInput} if the map is beyond a limit. */
    public RoadMap build() {
        return build(0);
    }

    /** The same, with the mark of today's rules for extracts. */
    public RoadMap buildFromExtract() {
        return build(Layout.RULES);
    }

    private RoadMap build(int rules) {
        Layout layout = layout();
        MapRules.checkSize(layout.bytes());
        ByteBuffer file = ByteBuffer.allocate((int) layout.bytes()).order(ByteOrder.LITTLE_ENDIAN);
        IntBuffer words = file.asIntBuffer();
        @SuppressWarnings("EnumOrdinal") // Files hold it.
        int[] head = {
            Layout.MAGIC_WORD,
            Layout.FORMAT,
            0,
            0,
            profile.ordinal(),
            layout.edges(),
            layout.segments(),
            layout.turns(),
            layout.slots(),
            layout.listings()
        };
        words.put(head).put(edges.elements(), 0, edges.size()).put(segments.elements(), 0, segments.size());
        writeTurns(layout, words);
        writeCells(layout, words);
        words.put(layout.rules(words), rules);
        file.putLong(Layout.HASH * Integer.BYTES, Layout.hashOf(file));
        return RoadMap.open(file);
    }

    private Layout layout() {
        return new Layout(
                edges.size() / Layout.EDGE_WORDS,
                segments.size() / Layout.SEGMENT_WORDS,
                turns.size(),
                HashCommon.nextPowerOfTwo(2 * cells.size() + 1),
                listings);
    }

    /** Returns its length. */
    private int addSegment(int edge, int startMm, long from, long to) {
        int number = segments.size() / Layout.SEGMENT_WORDS;
        int mm = (int) Math.ceil(1000 * meters(from, to));
        segments.addElements(
                segments.size(),
                new int[] {Place.lon(from), Place.lat(from), Place.lon(to), Place.lat(to), edge, startMm, mm});
        int lastColumn = Math.max(Place.lon(from), Place.lon(to)) >> Layout.CELL_SHIFT;
        int lastRow = Math.max(Place.lat(from), Place.lat(to)) >> Layout.CELL_SHIFT;
        for (int column = Math.min(Place.lon(from), Place.lon(to)) >> Layout.CELL_SHIFT;
                column <= lastColumn;
                column++) {
            for (int row = Math.min(Place.lat(from), Place.lat(to)) >> Layout.CELL_SHIFT; row <= lastRow; row++) {
                cells.computeIfAbsent(Place.of(column, row), cell -> new IntArrayList(4))
                        .add(number);
                listings++;
            }
        }
        return mm;
    }

    private void writeTurns(Layout layout, IntBuffer words) {
        turns.unstableSort(null);
        for (int arc = 0, turn = 0; arc <= 2 * layout.edges(); arc++) {
            words.put(layout.firstTurn(arc), turn);
            for (; turn < turns.size() && turns.getLong(turn) >> Integer.SIZE == arc; turn++) {
                words.put(layout.turn(turn), (int) turns.getLong(turn));
            }
        }
    }

    private void writeCells(Layout layout, IntBuffer words) {
        int first = 0;
        for (var cell : cells.long2ObjectEntrySet()) {
            int column = Place.lon(cell.getLongKey());
            int row = Place.lat(cell.getLongKey());
            int slot = layout.homeSlot(column, row);
            while (words.get(layout.cell(slot) + Layout.CELL_END) != 0) {
                slot = (slot + 1) & (layout.slots() - 1);
            }
            IntArrayList listed = cell.getValue();
            words.put(layout.cell(slot), new int[] {column, row, first, first + listed.size()});
            words.put(layout.listing(first), listed.elements(), 0, listed.size());
            first += listed.size();
        }
    }

    private static int bounded(int pace) {
        return pace == 0 ? 0 : Math.max(Layout.LEAST_PACE, Math.min(Layout.MOST_PACE, pace));
    }

    private static double meters(long from, long to) {
        return Sphere.meters(Place.lon(from), Place.lat(from), Place.lon(to), Place.lat(to));
    }

    private static long between(long from, long to, int piece, int pieces) {
        return Place.of((int) (Place.lon(from) + ((long) Place.lon(to) - Place.lon(from)) * piece / pieces), (int)
                (Place.lat(from) + ((long) Place.lat(to) - Place.lat(from)) * piece / pieces));
    }
}
