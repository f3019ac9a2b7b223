package io.starling.index;

import com.google.common.hash.Hashing;
import io.starling.model.geo.Place;
import io.starling.roads.Profile;
import io.starling.roads.RoadMap;
import io.starling.roads.plain.Streets;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A copy of a map's file, which a test may alter. It reads the layout by itself, as another tool would. */
final class MapWords {
    static final int HASHED_FROM = 4;

    final IntBuffer words;
    final int edges;

    private final ByteBuffer file;
    private final int segments;

    MapWords(RoadMap map) {
        file = ByteBuffer.allocate(map.file().limit()).put(map.file()).flip().order(ByteOrder.LITTLE_ENDIAN);
        words = file.asIntBuffer();
        edges = words.get(5);
        segments = words.get(6);
    }

    /** Makes the hash anew. The map reads these very words, so later changes get past its inspection. */
    RoadMap open() {
        ByteBuffer hashed = file.duplicate().position(HASHED_FROM * Integer.BYTES);
        return RoadMap.open(file.putLong(8, Hashing.sha256().hashBytes(hashed).asLong()));
    }

    int edge(int edge) {
        return 10 + 8 * edge;
    }

    int turn(int turn) {
        return firstTurn(2 * edges + 1) + turn;
    }

    int turns() {
        return words.get(7);
    }

    /** What the segments and the turns say, without the file's lengths, ends and cells. */
    @SuppressWarnings("EnumOrdinal") // Files hold it.
    Streets streets() {
        List<Streets.Street> all = new ArrayList<>();
        var junctions = new LongArrayList();
        for (int edge = 0; edge < edges; edge++) {
            var places = new LongArrayList();
            for (int at = edge(edges); at < firstTurn(0); at += 7) {
                if (words.get(at + 4) == edge) {
                    places.addAll(places.isEmpty() ? List.of(place(at), place(at + 2)) : List.of(place(at + 2)));
                }
            }
            junctions.addAll(List.of(places.getLong(0), places.topLong()));
            all.add(new Streets.Street(
                    junctions.indexOf(places.getLong(0)),
                    junctions.indexOf(places.topLong()),
                    places.toLongArray(),
                    words.get(edge(edge) + 2),
                    words.get(edge(edge) + 3),
                    words.get(edge(edge) + 1) != 0));
        }
        return new Streets(Profile.values()[words.get(HASHED_FROM)], all, this::allows);
    }

    private boolean allows(int from, int into) {
        return IntStream.range(words.get(firstTurn(into)), words.get(firstTurn(into + 1)))
                .anyMatch(turn -> words.get(turn(turn)) == from);
    }

    private int firstTurn(int arc) {
        return edge(edges) + 7 * segments + arc;
    }

    private long place(int at) {
        return Place.of(words.get(at), words.get(at + 1));
    }
}
