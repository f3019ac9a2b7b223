package io.starling.roads.plain;

import io.starling.roads.MapBuilder;
import io.starling.roads.Profile;
import io.starling.roads.RoadMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/** Streets and their turns, with the map that is made of them. Street s has the arc 2s forwards, and 2s + 1 backwards. */
public final class Streets {
    /** Its places go from one junction to another. A pace is microseconds for each metre, or 0 if that direction is closed. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    public record Street(int from, int to, long[] places, int forwardPace, int backwardPace, boolean letsStop) {}

    /** It is asked once of each two open arcs that meet, in the order of their numbers. */
    public interface TurnRule {
        boolean allows(int fromArc, int intoArc);
    }

    public final Profile profile;
    public final List<Street> all;
    public final RoadMap map;

    /** By arc, those into which one may turn. */
    final int[][] turns;

    private final Int2ObjectOpenHashMap<IntList> leavingByJunction = new Int2ObjectOpenHashMap<>();

    public Streets(Profile profile, List<Street> all, TurnRule rule) {
        this.profile = profile;
        this.all = all;
        var builder = new MapBuilder(profile);
        all.forEach(each -> builder.addEdge(each.places, each.forwardPace, each.backwardPace, each.letsStop));
        turns = new int[2 * all.size()][];
        for (int arc = 0; arc < turns.length; arc++) {
            leavingByJunction
                    .computeIfAbsent(end(arc ^ 1), junction -> new IntArrayList(4))
                    .add(arc);
        }
        for (int arc = 0; arc < turns.length; arc++) {
            var allowed = new IntArrayList();
            for (int next : leavingByJunction.get(end(arc))) {
                if (pace(arc) != 0 && pace(next) != 0 && rule.allows(arc, next)) {
                    allowed.add(next);
                    builder.allowTurn(arc, next);
                }
            }
            turns[arc] = allowed.toIntArray();
        }
        map = builder.build();
    }

    public String hash() {
        return RoadMap.text(map.hash());
    }

    int pace(int arc) {
        return arc % 2 == 0 ? all.get(arc / 2).forwardPace : all.get(arc / 2).backwardPace;
    }

    /** The arcs from which one may turn into this one. */
    IntList turnsInto(int arc) {
        var before = new IntArrayList();
        for (int leaving : leavingByJunction.get(end(arc ^ 1))) {
            if (IntArrayList.wrap(turns[leaving ^ 1]).contains(arc)) {
                before.add(leaving ^ 1);
            }
        }
        return before;
    }

    private int end(int arc) {
        return arc % 2 == 0 ? all.get(arc / 2).to : all.get(arc / 2).from;
    }
}
