package io.starling.cluster.writes;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.starling.api.Varints;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteDetail;
import io.starling.api.v1.WriteReply;
import io.starling.cluster.port.Writes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** A {@link WriteReply} whose outcomes and snapshots are written in place, in any order. */
final class EncodedReply {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int MOST_HEADER_BYTES = 6;
    /** Room for the request's number, which is all that a usual reply has besides. */
    private static final int USUAL_REST_BYTES = 11;

    private final WriteReply.Builder rest;
    private final byte[] bytes;
    private final int outcomesAt;
    private final int snapshotsAt;
    private final int restAt;
    private final List<WriteDetail> details = new ArrayList<>(0);

    EncodedReply(Writes request) {
        int count = request.count();
        rest = WriteReply.newBuilder().setNumber(request.number());
        bytes = new byte[2 * MOST_HEADER_BYTES + count * (1 + Long.BYTES) + USUAL_REST_BYTES];
        outcomesAt = beginPacked(0, WriteReply.OUTCOMES_FIELD_NUMBER, count);
        snapshotsAt = beginPacked(outcomesAt + count, WriteReply.SNAPSHOTS_FIELD_NUMBER, count * Long.BYTES);
        restAt = snapshotsAt + count * Long.BYTES;
    }

    /** The reply to a request that was not let in. Its writes are not looked at, so that a refusal costs little. */
    static ByteString refusal(Writes request, String reason, int retryAfterMs) {
        var refusal = new EncodedReply(request);
        for (int index = 0; index < request.count(); index++) {
            refusal.set(index, Outcome.REFUSED_VALUE, 0);
        }
        refusal.setFailure(reason, retryAfterMs);
        return refusal.finish();
    }

    /** Every outcome's number takes one byte. */
    void set(int index, int outcome, long snapshot) {
        bytes[outcomesAt + index] = (byte) outcome;
        LONG.set(bytes, snapshotsAt + index * Long.BYTES, snapshot);
    }

    void add(WriteDetail.Builder detail) {
        details.add(detail.build());
    }

    void setFailure(String reason, int retryAfterMs) {
        rest.setReason(reason).setRetryAfterMs(retryAfterMs);
    }

    ByteString finish() {
        details.sort(Comparator.comparingInt(WriteDetail::getIndex));
        byte[] encoded = rest.addAllDetails(details).build().toByteArray();
        int length = restAt + encoded.length;
        byte[] whole = length <= bytes.length ? bytes : Arrays.copyOf(bytes, length);
        System.arraycopy(encoded, 0, whole, restAt, encoded.length);
        return UnsafeByteOperations.unsafeWrap(whole, 0, length);
    }

    private int beginPacked(int at, int field, int length) {
        bytes[at] = (byte) (field << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED);
        return Varints.put(bytes, at + 1, length);
    }
}
