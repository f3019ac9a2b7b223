package io.starling.index.queries;

import io.starling.api.v1.Query;
import io.starling.index.objects.IdTable;
import io.starling.index.store.Hashes;
import io.starling.index.store.Packed;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The ids that a query leaves out. */
final class Exclusions {
    /** Two bits for each hash, which dismisses most objects of a short list before any array is fetched. */
    private final long signature;

    /** Sorted: each id's hash, and its index. */
    private final long[] hashes;

    private final byte[][] excluded;
    private final int bytes;

    private Exclusions(Query query) {
        excluded = new byte[query.getExcludeCount()][];
        hashes = new long[excluded.length];
        long bits = 0;
        for (int i = 0; i < excluded.length; i++) {
            excluded[i] = query.getExcludeBytes(i).toByteArray();
            int hash = Hashes.of(excluded[i], 0, excluded[i].length);
            hashes[i] = Packed.of(hash, i);
            bits |= signature(hash);
        }
        Arrays.sort(hashes);
        signature = bits;
        bytes = 64 + 80 * excluded.length;
    }

    static @Nullable Exclusions of(Query query) {
        return query.getExcludeCount() == 0 ? null : new Exclusions(query);
    }

    boolean has(int slot, IdTable ids) {
        int hash = ids.hash(slot);
        if ((signature(hash) & ~signature) != 0) {
            return false;
        }
        int found = Arrays.binarySearch(hashes, Packed.of(hash, 0));
        for (int at = found < 0 ? ~found : found; at < hashes.length && Packed.high(hashes[at]) == hash; at++) {
            byte[] id = excluded[Packed.low(hashes[at])];
            if (ids.compare(slot, id, 0, id.length) == 0) {
                return true;
            }
        }
        return false;
    }

    private static long signature(int hash) {
        return 1L << hash | 1L << (hash >> 6);
    }

    int bytes() {
        return bytes;
    }
}
