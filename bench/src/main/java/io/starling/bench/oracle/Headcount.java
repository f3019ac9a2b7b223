package io.starling.bench.oracle;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Answer;
import io.starling.api.v1.Include;
import io.starling.api.v1.Member;
import io.starling.api.v1.Query;
import io.starling.bench.city.City;
import io.starling.bench.city.Fix;
import io.starling.bench.city.Fleet;
import io.starling.bench.city.Gauges;
import io.starling.bench.geometry.Bounds;
import io.starling.bench.geometry.Polygons;
import io.starling.bench.plan.Traits;
import io.starling.bench.record.Census;
import io.starling.bench.record.Finding;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Counts the whole fleet once the reports have stopped, through queries that tile the map. */
public final class Headcount {
    /** More than a rounded fate is late. */
    private static final long ROUNDING_MICROS = 2_000_000;

    /** Tiles are quartered until each holds few of a sample of one object in so many. */
    private static final int SAMPLE_ONE_IN = 199;

    private static final int MOST_SAMPLED_IN_TILE = 50;
    private static final int LEAST_TILE_E7 = 1000;

    private final City city;
    private final Evidence evidence;
    private final byte[] stamps;
    private final Census.Builder census = Census.newBuilder().setEarliest(Long.MAX_VALUE);

    public Headcount(City city, Evidence evidence) {
        this.city = city;
        this.evidence = evidence;
        stamps = new byte[city.fleet().size()];
    }

    /** Returns one part's queries. Those of all parts share no place and miss none. */
    public List<Query> tiles(int part, int parts) {
        List<Fix> sample = new ArrayList<>();
        for (int object = 0; object < stamps.length; object += SAMPLE_ONE_IN) {
            Fix fix = new Fix();
            city.fleet().report(object, city.plan().endSecond(), fix);
            sample.add(fix);
        }
        List<Query> all = new ArrayList<>();
        city.bounds().pieces().forEach(piece -> quarter(piece, sample, all));
        List<Query> tiles = IntStream.iterate(part, i -> i < all.size(), i -> i + parts)
                .mapToObj(all::get)
                .toList();
        return city.fleet().hasFields()
                ? tiles.stream()
                        .map(tile -> tile.toBuilder().addInclude(Include.FIELDS).build())
                        .toList()
                : tiles;
    }

    private static void quarter(Bounds all, List<Fix> sample, List<Query> tiles) {
        long lon = (all.west() + all.east()) / 2;
        long lat = (all.south() + all.north()) / 2;
        // Places are whole numbers, so each tile stops one short of the next.
        for (Bounds tile : List.of(
                new Bounds(all.west(), all.south(), lon, lat),
                new Bounds(lon + 1, all.south(), all.east(), lat),
                new Bounds(all.west(), lat + 1, lon, all.north()),
                new Bounds(lon + 1, lat + 1, all.east(), all.north()))) {
            List<Fix> held = sample.stream()
                    .filter(fix -> tile.holds(fix.lonE7, fix.latE7))
                    .toList();
            long side = Math.min(tile.east() - tile.west(), tile.north() - tile.south());
            if (held.size() > MOST_SAMPLED_IN_TILE && side > LEAST_TILE_E7) {
                quarter(tile, held, tiles);
            } else {
                tiles.add(Query.newBuilder().setWithin(Polygons.rectangle(tile)).build());
            }
        }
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
            fleet.reportOfRound(object, round, fix);
            List<String> tags = fleet.labels().tagsOf(fix);
            boolean claimed = member.getMarksCount() > 0;
            if (fix.lonE7 != member.getLonE7()
                    || fix.latE7 != member.getLatE7()
                    || Samples.hashOf(tags, claimed ? List.of(Traits.CLAIMED) : List.of())
                            != Samples.hashOf(member.getTagsList(), member.getMarksList())) {
                evidence.found(
                        Finding.Kind.WRONG_ANSWER,
                        "The final count has %s seq %d at (%d, %d) with %s and the marks %s, but it reported %s with %s."
                                .formatted(
                                        member.getId(),
                                        round,
                                        member.getLonE7(),
                                        member.getLatE7(),
                                        member.getTagsList(),
                                        member.getMarksList(),
                                        fix,
                                        tags));
            }
            if (fleet.hasFields() && !Gauges.of(fix).equals(member.getFields().getValuesMap())) {
                evidence.found(
                        Finding.Kind.WRONG_ANSWER,
                        "The final count has %s seq %d with the fields %s, but it reported %s."
                                .formatted(
                                        member.getId(),
                                        round,
                                        member.getFields().getValuesMap(),
                                        Gauges.of(fix)));
            }
            stamp(object, stampOf(round), claimed, answer.getSnapshot());
        }
        widenTo(answer.getSnapshot());
    }

    /** Takes what one part has counted. */
    synchronized void add(Census share) {
        var claimed = new IntOpenHashSet(share.getClaimedList());
        ByteString found = share.getStamps();
        for (int object = 0; object < found.size(); object++) {
            if (found.byteAt(object) != 0) {
                stamp(object, found.byteAt(object) & 0xFF, claimed.contains(object), share.getLatest());
            }
        }
        census.addAllAgainObjects(share.getAgainObjectsList())
                .addAllAgainStamps(share.getAgainStampsList())
                .setEarliest(Math.min(census.getEarliest(), share.getEarliest()))
                .setLatest(Math.max(census.getLatest(), share.getLatest()));
    }

    private synchronized void stamp(int object, int stamp, boolean claimed, long snapshot) {
        if (stamps[object] == 0) {
            if (claimed) {
                census.addClaimed(object);
            }
            stamps[object] = (byte) stamp;
        } else if (stamps[object] == (byte) stamp) {
            evidence.found(
                    Finding.Kind.WRONG_ANSWER,
                    "The final count has %s twice, at snapshot %d."
                            .formatted(city.fleet().ids().text(object), snapshot));
        } else {
            census.addAgainObjects(object).addAgainStamps(stamp);
        }
    }

    private synchronized void widenTo(long snapshot) {
        census.setEarliest(Math.min(census.getEarliest(), snapshot)).setLatest(Math.max(census.getLatest(), snapshot));
    }

    /** Hands in the count, after every tile's answer. */
    public void submit() {
        evidence.counted(census());
    }

    synchronized Census census() {
        return census.setStamps(ByteString.copyFrom(stamps)).build();
    }

    /** As in {@link Verdict}. */
    record Tally(int found, int missed) {}

    /** Holds a count against the acknowledgements. */
    static Tally judge(Census census, AckLog log, MarkLog marks, Consumer<String> lostWrites) {
        History history = log.between(census.getEarliest(), census.getLatest() + ROUNDING_MICROS);
        marks.indexThrough(census.getLatest());
        var claimed = new IntOpenHashSet(census.getClaimedList());
        int found = 0;
        int missed = 0;
        for (int object = 0; object < census.getStamps().size(); object++) {
            int stamp = census.getStamps().byteAt(object) & 0xFF;
            found += stamp == 0 ? 0 : 1;
            boolean fits = judge(object, stamp, census, history, lostWrites);
            missed += stamp == 0 && fits && wasLastPlaced(object, census, history) ? 1 : 0;
            if (stamp != 0
                    && !marks.mayBe(claimed.contains(object), object, census.getEarliest(), census.getLatest())) {
                lostWrites.accept("The final count, at snapshots %d to %d, has %s %s.%s"
                        .formatted(
                                census.getEarliest(),
                                census.getLatest(),
                                history.fleet().ids().text(object),
                                claimed.contains(object) ? "marked" : "without its mark",
                                marks.describe(object)));
            }
        }
        for (int i = 0; i < census.getAgainObjectsCount(); i++) {
            judge(census.getAgainObjects(i), census.getAgainStamps(i), census, history, lostWrites);
        }
        return new Tally(found, missed);
    }

    private static boolean wasLastPlaced(int object, Census census, History history) {
        int round = history.states(object, census.getEarliest(), census.getLatest() + ROUNDING_MICROS)
                .get(0)
                .round();
        return round >= 0 && !history.fleet().isRemoved(object, round);
    }

    private static boolean judge(int object, int stamp, Census census, History history, Consumer<String> lostWrites) {
        List<History.State> states = history.states(object, census.getEarliest(), census.getLatest() + ROUNDING_MICROS);
        // An object that may have moved while the tiles were read may have slipped between two of them.
        boolean fits = stamp == 0 && (states.size() > 1 || states.get(0).mayBeAbsent());
        for (History.State state : states) {
            fits |= state.mayBePresent() && stampOf(state.round()) == stamp;
        }
        if (!fits) {
            lostWrites.accept("The final count, at snapshots %d to %d, has %s %s.%s"
                    .formatted(
                            census.getEarliest(),
                            census.getLatest(),
                            history.fleet().ids().text(object),
                            stamp == 0 ? "nowhere" : "with seq " + (stamp - 1) + " (modulo 255)",
                            history.describe(object)));
        }
        return fits;
    }

    private static int stampOf(int round) {
        return 1 + round % 255;
    }
}
