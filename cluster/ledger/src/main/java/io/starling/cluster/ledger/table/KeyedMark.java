package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteDetail.Reason;
import io.starling.cluster.ledger.table.MarkKeys.FirstUse;
import io.starling.cluster.rows.IdBytes;
import io.starling.cluster.rows.Row;
import io.starling.cluster.rows.RowRule;
import io.starling.model.ObjectState;
import io.starling.model.WriteRules;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A mark with a key, and what its table remembers of that key. A claim and its release may share one, so releases are kept
 * under a name of their own.
 */
final class KeyedMark {
    private static final long NOTHING_TO_NOTE = 1;

    /** Under which its first outcome is kept. */
    final byte[] name;

    private final Table table;
    private final Row row;
    private final byte[] bytes;
    private final Mark mark;
    private final boolean release;
    private final long operation;

    private KeyedMark(Table table, Row row, byte[] bytes, Mark mark) {
        this.table = table;
        this.row = row;
        this.bytes = bytes;
        this.mark = mark;
        release = WriteRules.isKeyedRelease(mark);
        operation = IdBytes.longHash(bytes, row.payloadOffset, row.payloadLength, row.ttlMicros) | 1;
        name = release && !row.follows(RowRule.WHOLE_KEYS) ? nameOf(operation) : nameOfKey(release);
    }

    /** Null if the mark keeps no key. */
    static @Nullable KeyedMark of(Table table, Row row, byte[] bytes, Mark mark) {
        return WriteRules.needsKey(mark) || (row.follows(RowRule.KEYED_RELEASES) && WriteRules.isKeyedRelease(mark))
                ? new KeyedMark(table, row, bytes, mark)
                : null;
    }

    /** The use of its key that keeps it from applying: its own first attempt, or another mark. */
    @Nullable
    FirstUse earlierUse() {
        // Gateways learn of an upgrade one by one, so the attempts of one release may have either format, in any order.
        FirstUse byOperation = release ? find(nameOf(operation)) : null;
        FirstUse own = find(nameOfKey(release));
        if (byOperation != null) {
            return byOperation;
        } else if (!row.follows(RowRule.WHOLE_KEYS)) {
            return !release || (own != null && own.note() != 0 && isRetryOf(own)) ? own : null;
        } else if (own != null) {
            return own;
        }
        FirstUse other = find(nameOfKey(!release));
        return other != null && release && (other.note() == 0 || other.note() == noteOfHolder()) ? null : other;
    }

    boolean isRetryOf(FirstUse use) {
        return use.operation() == operation || use.operation() == MarkKeys.ANY_OPERATION;
    }

    void remember(Outcome outcome, Reason reason, long expires) {
        Reason kept = row.follows(RowRule.KEYS_KEEP_REASONS) ? reason : Reason.NO_REASON;
        long note = row.follows(RowRule.WHOLE_KEYS) ? note(expires) : 0;
        table.keys.add(name, new FirstUse(table.snapshot, outcome, kept, operation, note));
        if (note == 0 && release && mark.getRenew()) {
            // A second key has the expiry in place of an operation.
            table.keys.add(nameOf(~operation), new FirstUse(table.snapshot, outcome, kept, expires));
        }
    }

    /** What its first attempt was told. A renewal shortens nothing, so its row does not tell that. */
    long expiryOf(FirstUse first) {
        if (mark.getRenew() && first.note() != 0) {
            return first.note() == ObjectState.NEVER ? ObjectState.NEVER : first.snapshot() + first.note();
        }
        FirstUse second = release && mark.getRenew() ? find(nameOf(~operation)) : null;
        if (second != null) {
            return second.operation();
        }
        return row.ttlMicros == 0 || (mark.getAddCount() == 0 && !mark.getRenew())
                ? ObjectState.NEVER
                : first.snapshot() + row.ttlMicros;
    }

    private long note(long expires) {
        if (mark.getRenew()) {
            return expires == ObjectState.NEVER ? expires : expires - table.snapshot;
        }
        return mark.getAddCount() > 0 && !mark.getHolder().isEmpty() ? noteOfHolder() : NOTHING_TO_NOTE;
    }

    /** It is negative, unlike all other notes. */
    private long noteOfHolder() {
        return hash(mark.getHolderBytes()) | Long.MIN_VALUE;
    }

    private @Nullable FirstUse find(byte[] named) {
        return table.keys.find(named, table.snapshot);
    }

    private byte[] nameOfKey(boolean ofRelease) {
        return ofRelease ? nameOf(hash(mark.getKeyBytes())) : nameOf(mark.getKeyBytes());
    }

    private byte[] nameOf(long hash) {
        return nameOf(ByteString.copyFromUtf8(HexFormat.of().toHexDigits(hash)));
    }

    private byte[] nameOf(ByteString key) {
        return MarkKeys.name(bytes, row.idOffset, row.idLength, key);
    }

    private static long hash(ByteString text) {
        return IdBytes.longHash(text.toByteArray(), 0, text.size(), 0);
    }
}
