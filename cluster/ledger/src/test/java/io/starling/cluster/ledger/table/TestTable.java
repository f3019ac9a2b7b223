package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.starling.api.Cursor;
import io.starling.api.rows.Sheet;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.cluster.env.Level;
import io.starling.cluster.feed.ShardWatcher;
import io.starling.cluster.feed.ShardWatcher.Contents;
import io.starling.cluster.rows.BatchLegend;
import io.starling.cluster.rows.GrowthLimit;
import io.starling.cluster.rows.Row;
import io.starling.cluster.rows.RowResult;
import io.starling.cluster.rows.RowWriter;
import io.starling.model.Invariant;
import io.starling.model.WriteFields;
import io.starling.model.WriteRules;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A table with a clock, which takes writes as text and notes what its watcher hears. */
final class TestTable implements ShardWatcher {
    static final long SECOND = 1_000_000;

    final List<String> heard = new ArrayList<>();
    Table table = new Table(0, 1);
    long snapshot = 1_800_000_000 * SECOND;
    int limit = GrowthLimit.ANY;
    boolean laterMayFit;
    int format = Level.ofThisRelease();

    private final Applier applier = new Applier(this);

    static Write parse(String text) {
        try {
            return TextFormat.parse(text, Write.class);
        } catch (TextFormat.ParseException e) {
            throw new IllegalArgumentException(text, e);
        }
    }

    static ByteString pack(List<Write> writes) {
        return TestEntries.encode(rows(writes), 0);
    }

    /** As in a failed write, or a log of format 3 or 4. */
    static ByteString spell(List<Write> writes) {
        Sheet sheet = rows(writes);
        var row = new Row();
        ByteString all = ByteString.EMPTY;
        for (int i = 0; i < sheet.rows(); i++) {
            row.read(sheet, i);
            all = all.concat(row.spell(sheet.texts()));
        }
        return all;
    }

    static Sheet rows(List<Write> writes) {
        var writer = new RowWriter();
        var sheet = new Sheet();

        for (Write write : writes) {
            // Earlier releases have logged releases without a key, so tables must go on taking those.
            var keyed = write.toBuilder();
            if (!WriteRules.needsKey(write.getMark())
                    && write.getMark().getKey().isEmpty()) {
                keyed.getMarkBuilder().setKey("any");
            }
            WriteRules.check(keyed.build());
            writer.set(sheet, sheet.add(), WriteFields.of(write));
        }
        return sheet;
    }

    static Write restoring(StoredObject stored) {
        return Write.newBuilder()
                .setOp(Write.Op.RESTORE)
                .setId(stored.getId())
                .setStored(stored)
                .build();
    }

    /** Applies the writes as one entry, at the present snapshot. */
    List<Result> apply(List<Write> writes) {
        return apply(writes, format < BatchLegend.FIRST_FORMAT ? spell(writes) : pack(writes));
    }

    List<Result> apply(List<Write> writes, ByteString entry) {
        List<Result> results =
                new ArrayList<>(Collections.nCopies(writes.size(), Result.of(Outcome.APPLIED, snapshot)));
        var entries = new TestEntries(List.of(entry), format, limit);
        int rows = applier.apply(table, entries, snapshot);
        byte[] exceptions = entries.told.get(0).getRows().toByteArray();
        var result = new RowResult();
        for (Cursor in = new Cursor().open(exceptions, 0, exceptions.length); result.read(in); ) {
            laterMayFit |= result.laterMayFit();
            results.set(
                    result.row,
                    new Result(result.outcome, result.snapshot, result.detail().build()));
        }
        Invariant.check(rows == writes.size(), "%d of %d rows were applied", rows, writes.size());
        return results;
    }

    /** The same a millisecond later. */
    List<Outcome> write(String... writes) {
        return results(writes).stream().map(Result::outcome).toList();
    }

    List<Result> results(String... writes) {
        snapshot += 1000;
        return apply(Stream.of(writes).map(TestTable::parse).toList());
    }

    void reload() {
        table = TableImage.load(0, snapshot, TableImage.partsOf(table));
    }

    List<Optional<StoredObject>> slots() {
        try (TableImage image = table.image()) {
            return IntStream.range(0, image.slots())
                    .mapToObj(slot -> image.stored(slot, snapshot))
                    .toList();
        }
    }

    /** But for the ids that hold nothing. */
    List<StoredObject> objects() {
        return slots().stream()
                .flatMap(Optional::stream)
                .filter(object -> object.hasSeq() || object.getMarksCount() > 0)
                .toList();
    }

    List<StoredObject> keys() {
        try (TableImage image = table.image()) {
            return IntStream.range(0, image.keyRuns())
                    .mapToObj(run -> image.keys(run, snapshot).stream()
                            .map(Exported::stored)
                            .toList())
                    .flatMap(List::stream)
                    .toList();
        }
    }

    List<StoredObject> backup() {
        return Stream.concat(slots().stream().flatMap(Optional::stream), keys().stream())
                .toList();
    }

    StoredObject object(String id) {
        return objects().stream()
                .filter(object -> object.getId().equals(id))
                .findAny()
                .orElse(StoredObject.getDefaultInstance());
    }

    /** As a backup has the first object. */
    StoredObject exported() {
        try (TableImage image = table.image()) {
            return image.exported(0, snapshot).orElseThrow();
        }
    }

    @Override
    public void placed(int key, boolean labelsChanged, boolean wasPresent, int oldLonE7, int oldLatE7) {
        heard.add((labelsChanged ? "labels " : "place ") + key);
    }

    @Override
    public void removed(int key, int oldLonE7, int oldLatE7) {
        heard.add("removed " + key);
    }

    @Override
    public void opened(int shard, Contents contents, long at) {}

    @Override
    public void closed(int shard) {}

    @Override
    public void reached(int shard, long at) {}

    @Override
    public void flush() {}
}
