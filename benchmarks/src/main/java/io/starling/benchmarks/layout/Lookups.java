package io.starling.benchmarks.layout;

import io.starling.bench.city.Fleet;
import io.starling.cluster.ledger.rows.IdBytes;
import io.starling.model.Invariant;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Times the ways to find a row's record, in tables of the whole fleet. Each takes a message in short loops, so that its
 * cache misses overlap, as the ledger does.
 */
final class Lookups {
    private static final int RECORD_HEAD = 60;
    private static final int HINT_INTS = 3;
    private static final double FILL = 0.7;

    /** Stands for a node's own secret. */
    private static final long SEED = 0x5EED;

    private final int stride;
    private final int cells;

    /** By key: a head, whose first word is the id's print and whose last byte is its length, and the id. */
    private final byte[] records;

    /** Half of a hash, and a key plus one. */
    private final long[] index;

    /** A whole hash, and a key plus one. */
    private final int[] hints;

    private final long[] hashes = new long[Columns.MOST_ROWS];
    private final long[] found = new long[Columns.MOST_ROWS];

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the reads that warm the cache.
    private long touched;

    Lookups(Fleet fleet, Reports reports) {
        stride = RECORD_HEAD + reports.longestId();
        cells = (int) (fleet.size() / FILL);
        records = new byte[Math.multiplyExact(Arrays.stream(reports.keys).max().orElse(0) + 1, stride)];
        index = new long[cells];
        hints = new int[HINT_INTS * cells];
        for (int object = 0; object < fleet.size(); object++) {
            add(fleet.ids().of(object).toByteArray(), reports.keys[object]);
        }
    }

    /** Takes the same messages with ids and with keys. */
    void print(List<Sheet> named, List<Sheet> keyed) {
        long[] checks = named.stream().mapToLong(Lookups::checkOfIds).toArray();
        long[] keys = keyed.stream()
                .mapToLong(sheet -> fold(sheet.columns[Sheet.KEY], sheet.rows))
                .toArray();
        time("a table of whole ids", named, this::byId, keys);
        time("a gateway's hints", named, this::byHint, keys);
        time("a gateway's check", named, Lookups::checkOfIds, checks);
        time("a copy's check, from the ids", keyed, sheet -> checkOfRecords(sheet, false), checks);
        time("a copy's check, from stored prints", keyed, sheet -> checkOfRecords(sheet, true), checks);
    }

    private void time(String name, List<Sheet> samples, ToLongFunction<Sheet> way, long[] expected) {
        double[] nanos = new double[samples.size()];
        for (int pass = 0; pass < 3; pass++) {
            for (int at = 0; at < records.length; at += 64) {
                touched += records[at]; // Empties the cache.
            }
            for (int i = 0; i < samples.size(); i++) {
                touched += samples.get(i).digest();
                long began = System.nanoTime();
                long result = way.applyAsLong(samples.get(i));
                nanos[i] = (double) (System.nanoTime() - began) / samples.get(i).rows;
                Invariant.check(result == expected[i], "%s is wrong for sample %d", name, i);
            }
        }
        System.out.printf("  %-38s %6.0f ns%n", name, Trial.median(nanos));
    }

    private void add(byte[] id, int key) {
        Bytes.LONG.set(records, key * stride, IdBytes.longHash(id, 0, id.length, 0));
        records[idAt(key) - 1] = (byte) id.length;
        System.arraycopy(id, 0, records, idAt(key), id.length);
        long hash = IdBytes.longHash(id, 0, id.length, SEED);
        int cell = home(hash);
        while (index[cell] != 0) {
            cell = next(cell);
        }
        index[cell] = hash << 32 | (key + 1);
        hints[HINT_INTS * cell] = (int) hash;
        hints[HINT_INTS * cell + 1] = (int) (hash >> 32);
        hints[HINT_INTS * cell + 2] = key + 1;
    }

    private long byId(Sheet sheet) {
        hashIds(sheet);
        long sum = 0;
        for (int row = 0; row < sheet.rows; row++) {
            sum += index[home(hashes[row])];
        }
        touched += sum;
        for (int row = 0; row < sheet.rows; row++) {
            found[row] = (int) index[match(home(hashes[row]), row)] - 1L;
        }
        touchRecords(found, sheet.rows, stride);
        for (int row = 0; row < sheet.rows; row++) {
            for (int cell = home(hashes[row]); !holds((int) found[row], sheet.ids, row); cell = next(cell)) {
                cell = match(cell, row);
                found[row] = (int) index[cell] - 1L;
            }
        }
        return fold(found, sheet.rows);
    }

    private int match(int from, int row) {
        int cell = from;
        while ((int) (index[cell] >> 32) != (int) hashes[row]) {
            cell = next(cell);
        }
        return cell;
    }

    private boolean holds(int key, Texts ids, int row) {
        return records[idAt(key) - 1] == ids.lengths[row]
                && IdBytes.equal(records, idAt(key), ids.bytes, ids.starts[row], ids.lengths[row]);
    }

    private long byHint(Sheet sheet) {
        hashIds(sheet);
        long sum = 0;
        for (int row = 0; row < sheet.rows; row++) {
            sum += hints[HINT_INTS * home(hashes[row])];
        }
        touched += sum;
        for (int row = 0; row < sheet.rows; row++) {
            long hash = hashes[row];
            int cell = home(hash);
            while (hints[HINT_INTS * cell] != (int) hash || hints[HINT_INTS * cell + 1] != (int) (hash >> 32)) {
                cell = next(cell);
            }
            found[row] = hints[HINT_INTS * cell + 2] - 1L;
        }
        return fold(found, sheet.rows);
    }

    private long checkOfRecords(Sheet sheet, boolean stored) {
        long[] keys = sheet.columns[Sheet.KEY];
        touchRecords(keys, sheet.rows, stored ? RECORD_HEAD : stride);
        long check = 0;
        for (int row = 0; row < sheet.rows; row++) {
            int id = idAt((int) keys[row]);
            long print = stored
                    ? (long) Bytes.LONG.get(records, id - RECORD_HEAD)
                    : IdBytes.longHash(records, id, records[id - 1], 0);
            check = HashCommon.murmurHash3(check + print);
        }
        return check;
    }

    private static long checkOfIds(Sheet sheet) {
        long check = 0;
        for (int row = 0; row < sheet.rows; row++) {
            check = HashCommon.murmurHash3(check + sheet.ids.hash(row, 0));
        }
        return check;
    }

    private void hashIds(Sheet sheet) {
        for (int row = 0; row < sheet.rows; row++) {
            hashes[row] = sheet.ids.hash(row, SEED);
        }
    }

    private void touchRecords(long[] keys, int rows, int bytes) {
        long sum = 0;
        for (int row = 0; row < rows; row++) {
            int at = (int) keys[row] * stride;
            sum += records[at] + records[at + bytes / 2] + records[at + bytes - 1];
        }
        touched += sum;
    }

    private static long fold(long[] values, int count) {
        long folded = 0;
        for (int i = 0; i < count; i++) {
            folded = 31 * folded + values[i];
        }
        return folded;
    }

    private int idAt(int key) {
        return key * stride + RECORD_HEAD;
    }

    private int home(long hash) {
        return (int) (((hash >>> 32) * cells) >>> 32);
    }

    private int next(int cell) {
        return cell + 1 == cells ? 0 : cell + 1;
    }
}
