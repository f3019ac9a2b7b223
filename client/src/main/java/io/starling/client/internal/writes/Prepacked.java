package io.starling.client.internal.writes;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.starling.api.Varints;
import io.starling.api.rows.RunWriter;
import io.starling.api.rows.Sheet;
import io.starling.api.v1.WriteRequest;
import io.starling.client.internal.transport.Slices;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one call, encoded on the caller's thread, which still has them in its cache. A client has any number of callers,
 * but one thread that sends.
 */
final class Prepacked {
    /** Lends the memory for them. Any thread may call it. */
    static final class Pool {
        private static final int MOST_SPARE_BYTES = 8 << 20;
        private static final int MOST_SPARE_WRITERS = 16;

        // The last of each is the likeliest to be in the processor's cache.
        private final ArrayDeque<RunWriter> writers = new ArrayDeque<>(0);
        private final ArrayDeque<byte[]> arrays = new ArrayDeque<>(0);
        private int spareBytes;

        Prepacked pack(Sheet rows) {
            RunWriter writer = takeWriter().encode(rows);
            int bytes = fieldBytes(writer);
            byte[] spare = takeArray();
            boolean fits = spare != null && spare.length >= bytes && spare.length <= 2 * bytes;
            byte[] field = spare != null && fits ? spare : new byte[bytes + bytes / 8];
            var packed = new Prepacked(this, field, writeField(writer, field));
            give(writer);
            return packed;
        }

        private synchronized RunWriter takeWriter() {
            return writers.isEmpty() ? new RunWriter() : writers.removeLast();
        }

        private synchronized void give(RunWriter writer) {
            if (writers.size() < MOST_SPARE_WRITERS) {
                writers.addLast(writer);
            }
        }

        private synchronized byte @Nullable [] takeArray() {
            byte[] spare = arrays.pollLast();
            spareBytes -= spare == null ? 0 : spare.length;
            return spare;
        }

        private synchronized void give(byte[] array) {
            if (spareBytes + array.length <= MOST_SPARE_BYTES) {
                spareBytes += array.length;
                arrays.addLast(array);
            }
        }
    }

    private final Pool pool;
    private final byte[] field;
    private final int length;
    private final List<Slices> messages = new ArrayList<>(1);

    private Prepacked(Pool pool, byte[] field, int length) {
        this.pool = pool;
        this.field = field;
        this.length = length;
    }

    /** The size of the request's field with the rows that the writer has encoded. */
    static int fieldBytes(RunWriter rows) {
        return 1 + CodedOutputStream.computeUInt32SizeNoTag(rows.wholeBytes()) + rows.wholeBytes();
    }

    /** Returns where it ends. */
    static int writeField(RunWriter rows, byte[] field) {
        field[0] = WriteRequest.PACKED_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
        return rows.writeWhole(field, Varints.put(field, 1, rows.wholeBytes()));
    }

    int memoryBytes() {
        return field.length;
    }

    void addTo(Slices message) {
        message.add(field, 0, length);
        messages.add(message);
    }

    /** gRPC mostly copies a message at once. If it has yet to, the array must not change. */
    void release() {
        if (messages.stream().allMatch(message -> message.available() == 0)) {
            pool.give(field);
        }
    }
}
