package io.starling.cluster.events;

import io.starling.cluster.shards.Shards;
import io.starling.model.BadInput;
import io.starling.model.ClusterId;
import io.starling.model.SpacePrefix;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * Writes and reads the cursors of one channel. Users keep them, so the layout is a stored format: in base64url, the
 * layout's number (1 byte), the cluster (8), the channel's CRC32C (4), the snapshot (8), shard (1) and ordinal (4), and a
 * CRC32C of all that. Layout 2 is for a reader that does without missing events: before the last CRC32C, it has the
 * snapshot up to which it does (8) and a zero. One thread may use it at a time.
 */
final class Cursors {
    private static final byte LAYOUT = 1;
    private static final byte EXCUSING_LAYOUT = 2;
    private static final int CLUSTER = 1;
    private static final int CHANNEL = 9;
    private static final int SNAPSHOT = 13;
    private static final int SHARD = 21;
    private static final int ORDINAL = 22;
    private static final int EXCUSED = 26;
    private static final int BYTES = 30;
    private static final int EXCUSING_BYTES = 39;

    private final ByteBuffer raw;
    private final byte[] text;

    /** What a cursor says. */
    record Parsed(long cluster, Position position, long excusedThrough) {
        /** Why it means nothing in this cluster, if so. */
        Optional<String> foreignTo(long own) {
            return cluster == own
                    ? Optional.empty()
                    : Optional.of("the cursor is of the cluster " + ClusterId.text(cluster) + ", but this is "
                            + ClusterId.text(own) + "; read without a cursor to begin at its oldest event");
        }
    }

    Cursors(long cluster, String channel) {
        this(cluster, channel, 0);
    }

    /** Takes the snapshot up to which the reader does without missing events, or 0. */
    Cursors(long cluster, String channel, long excusedThrough) {
        raw = excusedThrough == 0
                ? ByteBuffer.allocate(BYTES).put(0, LAYOUT)
                : ByteBuffer.allocate(EXCUSING_BYTES).put(0, EXCUSING_LAYOUT).putLong(EXCUSED, excusedThrough);
        text = new byte[raw.limit() / 3 * 4];
        raw.putLong(CLUSTER, cluster).putInt(CHANNEL, hash(channel));
    }

    static Parsed parse(String cursor, String channel) {
        ByteBuffer raw = ByteBuffer.wrap(decode(cursor));
        boolean excuses = raw.limit() == EXCUSING_BYTES;
        int checked = raw.limit() - Integer.BYTES;
        if ((raw.limit() != BYTES && !excuses)
                || raw.get(0) != (excuses ? EXCUSING_LAYOUT : LAYOUT)
                || raw.getInt(checked) != check(raw.array(), checked)
                || Byte.toUnsignedInt(raw.get(SHARD)) > Shards.COUNT
                || raw.getLong(SNAPSHOT) < (raw.get(SHARD) == Shards.COUNT ? 0 : 1)
                || raw.getInt(ORDINAL) + 1 <= 0) {
            throw BadInput.of("%s is no cursor; copy one whole from an event or a progress", BadInput.quote(cursor));
        }
        if (raw.getInt(CHANNEL) != hash(channel)) {
            throw BadInput.of(
                    "the cursor is of another channel than %s, or of another space, such as a deleted one of this name; read without a cursor to begin anew",
                    BadInput.quote(SpacePrefix.plain(channel)));
        }
        return new Parsed(
                raw.getLong(CLUSTER),
                new Position(raw.getLong(SNAPSHOT), raw.get(SHARD), raw.getInt(ORDINAL)),
                excuses ? raw.getLong(EXCUSED) : 0);
    }

    String text(Position position) {
        return new String(ascii(position.snapshot(), position.shard(), position.ordinal()), StandardCharsets.US_ASCII);
    }

    /** The array is valid until the next call. */
    byte[] ascii(long snapshot, int shard, int ordinal) {
        raw.putLong(SNAPSHOT, snapshot).put(SHARD, (byte) shard).putInt(ORDINAL, ordinal);
        int checked = raw.limit() - Integer.BYTES;
        raw.putInt(checked, check(raw.array(), checked));
        Base64.getUrlEncoder().encode(raw.array(), text);
        return text;
    }

    private static byte[] decode(String cursor) {
        try {
            return Base64.getUrlDecoder().decode(cursor);
        } catch (IllegalArgumentException broken) {
            return new byte[0];
        }
    }

    private static int hash(String channel) {
        byte[] bytes = channel.getBytes(StandardCharsets.UTF_8);
        return check(bytes, bytes.length);
    }

    private static int check(byte[] bytes, int length) {
        var crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}
