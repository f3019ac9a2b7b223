package io.starling.cluster.ledger.catalog;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.starling.cluster.wire.StoredGraves;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.OptionalLong;

/** Deletions of fences at 16 bytes each, which is a twentieth of an {@link Edition}. */
final class Graves {
    private Graves() {}

    static long hashOf(String name) {
        return Hashing.sipHash24().hashString(name, StandardCharsets.UTF_8).asLong();
    }

    static StoredGraves of(List<Edition> deletions) {
        long[] hashes = deletions.stream().mapToLong(each -> hashOf(each.name)).toArray();
        long[] versions = deletions.stream().mapToLong(each -> each.version).toArray();
        LongArrays.quickSort(hashes, versions);
        ByteBuffer pairs = ByteBuffer.allocate(2 * Long.BYTES * hashes.length);
        for (int i = 0; i < hashes.length; i++) {
            pairs.putLong(hashes[i]).putLong(versions[i]);
        }
        return StoredGraves.newBuilder()
                .setSnapshot(deletions.stream()
                        .mapToLong(each -> each.snapshot)
                        .max()
                        .orElse(0))
                .setPairs(ByteString.copyFrom(pairs.array()))
                .build();
    }

    static OptionalLong versionIn(StoredGraves graves, long hash) {
        LongBuffer pairs = graves.getPairs().asReadOnlyByteBuffer().asLongBuffer();
        for (int low = 0, high = pairs.limit() / 2; low < high; ) {
            int middle = (low + high) >>> 1;
            if (pairs.get(2 * middle) == hash) {
                return OptionalLong.of(pairs.get(2 * middle + 1));
            } else if (pairs.get(2 * middle) < hash) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return OptionalLong.empty();
    }
}
