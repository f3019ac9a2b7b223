package io.starling.cluster.writes;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.starling.api.rows.Columns;
import io.starling.api.rows.RunWriter;
import io.starling.api.rows.Sheet;
import io.starling.cluster.copies.Mail;
import io.starling.cluster.env.Env;
import io.starling.cluster.rows.BatchLegend;
import io.starling.cluster.rows.Handles;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.function.DoubleConsumer;
import java.util.function.LongSupplier;

/** Encodes one batch after another, as {@link BatchLegend} describes. A report goes with a handle wherever there is a hint. */
final class BatchEncoder {
    /** A hint is renewed at this age and not at every use, which would cost a second look at it each time. */
    private static final int RENEWED_AFTER_PERIODS = 4;

    /** More would push each other's pages out of the processor's table before they are used. */
    private static final int FETCHED_ROWS = 128;

    private final Hints hints;
    private final long seed;
    private final LongSupplier newestSnapshot;
    private final DoubleConsumer handlesCounter;
    private final DoubleConsumer bytesCounter;
    private final DoubleConsumer hintBytesGauge;

    private Sheet sheet = new Sheet();
    private RunWriter writer = new RunWriter();

    /** The sheet's rows by shard. Shard {@code s} has those from {@code starts[s]} up to the next. */
    private int[] order = {};

    /** By the sheet's rows, the hint. */
    private int[] found = {};

    private final int[] starts = new int[Shards.COUNT + 1];
    private final long[] checks = new long[Shards.COUNT];
    private long shardsWithHandles;
    private int handles;
    private long oldestPeriod;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the reads that warm the cache.
    private int touched;

    /** Takes the seed with which the rows were packed. */
    BatchEncoder(Env env, long seed, LongSupplier newestSnapshot) {
        this.seed = seed;
        this.newestSnapshot = newestSnapshot;
        hints = new Hints(env.room());
        handlesCounter =
                env.meters().counter("writes_by_handle_total", "Reports that went to the ledger without their id.");
        bytesCounter =
                env.meters().counter("write_batch_bytes_total", "The size of this gateway's batches, for one copy.");
        hintBytesGauge = env.meters().gauge("write_hint_bytes", "The memory in which this gateway keeps handles.");
    }

    /** Takes the rows in the order in which they apply. They are free again afterwards. */
    EncodedBatch encode(List<SortedRows> pieces) {
        long forgetting = 0;
        int dearRows = 0;
        for (SortedRows piece : pieces) {
            piece.releasePlaces(); // It may have been in a batch that is void.
            sheet.addAllBut(Columns.mask(Columns.ID), piece.sheet(), piece.firstWrite(), piece.endWrite());
            forgetting |= piece.forgettingShards();
            dearRows += piece.dearRows();
        }
        order = order.length >= sheet.rows() ? order : new int[2 * sheet.rows()];
        found = found.length == order.length ? found : new int[order.length];
        shardsWithHandles = 0;
        handles = 0;
        long now = newestSnapshot.getAsLong();
        oldestPeriod = Long.MAX_VALUE;
        if (forgetting != 0) {
            hints.onForgetting(now);
        }
        var awaited = new AwaitedHints(hints);
        for (int i = 0, first = 0; i < pieces.size(); first += pieces.get(i++).writes()) {
            SortedRows piece = pieces.get(i);
            for (int from = piece.firstWrite(); from < piece.endWrite(); from += FETCHED_ROWS) {
                findHints(piece, from, Math.min(piece.endWrite(), from + FETCHED_ROWS), first - piece.firstWrite());
            }
        }
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            // A forget could free a slot after its entry has been checked.
            long voidThrough = Masks.has(forgetting, shard) ? Long.MAX_VALUE : hints.voidThrough(shard, now);
            gather(pieces, shard, voidThrough, HintTable.periodOf(now) - RENEWED_AFTER_PERIODS, awaited);
        }
        for (int i = 0, first = 0; i < pieces.size(); first += pieces.get(i++).writes()) {
            addIds(pieces.get(i), first - pieces.get(i).firstWrite());
            pieces.get(i).holdPlaces(sheet, first - pieces.get(i).firstWrite());
        }
        EncodedBatch batch = write(dearRows, awaited);
        handlesCounter.accept(handles);
        bytesCounter.accept(batch.bytes(Masks.ALL));
        hintBytesGauge.accept((double) hints.bytes());
        sheet.clear();
        if (sheet.capacityBytes() > 8 * Mail.ENOUGH_BYTES) {
            sheet = new Sheet();
            writer = new RunWriter();
        }
        return batch;
    }

    /** How many of the rows would go with their ids, and so might add them. */
    int rowsWithoutHint(SortedRows piece) {
        long now = newestSnapshot.getAsLong();
        int count = 0;
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            HintTable table = hints.of(shard);
            for (int row = 0; row < piece.count(shard); row++) {
                int hint = table.find(piece.key(piece.place(shard, row)));
                count += table.isUsable(hint, hints.voidThrough(shard, now)) ? 0 : 1;
            }
        }
        return count;
    }

    /** The first loop is so tight that its misses overlap. The piece's rows lie so much further on in the sheet. */
    private void findHints(SortedRows piece, int from, int to, int shift) {
        long[] keys = piece.request.keys;
        byte[] shards = piece.request.shards;
        int sum = 0;
        for (int place = from; place < to; place++) {
            sum += hints.of(shards[place] & (Shards.COUNT - 1)).touch(keys[place]);
        }
        touched = sum;
        for (int place = from; place < to; place++) {
            found[shift + place] = hints.of(shards[place] & (Shards.COUNT - 1)).find(keys[place]);
        }
    }

    /** Gives the rows without a handle their ids. */
    private void addIds(SortedRows piece, int shift) {
        long[] ids = piece.sheet().column(Columns.ID);
        long[] slots = sheet.column(Columns.HANDLE);
        for (int place = piece.firstWrite(); place < piece.endWrite(); place++) {
            if (slots[shift + place] == Sheet.ABSENT && ids[place] != Sheet.ABSENT) {
                long id = ids[place];
                sheet.setText(
                        Columns.ID, shift + place, piece.sheet().texts(), Sheet.textStart(id), Sheet.textLength(id));
            }
        }
    }

    /** Lists the shard's rows, and gives those their handles that have a hint. */
    private void gather(
            List<SortedRows> pieces, int shard, long voidThrough, long renewedThrough, AwaitedHints awaited) {
        HintTable table = hints.of(shard);
        long[] slots = sheet.writable(Columns.HANDLE);
        int end = starts[shard];
        int handlesBefore = handles;
        long check = 0;
        for (int i = 0, first = 0; i < pieces.size(); first += pieces.get(i++).writes()) {
            SortedRows piece = pieces.get(i);
            int shift = first - piece.firstWrite();
            for (int row = 0, count = piece.count(shard); row < count; row++, end++) {
                int place = piece.place(shard, row);
                order[end] = shift + place;
                int hint = found[shift + place];
                if (table.isUsable(hint, voidThrough)) {
                    slots[shift + place] = HintTable.slot(hint);
                    check = Handles.extend(check, piece.print(place));
                    handles++;
                    oldestPeriod = Math.min(oldestPeriod, table.period(hint));
                    if (table.period(hint) <= renewedThrough) {
                        awaited.add(piece.key(place), end - starts[shard], HintTable.slot(hint));
                    }
                } else if (piece.key(place) != RequestRows.NO_KEY) {
                    awaited.add(piece.key(place), end - starts[shard], AwaitedHints.TO_BE_TOLD);
                }
            }
        }
        awaited.endShard(shard);
        starts[shard + 1] = end;
        checks[shard] = check;
        shardsWithHandles |= handles == handlesBefore ? 0 : Masks.of(shard);
    }

    private EncodedBatch write(int dearRows, AwaitedHints awaited) {
        int legendBytes = writer.encode(sheet).legendBytes() + (handles == 0 ? 0 : 2 * Long.BYTES);
        int size = legendBytes + Long.bitCount(shardsWithHandles) * Long.BYTES;
        int[] rows = new int[Shards.COUNT];
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            rows[shard] = starts[shard + 1] - starts[shard];
            size += rows[shard] == 0 ? 0 : writer.runBytes(order, starts[shard], starts[shard + 1]);
        }
        byte[] bytes = new byte[size];
        ByteBuffer out = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        out.position(writer.writeLegend(bytes, 0));
        if (handles > 0) {
            out.putLong(seed).putLong(HintTable.startOf(oldestPeriod));
        }
        var entries = new ByteString[Shards.COUNT];
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            int from = out.position();
            if (rows[shard] > 0) {
                out.position(writer.writeRun(order, starts[shard], starts[shard + 1], bytes, from));
            }
            if (Masks.has(shardsWithHandles, shard)) {
                out.putLong(checks[shard]);
            }
            entries[shard] = rows[shard] == 0
                    ? ByteString.EMPTY
                    : UnsafeByteOperations.unsafeWrap(bytes, from, out.position() - from);
        }
        return new EncodedBatch(
                UnsafeByteOperations.unsafeWrap(bytes, 0, legendBytes), entries, rows, dearRows, awaited);
    }
}
