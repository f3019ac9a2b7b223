package io.starling.bench.load;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Write;
import io.starling.bench.city.City;
import io.starling.bench.city.Fix;
import io.starling.bench.city.Fleet;
import io.starling.bench.city.Gauges;
import io.starling.bench.city.Ids;
import io.starling.bench.city.Timetable;
import io.starling.client.WriteBuffer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The reports of one slice and round after another, derived in place. */
final class SliceReports {
    final Fix[] fixes;

    /** Which of them are removals. */
    final IntList removals = new IntArrayList();

    /** See {@link Fleet#reportSlice}. */
    int fetched;

    private final City city;
    private final Fleet fleet;
    private final byte[] ids;
    private final int[] idLengths;
    private final boolean[] tagged;
    private final List<List<String>> tags;
    private final WriteBuffer writes = new WriteBuffer();
    private int slice;
    private int round;

    SliceReports(City city) {
        this.city = city;
        fleet = city.fleet();
        int most = fleet.timetable().sizeOf(0);
        fixes = Stream.generate(Fix::new).limit(most).toArray(Fix[]::new);
        ids = new byte[most * Ids.MOST_BYTES];
        idLengths = new int[most];
        tagged = new boolean[most];
        tags = Stream.<List<String>>generate(ArrayList::new).limit(most).toList();
    }

    void derive(int nextSlice, int nextRound, Predicate<Fix> needsTags) {
        slice = nextSlice;
        round = nextRound;
        fetched += fleet.reportSlice(slice, round, fixes);
        removals.clear();
        for (int i = 0, size = fleet.timetable().sizeOf(slice); i < size; i++) {
            idLengths[i] = fleet.ids().put(fixes[i].object, ids, i * Ids.MOST_BYTES);
            tagged[i] = needsTags.test(fixes[i]);
            if (tagged[i]) {
                tags.get(i).clear();
                fleet.labels().addTags(fixes[i], tags.get(i));
            }
            if (fixes[i].removed) {
                removals.add(i);
            }
        }
    }

    /** The buffer is valid until the next call. */
    WriteBuffer encode() {
        Timetable timetable = fleet.timetable();
        long epoch = city.plan().epoch();
        boolean withSpeed = timetable.kindOf(slice).withSpeed();
        int ttlSeconds = timetable.ttlSeconds(slice);
        writes.clear();
        for (int i = 0, size = timetable.sizeOf(slice); i < size; i++) {
            Fix fix = fixes[i];
            if (fix.removed) {
                writes.add(Write.newBuilder()
                        .setOp(Write.Op.REMOVE)
                        .setIdBytes(ByteString.copyFrom(ids, i * Ids.MOST_BYTES, idLengths[i]))
                        .setEpoch(epoch)
                        .setSeq(round)
                        .build());
                continue;
            }
            writes.update(ids, i * Ids.MOST_BYTES, idLengths[i], round, fix.lonE7 / 1e7, fix.latE7 / 1e7)
                    .epoch(epoch);
            if (withSpeed) {
                writes.speed(fix.speed).heading(fix.heading);
            }
            writes.ttlSeconds(ttlSeconds);
            if (fix.values.length > 0) {
                writes.fields(Gauges.NAMES, fix.values);
            }
            if (tagged[i]) {
                writes.tags(tags.get(i));
            }
        }
        return writes;
    }
}
