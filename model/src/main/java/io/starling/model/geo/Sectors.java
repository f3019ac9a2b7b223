package io.starling.model.geo;

/**
 * Judges most places against polygons of many corners or rings in a few reads of memory. The polygons are stretched until
 * they are about as wide as long, and their corners are rounded to 15 bits. A coarse raster then answers for places far
 * from any edge. For the others, the edges are sorted into sectors around the middle, so the ray from a place outwards
 * can cross only the few of one sector. A place so near an edge that the rounding could matter is {@link #DOUBTFUL}.
 *
 * <p>It lives in a range of its user's array, as {@link SectorsBuilder} lays it out. Each read is a step of its own, so
 * that the user can take many places through one before the next.
 */
public final class Sectors {
    public static final int OUTSIDE = 0;
    public static final int INSIDE = 1;
    public static final int DOUBTFUL = 2;

    static final int ORIGIN = 0;

    /** Each has the two floats by which a place's offsets east and north count for one coordinate. */
    static final int X_FACTORS = 1;

    static final int Y_FACTORS = 2;

    /** The number of sectors, and a bit for each ring that is an outer one. Its holes follow it. */
    static final int SECTORS_AND_OUTER_RINGS = 3;

    /** A word for each row of cells, with two bits for each cell. Those around the border are outside. */
    static final int RASTER = 4;

    static final int CELLS = 32;
    static final int CELL_BITS = 10;

    /** For each sector, 32 bits: its first edge's word, and its number of edges. */
    static final int INDEX = RASTER + CELLS;

    static final int COUNT_BITS = 8;

    // An edge is the coordinates of both its ends, and its ring.
    static final int BITS = 15;
    static final int MOST_RINGS = 16;

    /** No corner's coordinate is larger. */
    static final int EXTENT = (1 << (BITS - 1)) - (1 << CELL_BITS) - 8;

    private static final int FARTHEST = (1 << (BITS - 1)) - 1;

    private Sectors() {}

    /** Returns the place's two coordinates. Those of a far one are drawn in, and stay outside. */
    public static long locate(long[] words, int start, long place) {
        double east = (double) Place.lon(place) - Place.lon(words[start + ORIGIN]);
        double north = (double) Place.lat(place) - Place.lat(words[start + ORIGIN]);
        return Place.of(
                coordinate(words[start + X_FACTORS], east, north), coordinate(words[start + Y_FACTORS], east, north));
    }

    /** Returns the word that {@link #judgeRoughly} reads. */
    public static int rasterWord(int start, long located) {
        return start + RASTER + cell(Place.lat(located));
    }

    public static int judgeRoughly(long[] words, int start, long located) {
        return (int) (words[rasterWord(start, located)] >>> (2 * cell(Place.lon(located)))) & 3;
    }

    /** Returns the sector of a located place. */
    public static int sector(long[] words, int start, long located) {
        return sector(turns(Place.lon(located), Place.lat(located)), Place.lon(words[start + SECTORS_AND_OUTER_RINGS]));
    }

    /** Returns the word that {@link #edges} reads. */
    public static int indexWord(int start, int sector) {
        return start + INDEX + (sector >> 1);
    }

    public static int edges(long[] words, int start, int sector) {
        return (int) (words[indexWord(start, sector)] >>> (Integer.SIZE * sector));
    }

    public static int firstWord(int start, int edges) {
        return start + (edges >>> COUNT_BITS);
    }

    /** Takes one place through all the steps. */
    public static int judge(long[] words, int start, long place) {
        long located = locate(words, start, place);
        int rough = judgeRoughly(words, start, located);
        return rough == DOUBTFUL ? judgeLocated(words, start, located) : rough;
    }

    static int judgeLocated(long[] words, int start, long located) {
        return judge(words, start, edges(words, start, sector(words, start, located)), located);
    }

    static int cell(int coordinate) {
        return (coordinate >> CELL_BITS) + CELLS / 2;
    }

    public static int judge(long[] words, int start, int edges, long located) {
        long x = Place.lon(located);
        long y = Place.lat(located);
        int oddRings = 0;
        long near = (x * x + y * y) - 1;
        for (int at = firstWord(start, edges), end = at + (edges & ((1 << COUNT_BITS) - 1)); at != end; at++) {
            long edge = words[at];
            long fromX = part(edge, 0) - x;
            long fromY = part(edge, 1) - y;
            long toX = part(edge, 2) - x;
            long toY = part(edge, 3) - y;
            long turn = fromX * toY - fromY * toX;
            long toSide = x * toY - y * toX;
            oddRings ^= (int) ((((x * fromY - y * fromX) ^ toSide) & ~(turn ^ toSide)) >>> 63) << (edge >>> (4 * BITS));
            near |= Math.abs(turn) - 3 * (Math.abs(toX - fromX) + Math.abs(toY - fromY)) - 1;
        }
        return near < 0 ? DOUBTFUL : isInside(oddRings, Place.lat(words[start + SECTORS_AND_OUTER_RINGS]));
    }

    /** Returns a number from 0 to 1 that rises with the angle of a direction. */
    static float turns(int x, int y) {
        float rise = (float) y / (float) Math.max(1, Math.abs(x) + Math.abs(y));
        return 0.5f + (float) (x >> 31 | 1) * (0.25f * rise - 0.25f);
    }

    /** There is a power of 2 of them. */
    static int sector(float turns, int sectors) {
        return (int) (turns * (float) sectors) & (sectors - 1);
    }

    private static int coordinate(long factors, double east, double north) {
        double exact =
                Float.intBitsToFloat(Place.lon(factors)) * east + Float.intBitsToFloat(Place.lat(factors)) * north;
        return Math.max(-FARTHEST, Math.min(FARTHEST, (int) exact));
    }

    static long part(long edge, int which) {
        return edge << (Long.SIZE - BITS * (which + 1)) >> (Long.SIZE - BITS);
    }

    /** Adding an outer ring's bit to the rings that lack it carries on through its holes, unless the place is in one. */
    private static int isInside(int oddRings, int outerRings) {
        int clearHoles = ~(oddRings | outerRings);
        int carried = (clearHoles + ((oddRings & outerRings) << 1)) & outerRings;
        return -carried >>> 31;
    }
}
