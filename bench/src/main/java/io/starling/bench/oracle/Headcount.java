package io.starling.bench.oracle;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Answer;
import io.starling.api.v1.Area;
import io.starling.api.v1.Member;
import io.starling.api.v1.Polygon;
import io.starling.api.v1.Query;
import io.starling.api.v1.Ring;
import io.starling.bench.city.City;
import io.starling.bench.city.Fix;
import io.starling.bench.city.Fleet;
import io.starling.bench.city.Ids;
import io.starling.bench.record.Census;
import io.starling.bench.record.Finding;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Counts the whole fleet once the reports have stopped, through queries that tile the city. */
public final class Headcount {
    /** More than a rounded fate is late. */
    private static final long ROUNDING_MICROS = 2_000_000;

    private final City city;
    private final Evidence evidence;
    private final byte[] marks;
    private final Census.Builder census = Census.newBuilder().setEarliest(Long.MAX_VALUE);

    public Headcount(City city, Evidence evidence) {
        this.city = city;
        this.evidence = evidence;
        marks = new byte[city.fleet().size()];
    }

    public List<City.Bounds> tiles() {
        City.Bounds all = city.bounds();
        int side = 2 + (int) Math.sqrt(marks.length / 4000.0);
        int width = (all.east() - all.west()) / side + 1;
        int height = (all.north() - all.south()) / side + 1;
        List<City.Bounds> tiles = new ArrayList<>();
        for (int south = all.south(); south <= all.north(); south += height) {
            for (int west = all.west(); west <= all.east(); west += width) {
                // Places are whole numbers, so tiles that stop one short of the next share none and miss none.
                tiles.add(new City.Bounds(west, south, west + width - 1, south + height - 1));
            }
        }
        return tiles;
    }

    public static Query queryOf(City.Bounds tile) {
        Ring.Builder ring = Ring.newBuilder();
        for (int corner = 0; corner <= 4; corner++) {
            ring.addLonLat((corner == 1 || corner == 2 ? tile.east() : tile.west()) / 1e7);
            ring.addLonLat((corner == 2 || corner == 3 ? tile.north() : tile.south()) / 1e7);
        }
        return Query.newBuilder()
                .setWithin(Area.newBuilder().addPolygons(Polygon.newBuilder().addRings(ring)))
                .build();
    }

    /** Takes the answer for one tile, from any thread. */
    public void add(Answer answer) {
        Fleet fleet = city.fleet();
        Fix fix = new Fix();
        for (Member member : answer.getMembersList()) {
            int object = Samples.objectOf(member, city, evidence);
            if (object < 0) {
                continue;
            }
            int round = (int) member.getSeq();
            fleet.report(object, fleet.dueTime(fleet.sliceOf(object), round), fix);
            if (fix.lonE7 != member.getLonE7()
                    || fix.latE7 != member.getLatE7()
                    || !Fleet.TAG_SETS.get(fix.tagSet).equals(member.getTagsList())) {
                evidence.found(
                        Finding.Kind.WRONG_ANSWER,
                        "The final count has %s seq %d at (%d, %d) with %s, but it reported %s."
                                .formatted(
                                        member.getId(),
                                        round,
                                        member.getLonE7(),
                                        member.getLatE7(),
                                        member.getTagsList(),
                                        fix));
            }
            mark(object, markOf(round), answer.getSnapshot());
        }
        widenTo(answer.getSnapshot());
    }

    private synchronized void mark(int object, int mark, long snapshot) {
        if (marks[object] == 0) {
            marks[object] = (byte) mark;
        } else if (marks[object] == (byte) mark) {
            evidence.found(
                    Finding.Kind.WRONG_ANSWER,
                    "The final count has %s twice, at snapshot %d."
                            .formatted(Ids.of(object).toStringUtf8(), snapshot));
        } else {
            census.addAgainObjects(object).addAgainMarks(mark);
        }
    }

    private synchronized void widenTo(long snapshot) {
        census.setEarliest(Math.min(census.getEarliest(), snapshot)).setLatest(Math.max(census.getLatest(), snapshot));
    }

    /** Hands in the count, after every tile's answer. */
    public synchronized void submit() {
        evidence.counted(census.setMarks(ByteString.copyFrom(marks)).build());
    }

    /** Holds a count against the acknowledgements, and returns how many objects it found. */
    static int judge(Census census, AckLog log, Consumer<String> lostWrites) {
        History history = log.between(census.getEarliest(), census.getLatest() + ROUNDING_MICROS);
        int found = 0;
        for (int object = 0; object < census.getMarks().size(); object++) {
            int mark = census.getMarks().byteAt(object) & 0xFF;
            found += mark == 0 ? 0 : 1;
            judge(object, mark, census, history, lostWrites);
        }
        for (int i = 0; i < census.getAgainObjectsCount(); i++) {
            judge(census.getAgainObjects(i), census.getAgainMarks(i), census, history, lostWrites);
        }
        return found;
    }

    private static void judge(int object, int mark, Census census, History history, Consumer<String> lostWrites) {
        List<History.State> states = history.states(object, census.getEarliest(), census.getLatest() + ROUNDING_MICROS);
        // An object that may have moved while the tiles were read may have slipped between two of them.
        boolean fits = mark == 0 && (states.size() > 1 || states.get(0).mayBeAbsent());
        for (History.State state : states) {
            fits |= state.mayBePresent() && markOf(state.round()) == mark;
        }
        if (!fits) {
            lostWrites.accept("The final count, at snapshots %d to %d, has %s %s.%s"
                    .formatted(
                            census.getEarliest(),
                            census.getLatest(),
                            Ids.of(object).toStringUtf8(),
                            mark == 0 ? "nowhere" : "with seq " + (mark - 1) + " (modulo 255)",
                            history.describe(object)));
        }
    }

    private static int markOf(int round) {
        return 1 + round % 255;
    }
}
