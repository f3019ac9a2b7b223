package io.starling.cluster.writes;

import io.starling.api.rows.Columns;
import io.starling.api.rows.Sheet;
import io.starling.api.v1.Write;
import io.starling.cluster.rows.BatchLegend;
import io.starling.cluster.rows.Row;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.spaces.Account;
import io.starling.cluster.tickets.FailedRow;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The rows of one piece of a request, and their order by shard. A <i>place</i> is a row of the request's sheet. */
final class SortedRows {
    final RequestRows request;

    /** Shard {@code s} has the elements of {@link #order} from element {@code s} up to the next. */
    private final int[] starts = new int[Shards.COUNT + 1];

    private final Sheet sheet;
    private final byte[] shards;
    private final int[] order;

    /** By shard, how many places of its space it holds. */
    private final int[] heldPlaces = new int[Shards.COUNT];

    /** Its space, if that has {@code maxIds}. */
    private @Nullable Account limited;

    private boolean restoresPass;
    private boolean placeless;
    private final long forgettingShards;
    private final int dearRows;
    private final int firstWrite;
    private final int endWrite;
    private final int bytes;

    /** Takes the writes in this range, whose shards the request knows. */
    SortedRows(RequestRows request, int from, int to, int bytes, int dearRows, long forgettingShards) {
        this.request = request;
        this.bytes = bytes;
        this.dearRows = dearRows;
        this.forgettingShards = forgettingShards;
        firstWrite = from;
        endWrite = to;
        sheet = request.sheet;
        shards = request.shards;
        order = request.order;
        sort();
    }

    /** It has the valid ones among so many writes of its request, from {@link #firstWrite} on. */
    int writes() {
        return endWrite - firstWrite;
    }

    int endWrite() {
        return endWrite;
    }

    int firstWrite() {
        return firstWrite;
    }

    int count() {
        return starts[Shards.COUNT] - firstWrite;
    }

    int count(int shard) {
        return starts[shard + 1] - starts[shard];
    }

    /** Their size when spelled out. A batch takes less for them. */
    int bytes() {
        return bytes;
    }

    int dearRows() {
        return dearRows;
    }

    /** The index of the write that this row, counted through all shards, came from. */
    int write(int row) {
        return order[firstWrite + row];
    }

    int write(int shard, int row) {
        return place(shard, row);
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
        for (int row = firstWrite; row < firstWrite + count(); row++) {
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

    /**
     * Gives each row that may add an id its {@link Columns#MOST_IDS}, in the caller's order. Marks come last, since they
     * have no handles and their ids are seldom new. Its rows lie so much further on in the batch.
     */
    void holdPlaces(Sheet batch, int shift) {
        if (limited == null || !limited.hasMaxIds()) {
            return;
        }
        holdPlaces(limited, batch, shift, false);
        holdPlaces(limited, batch, shift, true);
    }

    private void holdPlaces(Account space, Sheet batch, int shift, boolean ofMarks) {
        long[] ceilings = new long[Shards.COUNT];
        for (int place = firstWrite; place < endWrite; place++) {
            int shard = shards[place];
            if (shard == RequestRows.INVALID
                    || (sheet.get(Columns.KIND, place) == Write.Op.MARK_VALUE) != ofMarks
                    || batch.has(Columns.HANDLE, shift + place)
                    || sheet.get(Columns.KIND, place) == Write.Op.FORGET_VALUE
                    || (restoresPass && sheet.get(Columns.KIND, place) == Write.Op.RESTORE_VALUE)) {
                continue;
            }
            // One that follows another report of its object adds the id only if that one is invalid, and then takes its
            // place.
            long ceiling = ceilings[shard];
            if (!sheet.has(BatchLegend.AFTER_SEQ, place) || ceiling == 0) {
                ceiling = placeless ? 0 : space.ids.hold(shard, space.maxIds());
                heldPlaces[shard] += ceiling > 0 ? 1 : 0;
                ceilings[shard] = Math.max(ceilings[shard], ceiling);
            }
            batch.set(Columns.MOST_IDS, shift + place, ceiling);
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

    /** What {@link Hints} knows the id in this place by, or {@link RequestRows#NO_KEY}. */
    long key(int place) {
        return request.keys[place];
    }

    long print(int place) {
        return request.prints[place];
    }

    private void sort() {
        for (int row = firstWrite; row < endWrite; row++) {
            if (shards[row] != RequestRows.INVALID) {
                starts[shards[row]]++;
            }
        }
        starts[0] += firstWrite;
        for (int shard = 1; shard <= Shards.COUNT; shard++) {
            starts[shard] += starts[shard - 1];
        }
        // Each shard is filled from its end, which leaves its element at its start.
        for (int row = endWrite - 1; row >= firstWrite; row--) {
            if (shards[row] != RequestRows.INVALID) {
                order[--starts[shards[row]]] = row;
            }
        }
    }
}
