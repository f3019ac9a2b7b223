package io.starling.cluster.rows;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/** The {@link IdBytes#longHash} of bytes that come one after another, and need not fit the memory. */
public final class StreamHash {
    private final long length;
    private long hash;
    private long count;
    /** The last eight bytes, with the newest at the top. */
    private long word;

    public StreamHash(long length, long seed) {
        this.length = length;
        hash = IdBytes.fold(seed + length);
    }

    public void add(ByteString bytes) {
        for (ByteBuffer part : bytes.asReadOnlyByteBufferList()) {
            while (part.hasRemaining()) {
                add(part.get());
            }
        }
    }

    private void add(byte next) {
        word = word >>> Byte.SIZE | (long) next << (Long.SIZE - Byte.SIZE);
        if (++count % Long.BYTES == 0 && count < length) {
            hash = IdBytes.fold(hash ^ word);
        }
    }

    public void addVarint(long value) {
        long rest = value;
        for (; rest >>> 7 != 0; rest >>>= 7) {
            add((byte) (rest | 0x80));
        }
        add((byte) rest);
    }

    /** Once all bytes have come. */
    public long value() {
        return IdBytes.fold(IdBytes.fold(hash ^ (length < Long.BYTES ? Long.reverseBytes(word) : word)));
    }
}
