package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import io.starling.cluster.wire.ClaimRecord;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The first outcome of each mark of the last ten minutes, by object and key. */
final class Claims {
    static final long KEPT_MICROS = TimeUnit.MINUTES.toMicros(10);

    private final Map<ByteString, ClaimRecord> byName = new HashMap<>();
    private final ArrayDeque<ClaimRecord> byAge = new ArrayDeque<>();

    static ByteString name(byte[] id, int offset, int length, ByteString key) {
        byte[] name = new byte[1 + length + key.size()];
        name[0] = (byte) length;
        System.arraycopy(id, offset, name, 1, length);
        key.copyTo(name, 1 + length);
        return ByteString.copyFrom(name);
    }

    @Nullable
    ClaimRecord find(ByteString name, long snapshot) {
        ClaimRecord claim = byName.get(name);
        return claim == null || expired(claim, snapshot) ? null : claim;
    }

    void add(ClaimRecord claim) {
        byName.put(claim.getName(), claim);
        byAge.add(claim);
    }

    /** Frees up to {@code most} expired claims. No outcome depends on when that is done. */
    void free(long snapshot, int most) {
        for (int i = 0; i < most && !byAge.isEmpty() && expired(byAge.getFirst(), snapshot); i++) {
            ClaimRecord oldest = byAge.removeFirst();
            byName.remove(oldest.getName(), oldest);
        }
    }

    int size() {
        return byAge.size();
    }

    /** Oldest first. */
    List<ClaimRecord> all() {
        return List.copyOf(byAge);
    }

    private static boolean expired(ClaimRecord claim, long snapshot) {
        return snapshot - claim.getSnapshot() > KEPT_MICROS;
    }
}
