package io.starling.cluster.queries;

import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import io.starling.api.Members;
import io.starling.api.v1.Area;
import io.starling.api.v1.Circle;
import io.starling.api.v1.Filter;
import io.starling.api.v1.Member;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Polygon;
import io.starling.api.v1.Query;
import io.starling.api.v1.Ring;
import io.starling.cluster.feed.ShardWatcher;
import io.starling.cluster.shards.Shards;
import io.starling.model.ObjectState;
import io.starling.model.geo.Degrees;
import io.starling.model.geo.Projection;
import io.starling.model.geo.Sphere;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Objects on a coarse lattice, so that ties and borders are common, and their answers by full scan. */
final class Town {
    /** About 55 m. */
    static final int STEP_E7 = 5_000;

    static final int STEPS = 40;

    private record Row(int key, String id, int lon, int lat, long seq, long reported, String tag, int headingE7) {}

    private static final int SPEED = 10;

    /** Whether each object's long tags differ from the others'. */
    boolean uniqueTags;

    /** How often a new tag is "odd", which no object has at first. */
    double oddShare;
    /** Unless this is 0, each such tag has a number below it at its end. */
    int oddKinds;

    /** How often a change gives the key to a new object. */
    double reuseShare;

    private int newIds;
    private final SplittableRandom random;
    private final Row[] rows;
    private final Map<Integer, List<String>> moreTags = new HashMap<>();
    private final List<Row> relabeled = new ArrayList<>();
    private final List<Row> scripted = new ArrayList<>();
    private final Map<Long, Row[]> history = new HashMap<>();

    Town(SplittableRandom random, int objects, long snapshot) {
        this.random = random;
        rows = new Row[objects];
        for (int key = 0; key < objects; key++) {
            rows[key] = new Row(key, "id-" + key, place(), place(), 1, snapshot, tag(), 0);
        }
        history.put(snapshot, rows.clone());
    }

    void open(ShardWatcher watcher, long snapshot) {
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            watcher.opened(shard, contents(shard), snapshot);
        }
    }

    void cut(long snapshot, int changes, ShardWatcher watcher) {
        for (Row row : relabeled) {
            moreTags.put(row.key, longestTags(uniqueTags ? row.key : 0));
            rows[row.key] = new Row(row.key, row.id, row.lon, row.lat, row.seq + 1, snapshot, row.tag, row.headingE7);
            watcher.placed(row.key, true, true, row.lon, row.lat);
        }
        relabeled.clear();
        for (Row row : scripted) {
            Row old = rows[row.key];
            put(new Row(row.key, row.id, row.lon, row.lat, old.seq + 1, snapshot, row.tag, 0), true, watcher);
        }
        scripted.clear();
        for (int i = 0; i < changes; i++) {
            Row old = rows[random.nextInt(rows.length)];
            boolean jump = random.nextInt(10) == 0;
            Row row = new Row(
                    old.key,
                    reuseShare > 0 && random.nextDouble() < reuseShare ? newId() : old.id,
                    jump ? place() : old.lon + STEP_E7 * random.nextInt(-1, 2),
                    jump ? place() : old.lat + STEP_E7 * random.nextInt(-1, 2),
                    old.seq + 1,
                    snapshot,
                    random.nextInt(5) == 0 ? tag() : old.tag,
                    random.nextInt(-1_800_000_000, 1_800_000_000));
            put(row, !row.tag.equals(old.tag), watcher);
        }
        history.put(snapshot, rows.clone());
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            watcher.reached(shard, snapshot);
        }
        watcher.flush();
    }

    /** With the next cut, these objects report as many long tags as they may have. */
    void lengthenTags(int objects) {
        relabeled.addAll(List.of(rows).subList(0, objects));
    }

    void lengthenTagsSouthWestOf(int cornerE7) {
        Stream.of(rows).filter(row -> row.lon < cornerE7 && row.lat < cornerE7).forEach(relabeled::add);
    }

    /** With the next cut, the object reports this place and tag. */
    void report(int key, int lonE7, int latE7, String tag) {
        scripted.add(new Row(key, rows[key].id, lonE7, latE7, 0, 0, tag, 0));
    }

    /** With the next cut, the object is removed and forgotten, and a new one gets its key. */
    void reuse(int key, int lonE7, int latE7, String tag) {
        scripted.add(new Row(key, newId(), lonE7, latE7, 0, 0, tag, 0));
    }

    private String newId() {
        return "new-" + ++newIds;
    }

    private void put(Row row, boolean labelsChanged, ShardWatcher watcher) {
        Row old = rows[row.key];
        rows[row.key] = row;
        if (row.id.equals(old.id)) {
            watcher.placed(row.key, labelsChanged, true, old.lon, old.lat);
        } else {
            watcher.removed(row.key, old.lon, old.lat);
            watcher.placed(row.key, true, false, 0, 0);
        }
    }

    int place() {
        return STEP_E7 * random.nextInt(STEPS);
    }

    Query randomQuery() {
        Query.Builder query = Query.newBuilder();
        int lon = place();
        int lat = place();
        int shape = random.nextInt(5);
        if (shape == 0) {
            query.setWithin(square(lon, lat, STEP_E7 * random.nextInt(1, 15)));
        } else if (shape == 1) {
            query.setCircle(Circle.newBuilder()
                    .setLon(Degrees.fromE7(lon))
                    .setLat(Degrees.fromE7(lat))
                    .setMeters(random.nextInt(500)));
        } else {
            Nearest.Builder nearest = query.getNearestBuilder()
                    .setLon(Degrees.fromE7(lon))
                    .setLat(Degrees.fromE7(lat))
                    .setK(random.nextInt(1, random.nextInt(8) == 0 ? 60 : 7));
            if (random.nextInt(4) == 0) {
                nearest.setMaxMeters(random.nextInt(1, 400));
            }
        }
        if (shape != 0 && random.nextInt(5) == 0) {
            query.setAheadSeconds(random.nextInt(1, 20));
        }
        if (random.nextBoolean()) {
            query.setFilter(Filter.newBuilder().addAll(random.nextInt(8) == 0 ? "rare" : tag()));
        }
        return query.build();
    }

    static Area square(int west, int south, int sideE7) {
        Ring.Builder ring = Ring.newBuilder();
        for (int corner : new int[] {0, 1, 3, 2, 0}) {
            ring.addLonLat(Degrees.fromE7(west + (corner & 1) * sideE7))
                    .addLonLat(Degrees.fromE7(south + (corner >> 1) * sideE7));
        }
        return Area.newBuilder()
                .addPolygons(Polygon.newBuilder().addRings(ring))
                .build();
    }

    /** The true result, as {@link #describe} words it. */
    List<String> answer(Query query, long snapshot, boolean withReports) {
        List<Member> members = new ArrayList<>();
        for (Row row : Objects.requireNonNull(history.get(snapshot), "No such snapshot")) {
            double meters = meters(query, row);
            if (meters >= 0
                    && query.getFilter().getAllList().stream().allMatch(row.tag::equals)
                    && (query.getFilter().getAnyCount() == 0
                            || query.getFilter().getAnyList().contains(row.tag))
                    && !query.getFilter().getNoneList().contains(row.tag)) {
                members.add(Member.newBuilder()
                        .setId(row.id)
                        .setSeq(row.seq)
                        .setLonE7(row.lon)
                        .setMeters(meters)
                        .setReported(row.reported)
                        .addTags(row.tag)
                        .build());
            }
        }
        members.sort(Members.RANK);
        int most = query.hasNearest() ? query.getNearest().getK() : members.size();
        return describe(members.subList(0, Math.min(most, members.size())), withReports);
    }

    static List<String> describe(List<Member> ranked, boolean withReports) {
        return withReports
                ? ranked.stream()
                        .map(member -> member.getId() + "#" + member.getSeq() + "@" + member.getLonE7() + " "
                                + member.getReported() + " " + member.getTags(0))
                        .toList()
                : ranked.stream().map(Member::getId).sorted().toList();
    }

    /** Negative outside the query's shape. */
    private static double meters(Query query, Row row) {
        if (query.hasWithin()) {
            Ring ring = query.getWithin().getPolygons(0).getRings(0);
            boolean inside = row.lon >= Degrees.toE7(ring.getLonLat(0))
                    && row.lat >= Degrees.toE7(ring.getLonLat(1))
                    && row.lon <= Degrees.toE7(ring.getLonLat(4))
                    && row.lat <= Degrees.toE7(ring.getLonLat(5));
            return inside ? 0 : -1;
        }
        double lon = row.lon;
        double lat = row.lat;
        if (query.getAheadSeconds() > 0) {
            Projection ahead = new Projection();
            ahead.travel(row.lon, row.lat, row.headingE7, SPEED * query.getAheadSeconds());
            lon = ahead.lonE7();
            lat = ahead.latE7();
        }
        Nearest nearest = query.getNearest();
        Circle circle = query.getCircle();
        double meters = query.hasCircle()
                ? Sphere.meters(Degrees.toE7(circle.getLon()), Degrees.toE7(circle.getLat()), lon, lat)
                : Sphere.meters(Degrees.toE7(nearest.getLon()), Degrees.toE7(nearest.getLat()), lon, lat);
        double limit = query.hasCircle()
                ? circle.getMeters()
                : nearest.hasMaxMeters() ? nearest.getMaxMeters() : Double.POSITIVE_INFINITY;
        return meters <= limit ? meters : -1;
    }

    private static List<String> longestTags(int owner) {
        return IntStream.range(1, 64)
                .mapToObj(tag -> Strings.padStart(owner + "-" + tag, 128, '0'))
                .toList();
    }

    String oddTag() {
        return oddKinds == 0 ? "odd" : "odd" + random.nextInt(oddKinds);
    }

    private String tag() {
        if (oddShare > 0 && random.nextDouble() < oddShare) {
            return oddTag();
        }
        return random.nextInt(100) == 0 ? "rare" : random.nextBoolean() ? "free" : "busy, with a longer name";
    }

    private ShardWatcher.Contents contents(int shard) {
        return new ShardWatcher.Contents() {
            @Override
            public int slots() {
                return (rows.length - shard + Shards.COUNT - 1) / Shards.COUNT;
            }

            @Override
            public int lonE7(int slot, long snapshot) {
                return rows[slot * Shards.COUNT + shard].lon;
            }

            @Override
            public int latE7(int slot) {
                return rows[slot * Shards.COUNT + shard].lat;
            }

            @Override
            public void readReport(int slot, ObjectState into) {
                fill(rows[slot * Shards.COUNT + shard], into);
            }

            @Override
            public void readIdAndLabels(int slot, ObjectState into) {
                readReport(slot, into);
            }
        };
    }

    private void fill(Row row, ObjectState into) {
        into.key = row.key;
        into.idBytes = ByteString.copyFromUtf8(row.id).toByteArray();
        into.idOffset = 0;
        into.idLength = into.idBytes.length;
        into.lonE7 = row.lon;
        into.latE7 = row.lat;
        into.speedMicros = SPEED * 1_000_000;
        into.headingE7 = row.headingE7;
        into.seq = row.seq;
        into.reported = row.reported;
        into.expires = ObjectState.NEVER;
        into.labels = Member.newBuilder()
                .addTags(row.tag)
                .addAllTags(moreTags.getOrDefault(row.key, List.of()))
                .build()
                .toByteString();
    }
}
