package io.starling.benchmarks.layout;

import io.starling.api.v1.Member;
import io.starling.api.v1.Write;
import io.starling.bench.city.City;
import io.starling.bench.city.Fix;
import io.starling.bench.city.Fleet;
import io.starling.bench.city.Timetable;
import io.starling.cluster.ledger.rows.IdBytes;
import io.starling.cluster.shards.Shards;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The reports that the bench sends after its warm-up, as the samples of requests, batches and checkpoints. */
final class Reports {
    /** How a row names its object. */
    enum Naming {
        ID,
        KEY,
        SLOT
    }

    /** What one of five nodes keeps. */
    private static final int SHARDS_OF_A_NODE = 38;

    static final int GATEWAYS = 5;
    private static final int MOST_SAMPLES = 4_000;
    private static final int PAGE_SLOTS = 256;
    private static final int PAGES = 1_000;

    private record Turn(int slice, int round, double due) {}

    private record Report(int object, int round) {}

    private final Fleet fleet;
    private final Timetable timetable;
    private final long epoch;
    private final boolean alwaysTags;
    private final boolean phones;
    private final Fix fix = new Fix();
    private final List<Report> sent = new ArrayList<>();

    /** The objects in the order in which they got their slots. It is random, so a batch's slots are far apart. */
    private final int[] arrivals;

    /** By object: its slot times the number of shards, plus its shard. */
    final int[] keys;

    Reports(City city, boolean alwaysTags, boolean phones) {
        fleet = city.fleet();
        timetable = fleet.timetable();
        epoch = city.plan().epoch();
        this.alwaysTags = alwaysTags || city.traits().tagsOnEveryReport;
        this.phones = phones;
        arrivals = IntArrays.shuffle(IntStream.range(0, fleet.size()).toArray(), new Random(1));
        keys = new int[fleet.size()];
        int[] slots = new int[Shards.COUNT];
        for (int object : arrivals) {
            int shard = IdBytes.shard(fleet.ids().of(object).toByteArray());
            keys[object] = slots[shard]++ * Shards.COUNT + shard;
        }
        gatherForOneGateway(city.plan().warmupSeconds());
    }

    int longestId() {
        return IntStream.range(0, Math.min(4096, fleet.size()))
                .map(object -> fleet.ids().of(object).size())
                .max()
                .orElse(0);
    }

    List<Sheet> requests(int rows, Naming naming) {
        return groups(rows)
                .map(group -> {
                    var sheet = new Sheet(rows);
                    group.forEach(report -> add(report, naming, sheet));
                    sheet.endRun();
                    return sheet;
                })
                .toList();
    }

    /** One ledger node's part of each batch of so many rows. */
    List<Sheet> batches(int rows, Naming naming) {
        return groups(rows)
                .map(group -> part(group, naming))
                .filter(sheet -> sheet.rows > 0)
                .toList();
    }

    /** Pages of present objects. The key's column has the number of the set of tags, whose version is made up. */
    List<Sheet> pages(double seconds) {
        Map<List<String>, Integer> sets = new HashMap<>();
        List<Sheet> pages = new ArrayList<>();
        var page = new Sheet(PAGE_SLOTS);
        for (int i = 0; i < arrivals.length && pages.size() < PAGES; i++) {
            int slice = timetable.sliceOf(arrivals[i]);
            var report = new Report(arrivals[i], Math.max(0, roundAt(slice, seconds) - 1));
            if (!fleet.isRemoved(report.object, report.round)) {
                int row = page.rows++;
                setNumbers(report, page, row);
                page.ids.set(row, fleet.ids().of(report.object));
                page.set(Sheet.KEY, row, sets.computeIfAbsent(fleet.labels().tagsOf(fix), tags -> sets.size()));
                page.set(Sheet.FIX_TIME, row, Sheet.ABSENT);
                page.set(
                        Sheet.REPORTED,
                        row,
                        1000 * epoch + (long) (1e6 * timetable.dueTime(slice, report.round)) + i % 999);
                page.set(Sheet.TAGS_SEQ, row, i % (report.round + 1));
            }
            if (page.rows == PAGE_SLOTS) {
                page.endRun();
                pages.add(page);
                page = new Sheet(PAGE_SLOTS);
            }
        }
        return pages;
    }

    private void gatherForOneGateway(double from) {
        List<Turn> turns = new ArrayList<>();
        for (int slice = 0; slice < timetable.slices(); slice++) {
            for (int round = roundAt(slice, from); timetable.dueTime(slice, round) < from + 2; round++) {
                turns.add(new Turn(slice, round, timetable.dueTime(slice, round)));
            }
        }
        turns.sort(Comparator.comparingDouble(Turn::due));
        for (int i = 0; i < turns.size(); i += GATEWAYS) {
            Turn turn = turns.get(i);
            IntStream.range(timetable.firstOf(turn.slice), timetable.firstOf(turn.slice + 1))
                    .forEach(object -> sent.add(new Report(object, turn.round)));
        }
    }

    private int roundAt(int slice, double seconds) {
        int round = timetable.firstRound(slice);
        while (timetable.dueTime(slice, round) < seconds) {
            round++;
        }
        return round;
    }

    private Stream<List<Report>> groups(int rows) {
        return IntStream.range(0, Math.min(MOST_SAMPLES, sent.size() / rows))
                .mapToObj(group -> sent.subList(group * rows, (group + 1) * rows));
    }

    private Sheet part(List<Report> batch, Naming naming) {
        List<Report> kept = batch.stream()
                .filter(report -> shard(report) < SHARDS_OF_A_NODE)
                .sorted(Comparator.comparingInt(this::shard))
                .toList();
        var sheet = new Sheet(kept.size());
        for (int i = 0; i < kept.size(); i++) {
            add(kept.get(i), naming, sheet);
            if (i + 1 == kept.size() || shard(kept.get(i + 1)) != shard(kept.get(i))) {
                sheet.endRun();
            }
        }
        return sheet;
    }

    private int shard(Report report) {
        return keys[report.object] % Shards.COUNT;
    }

    private void add(Report report, Naming naming, Sheet sheet) {
        int row = sheet.rows++;
        fleet.reportOfRound(report.object, Math.max(0, report.round - 1), fix);
        int tagsBefore = fix.removed ? -1 : fix.tagBits;
        setNumbers(report, sheet, row);
        sheet.set(Sheet.KIND, row, fix.removed ? Write.Op.REMOVE_VALUE : Write.Op.UPDATE_VALUE);
        switch (naming) {
            case ID -> sheet.ids.set(row, fleet.ids().of(report.object));
            case KEY -> sheet.set(Sheet.KEY, row, keys[report.object]);
            case SLOT -> sheet.set(Sheet.KEY, row, keys[report.object] / Shards.COUNT);
        }
        if (!fix.removed && (alwaysTags || fix.tagBits != tagsBefore)) {
            List<String> tags = fleet.labels().tagsOf(fix).stream().sorted().toList();
            sheet.tags.set(row, Member.newBuilder().addAllTags(tags).build().toByteString());
        }
    }

    private void setNumbers(Report report, Sheet sheet, int row) {
        int slice = timetable.sliceOf(report.object);
        long own = phones ? HashCommon.murmurHash3(report.object + 1L) >>> 1 : 0;
        fleet.reportOfRound(report.object, report.round, fix);
        sheet.set(Sheet.EPOCH, row, epoch - own % 2_592_000_000L);
        sheet.set(Sheet.SEQ, row, report.round + own % 1_000_003);
        if (fix.removed) {
            return;
        }
        sheet.set(Sheet.LON, row, fix.lonE7);
        sheet.set(Sheet.LAT, row, fix.latE7);
        sheet.set(Sheet.TTL, row, 1_000_000L * timetable.ttlSeconds(slice));
        if (timetable.kindOf(slice).withSpeed()) {
            sheet.set(Sheet.SPEED, row, Math.round(fix.speed * 1e6) + own % 997);
            sheet.set(
                    Sheet.HEADING, row, 10_000_000L * (fix.heading - (fix.heading >= 180 ? 360 : 0)) + own % 9_999_991);
        }
        if (phones) {
            sheet.set(Sheet.FIX_TIME, row, epoch + (long) (1e3 * timetable.fixTime(slice, report.round)) - own % 3_001);
        }
    }
}
