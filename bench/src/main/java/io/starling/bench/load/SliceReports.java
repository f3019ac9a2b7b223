package io.starling.bench.load;

import io.starling.api.v1.Tags;
import io.starling.bench.city.City;
import io.starling.bench.city.Fix;
import io.starling.bench.city.Fleet;
import io.starling.bench.city.Ids;
import io.starling.bench.city.Plan;
import io.starling.client.WriteBuffer;
import java.util.List;
import java.util.stream.Stream;

/** The reports of one slice and round after another, derived in place. */
final class SliceReports {
    private static final List<Tags> TAGS = Fleet.TAG_SETS.stream()
            .map(tags -> Tags.newBuilder().addAllValues(tags).build())
            .toList();

    final Fix[] fixes;

    /** See {@link Fleet#reportSlice}. */
    int fetched;

    private final Fleet fleet;
    private final long epoch;
    private final byte[] ids;
    private final int[] idLengths;
    private final boolean[] tagged;
    private final WriteBuffer writes = new WriteBuffer();
    private int round;
    private int size;

    SliceReports(City city) {
        fleet = city.fleet();
        epoch = city.plan().epoch();
        int most = fleet.firstOf(1);
        fixes = Stream.generate(Fix::new).limit(most).toArray(Fix[]::new);
        ids = new byte[most * Ids.MOST_BYTES];
        idLengths = new int[most];
        tagged = new boolean[most];
    }

    /**
     * Tags are left out while they have not changed since a report that is known to be applied. So whichever report is
     * the newest, the object has that report's tags, and a refusal does not make the next reports larger.
     *
     * @param appliedRound the newest that is known to be applied in full, or -1
     */
    void derive(int slice, int round, int appliedRound) {
        int first = fleet.firstOf(slice);
        double due = fleet.dueTime(slice, round);
        double appliedDue = fleet.dueTime(slice, appliedRound);
        boolean known = appliedRound >= 0 && due - appliedDue <= Fleet.STEADY_TAGS_SECONDS;
        this.round = round;
        size = fleet.firstOf(slice + 1) - first;
        fetched += fleet.reportSlice(slice, due, fixes);
        for (int i = 0; i < size; i++) {
            idLengths[i] = Ids.put(first + i, ids, i * Ids.MOST_BYTES);
            tagged[i] = !known || fleet.tagSet(first + i, appliedDue) != fixes[i].tagSet;
        }
    }

    /** The buffer is valid until the next call. */
    WriteBuffer encode() {
        writes.clear();
        for (int i = 0; i < size; i++) {
            Fix fix = fixes[i];
            writes.update(ids, i * Ids.MOST_BYTES, idLengths[i], round, fix.lonE7 / 1e7, fix.latE7 / 1e7)
                    .epoch(epoch)
                    .speed(fix.speed)
                    .heading(fix.heading)
                    .ttlSeconds(Plan.TTL_SECONDS);
            if (tagged[i]) {
                writes.tags(TAGS.get(fix.tagSet));
            }
        }
        return writes;
    }
}
