package io.starling.cluster.ledger;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import io.starling.cluster.ledger.files.StoredFiles;
import io.starling.cluster.wire.LogFact;
import io.starling.cluster.wire.LogRecord;
import io.starling.cluster.wire.Step;
import io.starling.cluster.wire.WriteBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/**
 * Serves a peer the batches that have left memory, from the log. To keep seconds of them for a copy that is away would
 * make every other node's heap grow at once.
 */
final class LoggedBatches {
    /** A peer that gets nothing asks again. */
    private static final int MOST_READS = 16;

    private static final int MOST_READ_BYTES = 8 << 20;

    final Index index;

    private final Env env;
    private final Env.Lane lane;

    private int reads;

    /** Some shards of one batch, in the record at this place. */
    private record Entry(BatchName name, long opened, long shards, Place place) {}

    private record Place(long segment, long offset, int bytes) {}

    /** Where in the log the batches lie. */
    static final class Index {
        /** In the order of the log. */
        private final ArrayDeque<Entry> entries = new ArrayDeque<>();
        /** They pile up for as long as a peer is away, which then asks for a few at a time. */
        private final ListMultimap<BatchName, Entry> byName =
                MultimapBuilder.hashKeys().arrayListValues(1).build();

        void onSynced(LogRecord record, long offset) {
            var place = new Place(record.getSegment(), offset, record.getSerializedSize());
            for (LogFact fact : record.getFactsList()) {
                if (fact.hasBatch()) {
                    WriteBatch batch = fact.getBatch();
                    var name = new BatchName(batch.getWriter(), batch.getNumber());
                    entries.add(new Entry(name, batch.getOpened(), batch.getShards(), place));
                    byName.put(name, entries.getLast());
                }
            }
        }

        /** Hands on the name and the shards of each part that this step has decided. */
        void forEachDecided(Step step, ObjLongConsumer<BatchName> action) {
            for (Entry entry : entries) {
                if (isDecided(entry, step)) {
                    action.accept(entry.name, entry.shards);
                }
            }
        }

        /** Nobody will ask for what this step has decided. */
        void forgetThrough(Step step) {
            while (!entries.isEmpty() && isDecided(entries.getFirst(), step)) {
                Entry entry = entries.removeFirst();
                byName.remove(entry.name, entry);
            }
        }

        /** Those that have any of these shards, in the order of the log. */
        private List<Place> placesOf(Map<BatchName, Long> shardsByName) {
            return shardsByName.entrySet().stream()
                    .flatMap(wanted -> byName.get(wanted.getKey()).stream()
                            .filter(entry -> (entry.shards & wanted.getValue()) != 0))
                    .map(Entry::place)
                    .distinct()
                    .sorted(Comparator.comparingLong(Place::segment).thenComparingLong(Place::offset))
                    .toList();
        }
    }

    LoggedBatches(Env env, Env.Lane lane, Index index) {
        this.env = env;
        this.lane = lane;
        this.index = index;
    }

    /** A read would then find nothing. */
    boolean isBusy() {
        return reads >= MOST_READS;
    }

    /** Reads as many of these as a budget allows, and hands them on, on the actor's thread. */
    void read(Map<BatchName, Long> shardsByName, Consumer<List<WriteBatch>> then) {
        List<Place> places = new ArrayList<>();
        long bytes = 0;
        for (Place place : index.placesOf(shardsByName)) {
            if (bytes < MOST_READ_BYTES) {
                places.add(place);
                bytes += place.bytes;
            }
        }
        if (places.isEmpty() || isBusy()) {
            then.accept(List.of());
            return;
        }
        reads++;
        Disk disk = env.disk();
        List<WriteBatch> parts = new ArrayList<>();
        lane.submit(() -> places.forEach(place -> collect(disk, place, shardsByName, parts)), () -> {
            reads--;
            then.accept(parts);
        });
    }

    private static void collect(Disk disk, Place place, Map<BatchName, Long> shardsByName, List<WriteBatch> into) {
        for (LogFact fact :
                StoredFiles.readLogRecord(disk, place.segment, place.offset).getFactsList()) {
            WriteBatch logged = fact.getBatch();
            long wanted = logged.getShards()
                    & shardsByName.getOrDefault(new BatchName(logged.getWriter(), logged.getNumber()), 0L);
            if (wanted != 0) {
                var batch = new StoredBatch(logged);
                batch.merge(logged);
                into.add(batch.part(wanted));
            }
        }
    }

    private static boolean isDecided(Entry entry, Step step) {
        return StepBacklog.isDecided(entry.name.writer(), entry.opened, entry.name.number(), step);
    }
}
