package io.starling.cluster.writes;

import io.starling.api.rows.Columns;
import io.starling.api.rows.FieldSet;
import io.starling.api.rows.Sheet;
import io.starling.api.v1.Forget;
import io.starling.api.v1.Write;
import io.starling.cluster.rows.BatchLegend;
import io.starling.cluster.rows.Handles;
import io.starling.cluster.rows.IdBytes;
import io.starling.cluster.rows.Row;
import io.starling.cluster.rows.RowWriter;
import io.starling.cluster.rows.SecretHash;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.spaces.Account;
import io.starling.cluster.tickets.FailedRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The rows of one piece of a request, and their order by shard. It is filled again for a later request. */
final class SortedRows {
    /** What a row's numbers take when they are spelled out. */
    static final int ROW_BYTES = 44;

    /** The key of a row that must go with its id. */
    static final long NO_KEY = 0;

    private static final byte INVALID = -1;

    /** Shard {@code s} has the elements of {@link #order} from element {@code s} up to the next. */
    private final int[] starts = new int[Shards.COUNT + 1];

    /** It has a row for each write, and an empty one for an invalid write. */
    private Sheet sheet = new Sheet();

    // By the sheet's rows.
    private byte[] shards = {};
    private long[] keys = {};
    private long[] prints = {};

    private int[] order = {};
    /** By shard, how many places of its space it holds. */
    private final int[] heldPlaces = new int[Shards.COUNT];

    /** Its space, if that has {@code maxIds}. */
    private @Nullable Account limited;

    private boolean restoresPass;
    private boolean placeless;
    private long forgettingShards;
    private int dearRows;
    private int firstWrite;
    private int bytes;

    /** Takes over a sheet with a whole request, and returns a spare one. The secret is for the check of {@link Handles}. */
    Sheet take(Sheet request, SecretHash secret) {
        Sheet spare = sheet;
        sheet = request;
        sort(0, secret);
        return spare;
    }

    /** Copies a piece of one. */
    void take(Sheet request, int from, int to, SecretHash secret) {
        sheet.clear();
        sheet.addAll(request, from, to);
        sort(from, secret);
    }

    /** It has the valid ones among so many writes of its request, from {@link #firstWrite} on. */
    int writes() {
        return sheet.rows();
    }

    int firstWrite() {
        return firstWrite;
    }

    int count() {
        return starts[Shards.COUNT];
    }

    int count(int shard) {
        return starts[shard + 1] - starts[shard];
    }

    /** Their size when spelled out. A batch takes less for them. */
    int bytes() {
        return bytes;
    }

    static int bytes(Sheet sheet, int row) {
        return ROW_BYTES
                + Sheet.textLength(sheet.get(Columns.ID, row))
                + Sheet.textLength(sheet.get(Columns.LIST, row))
                + (sheet.uses(Columns.FIELD_NAMES) ? FieldSet.spelledBytes(sheet, row) : 0)
                + Sheet.textLength(sheet.get(Columns.PAYLOAD, row));
    }

    int dearRows() {
        return dearRows;
    }

    int capacity() {
        return sheet.capacityBytes() + order.length * (1 + Integer.BYTES + 2 * Long.BYTES);
    }

    /** The index of the write that this row, counted through all shards, came from. */
    int write(int row) {
        return firstWrite + order[row];
    }

    int write(int shard, int row) {
        return write(starts[shard] + row);
    }

    /** Copies of the rows of some shards. */
    List<FailedRow> pick(long ofShards) {
        return pick(place -> Masks.has(ofShards, shards[place]));
    }

    List<FailedRow> pickMarks() {
        return pick(place -> sheet.get(Columns.KIND, place) == Write.Op.MARK_VALUE);
    }

    private List<FailedRow> pick(IntPredicate places) {
        List<FailedRow> picked = new ArrayList<>();
        var whole = new Row();
        for (int row = 0; row < count(); row++) {
            if (places.test(order[row])) {
                whole.read(sheet, order[row]);
                picked.add(new FailedRow(shards[order[row]], whole.spell(sheet.texts())));
            }
        }
        return picked;
    }

    Sheet sheet() {
        return sheet;
    }

    /** A limit from one backup keeps no other out, since the ids that the later one ends count until they are forgotten. */
    void chargeTo(Account account, boolean byOperator) {
        restoresPass = byOperator && account.hasRestoredLimits();
        limited = account.hasMaxIds() ? account : null;
    }

    /** Whether the next batch gives its new ids no place. */
    void setPlaceless(boolean next) {
        placeless = next;
    }

    /** Gives each row that may add an id its {@link Columns#MOST_IDS}, in the caller's order. Its rows begin there in the batch. */
    void holdPlaces(Sheet batch, int first) {
        if (limited == null || !limited.hasMaxIds()) {
            return;
        }
        long[] ceilings = new long[Shards.COUNT];
        for (int place = 0; place < writes(); place++) {
            int shard = shards[place];
            if (shard == INVALID
                    || batch.has(Columns.HANDLE, first + place)
                    || sheet.get(Columns.KIND, place) == Write.Op.FORGET_VALUE
                    || (restoresPass && sheet.get(Columns.KIND, place) == Write.Op.RESTORE_VALUE)) {
                continue;
            }
            // One that follows another report of its object adds the id only if that one is invalid, and then takes its
            // place.
            long ceiling = ceilings[shard];
            if (!sheet.has(BatchLegend.AFTER_SEQ, place) || ceiling == 0) {
                ceiling = placeless ? 0 : limited.ids.hold(shard, limited.maxIds());
                heldPlaces[shard] += ceiling > 0 ? 1 : 0;
                ceilings[shard] = Math.max(ceilings[shard], ceiling);
            }
            batch.set(Columns.MOST_IDS, first + place, ceiling);
        }
    }

    void releasePlaces() {
        for (int shard = 0; limited != null && shard < Shards.COUNT; shard++) {
            limited.ids.release(shard, heldPlaces[shard]);
            heldPlaces[shard] = 0;
        }
    }

    /** The shards for which it has a forget. */
    long forgettingShards() {
        return forgettingShards;
    }

    /** Where one of the shard's rows is in the sheet. */
    int place(int shard, int row) {
        return order[starts[shard] + row];
    }

    /** What {@link Hints} knows the id in this place by, or {@link #NO_KEY}. */
    long key(int place) {
        return keys[place];
    }

    /** That of the row in this place, or some other if the row is empty. */
    int anyShard(int place) {
        return shards[place] & (Shards.COUNT - 1);
    }

    long print(int place) {
        return prints[place];
    }

    private void sort(int first, SecretHash secret) {
        int count = sheet.rows();
        if (order.length < count) {
            order = new int[count + count / 4];
            shards = new byte[order.length];
            keys = new long[order.length];
            prints = new long[order.length];
        }
        firstWrite = first;
        forgettingShards = 0;
        dearRows = 0;
        bytes = 0;
        Arrays.fill(starts, 0);
        for (int row = 0; row < count; row++) {
            boolean named = sheet.has(Columns.ID, row) && sheet.get(Columns.KIND, row) != Write.Op.FORGET_VALUE;
            int shard = named ? hashId(row, secret) : noteForget(row);
            shards[row] = (byte) shard;
            if (shard != INVALID) {
                starts[shard]++;
                bytes += bytes(sheet, row);
                dearRows += RowWriter.isDear(sheet, row) ? 1 : 0;
            }
        }
        for (int shard = 1; shard <= Shards.COUNT; shard++) {
            starts[shard] += starts[shard - 1];
        }
        // Each shard is filled from its end, which leaves its element at its start.
        for (int row = count - 1; row >= 0; row--) {
            if (shards[row] != INVALID) {
                order[--starts[shards[row]]] = row;
            }
        }
    }

    /** Returns the shard. Two ids have both the same key and the same print only if they collide in two hashes. */
    private int hashId(int row, SecretHash secret) {
        long id = sheet.get(Columns.ID, row);
        long hash = IdBytes.longHash(sheet.texts(), Sheet.textStart(id), Sheet.textLength(id), 0);
        prints[row] = secret.longOf(sheet.texts(), Sheet.textStart(id), Sheet.textLength(id));
        keys[row] = RowWriter.isReport(sheet, row) ? (hash + prints[row]) | 1 : NO_KEY;
        return IdBytes.shard(hash);
    }

    private int noteForget(int row) {
        if (!sheet.has(Columns.PAYLOAD, row)) {
            return INVALID;
        }
        var forget = new Row();
        forget.read(sheet, row);
        int shard = forget.payload(sheet.texts(), Forget.parser()).getShard();
        forgettingShards |= Masks.of(shard);
        keys[row] = NO_KEY;
        return shard;
    }
}
