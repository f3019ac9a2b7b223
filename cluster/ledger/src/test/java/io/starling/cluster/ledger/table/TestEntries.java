package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import io.starling.api.Cursor;
import io.starling.api.rows.Columns;
import io.starling.api.rows.Legend;
import io.starling.api.rows.RunWriter;
import io.starling.api.rows.Sheet;
import io.starling.cluster.env.Level;
import io.starling.cluster.rows.BatchLegend;
import io.starling.cluster.rows.Handles;
import io.starling.cluster.rows.SecretHash;
import io.starling.cluster.wire.ShardExceptions;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Entries of one format and limit, and what they have told their gateways. From format 5 on, each begins with its own legend. */
final class TestEntries implements Entries {
    final List<ShardExceptions> told = new ArrayList<>();

    private final List<ByteString> runs = new ArrayList<>();
    private final List<BatchLegend> legends = new ArrayList<>();
    private final int format;
    private final int limit;

    TestEntries(List<ByteString> entries, int limit) {
        this(entries, Level.ofThisRelease(), limit);
    }

    TestEntries(List<ByteString> entries, int format, int limit) {
        this.format = format;
        this.limit = limit;
        for (ByteString entry : entries) {
            int legendBytes = format < BatchLegend.FIRST_FORMAT ? 0 : legendBytes(entry.toByteArray());
            legends.add(new BatchLegend(entry.substring(0, legendBytes)));
            runs.add(entry.substring(legendBytes));
        }
    }

    /** An entry of these rows. Those that have a handle lose their id, and count towards the check with it. */
    static ByteString encode(Sheet sheet, long seed) {
        return encode(sheet, seed, Long.MAX_VALUE);
    }

    /** The same, with the snapshot since which all its handles have been confirmed. */
    static ByteString encode(Sheet sheet, long seed, long confirmedSince) {
        long check = 0;
        for (int row = 0; row < sheet.rows(); row++) {
            long id = sheet.get(Columns.ID, row);
            if (sheet.has(Columns.HANDLE, row)) {
                check = Handles.extend(
                        check, new SecretHash(seed).longOf(sheet.texts(), Sheet.textStart(id), Sheet.textLength(id)));
                sheet.set(Columns.ID, row, Sheet.ABSENT);
            }
        }
        var writer = new RunWriter().encode(sheet);
        ByteString whole = writer.whole();
        return !sheet.uses(Columns.HANDLE)
                ? whole
                : ByteString.copyFrom(whole.substring(0, writer.legendBytes())
                        .concat(word(seed))
                        .concat(word(confirmedSince))
                        .concat(whole.substring(writer.legendBytes()))
                        .concat(word(check))
                        .toByteArray());
    }

    @Override
    public int count() {
        return runs.size();
    }

    @Override
    public ByteString rows(int entry) {
        return runs.get(entry);
    }

    @Override
    public BatchLegend legend(int entry) {
        return legends.get(entry);
    }

    @Override
    public int format(int entry) {
        return format;
    }

    @Override
    public int limit(int entry) {
        return limit;
    }

    @Override
    public void onApplied(int entry, @Nullable ShardExceptions own) {
        told.add(own == null ? ShardExceptions.getDefaultInstance() : own);
    }

    private static ByteString word(long value) {
        return ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES)
                .putLong(Long.reverseBytes(value))
                .array());
    }

    private static int legendBytes(byte[] entry) {
        try {
            Cursor in = new Cursor().open(entry, 0, entry.length);
            in.skip(Legend.read(in, BatchLegend.COLUMNS).has(Columns.HANDLE) ? 2 * Long.BYTES : 0);
            return in.hasMore() ? in.position() : 0;
        } catch (Cursor.Broken broken) {
            return 0;
        }
    }
}
