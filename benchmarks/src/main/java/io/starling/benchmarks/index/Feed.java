package io.starling.benchmarks.index;

import com.google.protobuf.ByteString;
import io.starling.api.rows.FieldSet;
import io.starling.api.v1.Member;
import io.starling.bench.city.Fix;
import io.starling.bench.city.Fleet;
import io.starling.bench.city.Gauges;
import io.starling.bench.city.Timetable;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Gives each report that is due to the region of its place, as the ledger's feed would. Marks are left out. */
final class Feed {
    /** A prime, since neighbouring objects take turns at kinds of route. */
    private static final int SAMPLED_ONE_IN = 53;

    /** The bench uses the time at which it starts. */
    private static final long EPOCH = 1_799_000_000_000L;

    final List<Region> regions = new ArrayList<>();

    private final Fleet fleet;
    private final Timetable timetable;
    private final Fix[] fixes;
    private final int[] nextRounds;
    private final FieldSet names = new FieldSet();

    // By object: its region's index plus 1, or 0, and the tags that the region knows.
    private final short[] homes;
    private final int[] tagBits;

    Feed(Fleet fleet, int regionObjects) {
        this.fleet = fleet;
        timetable = fleet.timetable();
        if (fleet.hasFields()) {
            Gauges.NAMES.forEach(name -> names.put(name, 0));
        }
        fixes = Stream.generate(Fix::new).limit(timetable.sizeOf(0)).toArray(Fix[]::new);
        nextRounds = new int[timetable.slices()];
        Arrays.setAll(nextRounds, timetable::firstRound);
        homes = new short[fleet.size()];
        tagBits = new int[fleet.size()];
        int[][] places = new int[fleet.size() / SAMPLED_ONE_IN][];
        for (int i = 0; i < places.length; i++) {
            fleet.report(i * SAMPLED_ONE_IN, 0, fixes[0]);
            places[i] = new int[] {fixes[0].lonE7, fixes[0].latE7};
        }
        divide(Box.GLOBE, places, Math.max(1, Math.round((float) fleet.size() / regionObjects)), 0);
    }

    void report(double seconds, long snapshot) {
        for (int slice = 0; slice < nextRounds.length; slice++) {
            for (; timetable.dueTime(slice, nextRounds[slice]) <= seconds; nextRounds[slice]++) {
                fleet.reportSlice(slice, nextRounds[slice], fixes);
                for (int i = 0; i < timetable.sizeOf(slice); i++) {
                    send(fixes[i], slice, snapshot);
                }
            }
        }
    }

    private void send(Fix fix, int slice, long snapshot) {
        int object = fix.object;
        int home = homes[object] - 1;
        boolean stays = home >= 0 && !fix.removed && regions.get(home).box.contains(fix.lonE7, fix.latE7);
        if (!stays && home >= 0) {
            regions.get(home).remove(object);
            homes[object] = 0;
        }
        if (fix.removed) {
            return;
        }
        for (home = stays ? home : 0; !regions.get(home).box.contains(fix.lonE7, fix.latE7); ) {
            home++;
        }
        homes[object] = (short) (home + 1);
        ObjectState row = regions.get(home).nextRow();
        boolean withSpeed = timetable.kindOf(slice).withSpeed();
        row.key = object;
        row.lonE7 = fix.lonE7;
        row.latE7 = fix.latE7;
        row.speedMicros = withSpeed ? (int) (fix.speed * 1e6) : ObjectState.NO_SPEED;
        row.headingE7 = withSpeed ? 10_000_000 * (fix.heading - (fix.heading > 180 ? 360 : 0)) : ObjectState.NO_HEADING;
        row.epoch = EPOCH;
        row.seq = nextRounds[slice];
        row.reported = snapshot;
        row.expires = snapshot + 1_000_000L * timetable.ttlSeconds(slice);
        row.fields.setNames(names.names(), names.namesAt(), names.namesLength(), fix.values.length);
        for (int field = 0; field < fix.values.length; field++) {
            row.fields.setCell(field, FieldSet.cellOf(fix.values[field]));
        }
        row.idLength = 0;
        if (!stays) {
            row.idBytes = fleet.ids().of(object).toByteArray();
            row.idLength = row.idBytes.length;
        }
        row.labels = stays && tagBits[object] == fix.tagBits ? null : labelsOf(fix);
        tagBits[object] = fix.tagBits;
    }

    private ByteString labelsOf(Fix fix) {
        List<String> tags = fleet.labels().tagsOf(fix);
        tags.sort(null);
        return Member.newBuilder().addAllTags(tags).build().toByteString();
    }

    /** Cuts the box into regions with about equal numbers of objects, by longitude and latitude in turn. */
    private void divide(Box box, int[][] places, int count, int axis) {
        if (count == 1) {
            regions.add(new Region(box));
            return;
        }
        int[] sorted =
                Arrays.stream(places).mapToInt(place -> place[axis]).sorted().toArray();
        int line = sorted[(int) ((long) sorted.length * (count / 2) / count)];
        boolean byLon = axis == 0;
        Box low = new Box(box.west(), box.south(), byLon ? line - 1 : box.east(), byLon ? box.north() : line - 1);
        Box high = new Box(byLon ? line : box.west(), byLon ? box.south() : line, box.east(), box.north());
        divide(low, within(low, places), count / 2, 1 - axis);
        divide(high, within(high, places), count - count / 2, 1 - axis);
    }

    private static int[][] within(Box box, int[][] places) {
        return Arrays.stream(places)
                .filter(place -> box.contains(place[0], place[1]))
                .toArray(int[][]::new);
    }
}
