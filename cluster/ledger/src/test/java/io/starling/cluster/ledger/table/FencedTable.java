package io.starling.cluster.ledger.table;

import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.v1.FenceEvent;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.cluster.env.Level;
import io.starling.cluster.ledger.catalog.Catalog;
import io.starling.cluster.ledger.catalog.Edition;
import io.starling.cluster.wire.CommonRow;
import io.starling.cluster.wire.EventList;
import io.starling.cluster.wire.EventRecord;
import io.starling.cluster.wire.EventRun;
import io.starling.cluster.wire.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;

/** A table and a catalog that take steps as a copy does. */
final class FencedTable {
    final TestTable rows = new TestTable();
    final List<FenceEvent> events = new ArrayList<>();
    /** The channel of each event. */
    final List<String> channels = new ArrayList<>();

    Catalog catalog = new Catalog();
    List<FenceResult> results = List.of();
    List<Outcome> outcomes = List.of();
    private long number;

    /** The next one, so much later. */
    Step.Builder after(long micros) {
        return Step.newBuilder()
                .setLevel(Level.ofThisRelease())
                .setNumber(number + 1)
                .setSnapshot(rows.snapshot + micros);
    }

    /** Returns the step's events. */
    List<FenceEvent> take(Step step, List<FenceOp> ops, List<Write> writes) {
        if (!ops.isEmpty()) {
            catalog.begin(step);
        }
        results = ops.stream().map(op -> catalog.apply(row(op), rows.limit)).toList();
        Table table = rows.table;
        table.fences.use(catalog);
        table.onStep(rows.snapshot, step);
        number = step.getNumber();
        rows.snapshot = step.getSnapshot();
        table.reach(rows.snapshot, null);
        table.fences.beforeRows(number, !ops.isEmpty(), OptionalInt.of(rows.limit));
        outcomes = writes.isEmpty()
                ? List.of()
                : rows.apply(writes).stream().map(Result::outcome).toList();
        int before = events.size();
        try {
            for (EventRun run : Objects.requireNonNullElse(table.fences.afterRows(), EventRecord.getDefaultInstance())
                    .getRunsList()) {
                List<FenceEvent> ofRun = EventList.parseFrom(run.getEvents()).getEventsList();
                events.addAll(ofRun);
                channels.addAll(Collections.nCopies(ofRun.size(), run.getChannel()));
            }
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
        return List.copyOf(events.subList(before, events.size()));
    }

    /** Goes on from images of both, with as few editions as the table needs. */
    void reload() {
        rows.reload();
        catalog.editions.searchFrom(rows.table.fences.met());
        catalog.editions.raiseFloor(rows.table.fences.met());
        catalog = new Catalog(
                catalog.head(),
                catalog.editions.all().stream().map(Edition::stored).toList());
    }

    long digest() {
        try (var digest = new TableDigest(rows.table, Level.SIX)) {
            digest.advance(Integer.MAX_VALUE);
            return digest.value();
        }
    }

    private static CommonRow row(FenceOp op) {
        CommonRow.Builder row = op.hasPut()
                ? CommonRow.newBuilder().setPut(op.getPut())
                : CommonRow.newBuilder().setDelete(op.getDelete());
        return (op.hasRestore() ? row.setRestore(op.getRestore()) : row).build();
    }
}
