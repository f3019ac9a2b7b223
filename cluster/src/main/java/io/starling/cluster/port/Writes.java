package io.starling.cluster.port;

import com.google.protobuf.WireFormat;
import io.starling.api.Cursor;
import io.starling.api.Fields;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;

/** An encoded {@link WriteRequest}. Its writes are only counted here, so that a request that is refused costs little. */
public final class Writes {
    /** Takes the bytes of one entry, which need not be a valid write. */
    public interface Reader {
        void read(int index, byte[] bytes, int from, int to);
    }

    private final byte[] bytes;
    private final int length;
    private long number;
    private int count;

    /** Throws {@link Cursor.Broken} if the bytes do not divide into entries. */
    public Writes(byte[] bytes, int length) {
        this.bytes = bytes;
        this.length = length;
        for (Fields field = new Fields(bytes, 0, length); field.next(); ) {
            if (isEntry(field)) {
                count++;
            } else if (field.number() == WriteRequest.NUMBER_FIELD_NUMBER
                    && field.type() == WireFormat.WIRETYPE_VARINT) {
                number = field.value();
            }
        }
    }

    public static Writes of(WriteRequest request) {
        return new Writes(request.toByteArray(), request.getSerializedSize());
    }

    /** The request's number, which its reply echoes. */
    public long number() {
        return number;
    }

    public int count() {
        return count;
    }

    public void forEach(Reader reader) {
        int index = 0;
        for (Fields field = new Fields(bytes, 0, length); field.next(); ) {
            if (isEntry(field)) {
                reader.read(index++, bytes, field.start(), field.end());
            }
        }
    }

    /** Whether any write names this op, which must not be the default. */
    public boolean mentions(Write.Op op) {
        Fields write = new Fields();
        for (Fields field = new Fields(bytes, 0, length); field.next(); ) {
            if (isEntry(field) && mentions(field.inside(write), op)) {
                return true;
            }
        }
        return false;
    }

    private static boolean mentions(Fields write, Write.Op op) {
        try {
            while (write.next()) {
                if (write.number() == Write.OP_FIELD_NUMBER && (int) write.value() == op.getNumber()) {
                    return true;
                }
            }
            return false;
        } catch (Cursor.Broken invalid) {
            return false; // The entry will be refused by itself.
        }
    }

    private static boolean isEntry(Fields field) {
        return field.number() == WriteRequest.WRITES_FIELD_NUMBER
                && field.type() == WireFormat.WIRETYPE_LENGTH_DELIMITED;
    }
}
