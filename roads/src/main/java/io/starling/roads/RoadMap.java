package io.starling.roads;

import io.starling.model.BadInput;
import io.starling.model.MapRules;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;

/** The bytes of a map's file, read in place. They must never change, so any thread may use it. */
public final class RoadMap {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    public final SharedTrees trees = new SharedTrees();

    final Layout layout;

    private final byte[] file;
    private final long hash;
    private final Profile profile;
    private final int quickestPace;

    @SuppressWarnings("EnumOrdinal") // Files hold it.
    private RoadMap(byte[] file) {
        this.file = file;
        ByteBuffer bytes = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN);
        layout = Inspection.check(bytes);
        hash = bytes.getLong(Layout.HASH * Integer.BYTES);
        profile = Profile.values()[word(Layout.PROFILE)];
        int least = profile.legPace;
        for (int arc = 0; arc < 2 * layout.edges(); arc++) {
            least = pace(arc) == 0 ? least : Math.min(least, pace(arc));
        }
        quickestPace = least;
    }

    /** Keeps the buffer's array if that is the whole file, and else a copy. Throws {@link BadInput} unless it is sound. */
    public static RoadMap open(ByteBuffer bytes) {
        MapRules.checkSize(bytes.remaining());
        if (bytes.hasArray() && bytes.arrayOffset() == 0 && bytes.array().length == bytes.remaining()) {
            return new RoadMap(bytes.array());
        }
        byte[] copy = new byte[bytes.remaining()];
        bytes.slice().get(copy);
        return new RoadMap(copy);
    }

    /** Whether a file that begins so is meant to be a map. */
    public static boolean beginsLikeOne(byte[] start) {
        return start.length >= Integer.BYTES
                && ByteBuffer.wrap(start).order(ByteOrder.LITTLE_ENDIAN).getInt() == Layout.MAGIC_WORD;
    }

    /** A hash as callers see it. */
    public static String text(long hash) {
        return HexFormat.of().toHexDigits(hash);
    }

    /** It stands for the whole content. */
    public long hash() {
        return hash;
    }

    public Profile profile() {
        return profile;
    }

    /** Whether it lacks the mark of today's rules for extracts, as those of release 0.8.0 do. */
    public boolean hasOldRules() {
        return word(layout.rules(file().order(ByteOrder.LITTLE_ENDIAN).asIntBuffer())) < Layout.RULES;
    }

    public int edges() {
        return layout.edges();
    }

    public ByteBuffer file() {
        return ByteBuffer.wrap(file).asReadOnlyBuffer();
    }

    int word(int at) {
        return (int) WORDS.get(file, at * Integer.BYTES);
    }

    /** Nothing on the map takes fewer microseconds for a metre. */
    int quickestPace() {
        return quickestPace;
    }

    /** The microseconds for each metre, or 0 if the arc is closed. */
    int pace(int arc) {
        return word(layout.edge(arc >> 1) + Layout.EDGE_PACES + (arc & 1));
    }

    int mm(int arc) {
        return word(layout.edge(arc >> 1) + Layout.EDGE_MM);
    }

    int endLonE7(int arc) {
        return word(layout.edge(arc >> 1) + Layout.EDGE_ENDS + 2 * (arc & 1));
    }

    int endLatE7(int arc) {
        return word(layout.edge(arc >> 1) + Layout.EDGE_ENDS + 2 * (arc & 1) + 1);
    }

    int edgeOf(int segment) {
        return word(layout.segment(segment) + Layout.SEGMENT_EDGE);
    }

    boolean letsStop(int edge) {
        return word(layout.edge(edge) + Layout.EDGE_STOPS) != 0;
    }

    /** The turns into the arc are numbered from this, up to the next arc's. */
    int firstTurn(int arc) {
        return word(layout.firstTurn(arc));
    }

    int arcBefore(int turn) {
        return word(layout.turn(turn));
    }

    /** Where the cell's row is, or else that of a free slot. */
    int cell(int column, int row) {
        for (int slot = layout.homeSlot(column, row); ; slot = (slot + 1) & (layout.slots() - 1)) {
            int at = layout.cell(slot);
            if (word(at + Layout.CELL_FIRST) == word(at + Layout.CELL_END)
                    || (word(at + Layout.CELL_COLUMN) == column && word(at + Layout.CELL_ROW) == row)) {
                return at;
            }
        }
    }
}
