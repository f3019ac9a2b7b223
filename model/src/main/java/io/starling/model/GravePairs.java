package io.starling.model;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/** Deletions of one space's fences at 16 bytes each, as in {@code FenceGraves.pairs}. This is part of the disk format. */
public final class GravePairs {
    /** In one operation. They take as many bytes as the largest fence. */
    public static final int MOST = FenceRules.CORNERS;

    private static final int BYTES = 2 * Long.BYTES;

    private final LongBuffer pairs;

    public GravePairs(ByteString encoded) {
        pairs = encoded.asReadOnlyByteBuffer().asLongBuffer();
    }

    /** It is the same in every space, so that a backup fits any. */
    public static long hashOf(String name) {
        return Hashing.sipHash24()
                .hashString(SpacePrefix.plain(name), StandardCharsets.UTF_8)
                .asLong();
    }

    public static ByteString encode(Map<String, Long> versionsByName) {
        Map<Long, Long> sorted = new TreeMap<>();
        versionsByName.forEach((name, version) -> sorted.merge(hashOf(name), version, Math::max));
        ByteBuffer out = ByteBuffer.allocate(BYTES * sorted.size());
        sorted.forEach((hash, version) -> out.putLong(hash).putLong(version));
        return ByteString.copyFrom(out.array());
    }

    static void check(ByteString encoded) {
        var pairs = new GravePairs(encoded);
        if (encoded.isEmpty() || encoded.size() % BYTES != 0 || pairs.size() > MOST) {
            throw BadInput.of("graves must have from 1 to %d pairs of %d bytes", MOST, BYTES);
        }
        for (int i = 0; i < pairs.size(); i++) {
            QueryRules.checkWhole("version", pairs.version(i));
            if (i > 0 && pairs.hash(i - 1) >= pairs.hash(i)) {
                throw new BadInput("graves must be sorted, as an export has them");
            }
        }
    }

    public int size() {
        return pairs.limit() / 2;
    }

    public long hash(int index) {
        return pairs.get(2 * index);
    }

    public long version(int index) {
        return pairs.get(2 * index + 1);
    }

    public OptionalLong versionOf(long hash) {
        for (int low = 0, high = size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (hash(middle) == hash) {
                return OptionalLong.of(version(middle));
            } else if (hash(middle) < hash) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return OptionalLong.empty();
    }
}
