package io.starling.client.internal.watches;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.starling.api.Varints;
import io.starling.api.v1.Watch;
import io.starling.api.v1.WatchOp;
import io.starling.api.v1.WatchRequest;
import io.starling.client.internal.transport.Slices;
import java.util.Arrays;

/** The next {@link WatchRequest} of a stream. Encoded requests, one after another, are one with all their operations. */
final class WatchOps {
    static final int REQUEST_BYTES = 256 << 10;

    /** Two tags and two lengths. */
    private static final int MOST_EXTRA_BYTES = 12;

    private byte[] bytes =
            WatchRequest.newBuilder().setEager(true).setPacked(true).build().toByteArray();
    private int size = bytes.length;

    int size() {
        return size;
    }

    void add(WatchOp.Builder op) {
        byte[] request = WatchRequest.newBuilder().addOps(op).build().toByteArray();
        ensure(request.length);
        append(request);
    }

    /** Takes an encoded {@link Watch}, and one with only the fields that tell of the result which is held. */
    void addWatch(byte[] watch, Watch held) {
        int length = watch.length + held.getSerializedSize();
        ensure(length + MOST_EXTRA_BYTES);
        begin(WatchRequest.OPS_FIELD_NUMBER, 1 + CodedOutputStream.computeUInt32SizeNoTag(length) + length);
        begin(WatchOp.WATCH_FIELD_NUMBER, length);
        append(watch);
        if (length > watch.length) {
            append(held.toByteArray());
        }
    }

    Slices take() {
        Slices request = Slices.of(Arrays.copyOf(bytes, size));
        size = 0;
        if (bytes.length > 2 * REQUEST_BYTES) {
            bytes = new byte[0];
        }
        return request;
    }

    private void begin(int field, int length) {
        bytes[size++] = (byte) (field << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED);
        size = Varints.put(bytes, size, length);
    }

    private void append(byte[] more) {
        System.arraycopy(more, 0, bytes, size, more.length);
        size += more.length;
    }

    private void ensure(int more) {
        if (size + more > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(size + more, 2 * bytes.length));
        }
    }
}
