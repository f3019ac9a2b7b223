package io.starling.cluster.writes;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.starling.api.Varints;
import io.starling.api.rows.WriteRows;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteDetail;
import io.starling.api.v1.WriteReply;
import io.starling.cluster.port.Copies;
import io.starling.cluster.port.Writes;
import io.starling.cluster.rows.GrowthLimit;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A {@link WriteReply} whose outcomes and snapshots are written in place, in any order, once they differ. */
public final class EncodedReply {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int MOST_HEADER_BYTES = 6;

    /** Room for the request's number, the time and the credit, which is all that a usual reply has besides. */
    private static final int USUAL_REST_BYTES = 27;

    private final int count;
    private final boolean brief;
    private final boolean packed;
    private final Copies copies;
    private final LongSupplier time;
    private final WriteReply.Builder rest;
    private final List<WriteDetail> details = new ArrayList<>(0);

    /** Of the failures that are no lack of room. The longer wait for room tells a sender that nothing is missed. */
    private int passingRetryMs;

    // What every write has, until the lists are laid out.
    private int commonOutcome;
    private long commonSnapshot;
    private boolean anySet;

    private byte @Nullable [] lists;
    private int outcomesAt;
    private int snapshotsAt;

    /** @param stampTime gives the time for the reply, if the request wants it */
    EncodedReply(Writes request, LongSupplier stampTime) {
        time = request.wantsTime() ? stampTime : () -> 0;
        copies = request.copies();
        count = request.count();
        brief = request.wantsBriefReply();
        packed = request.isPacked();
        boolean greets = count == 0 && request.wantsTime();
        rest = WriteReply.newBuilder()
                .setNumber(request.number())
                .setPacking(greets ? WriteRows.PACKING : 0)
                .setTakesNotLive(greets);
    }

    /** The reply to a request that was not let in. Its writes are not checked, so that a refusal costs little. */
    public static ByteString refusal(Writes request, LongSupplier stampTime, String reason, int retryAfterMs) {
        var refusal = new EncodedReply(request, stampTime);
        refusal.setAll(Outcome.REFUSED_VALUE, 0);
        refusal.setFailure(reason, retryAfterMs);
        return refusal.finish();
    }

    int count() {
        return count;
    }

    void setAll(int outcome, long snapshot) {
        commonOutcome = outcome;
        commonSnapshot = snapshot;
        lists = null;
    }

    /** For one piece after another. Returns false, and changes nothing, if any write has had another outcome. */
    boolean trySetAll(int outcome, long snapshot) {
        boolean alike = lists == null && (!anySet || (outcome == commonOutcome && snapshot == commonSnapshot));
        if (alike) {
            anySet = true;
            setAll(outcome, snapshot);
        }
        return alike;
    }

    EncodedReply granting(long creditNanos) {
        rest.setCreditMs((int) (creditNanos / 1_000_000)).setTakesNames(true);
        return this;
    }

    /** Every outcome's number takes one byte. */
    void set(int index, int outcome, long snapshot) {
        byte[] bytes = lists();
        bytes[outcomesAt + index] = (byte) outcome;
        LONG.set(bytes, snapshotsAt + index * Long.BYTES, snapshot);
    }

    void add(WriteDetail.Builder detail) {
        details.add(detail.build());
    }

    void setFailure(String reason, int retryAfterMs) {
        passingRetryMs =
                retryAfterMs < GrowthLimit.RETRY_AFTER_MS ? Math.max(passingRetryMs, retryAfterMs) : passingRetryMs;
        setConsequence(reason, retryAfterMs);
    }

    /** For a write that fails only since an earlier one of its object has. */
    void setConsequence(String reason, int retryAfterMs) {
        if (retryAfterMs >= rest.getRetryAfterMs()) {
            rest.setReason(reason).setRetryAfterMs(retryAfterMs);
        }
    }

    void noteLaterMayFit(boolean may) {
        rest.setLaterMayFit(may || rest.getLaterMayFit());
    }

    /** This node's copy of the writes applies at no later snapshot. */
    void setUntil(long snapshot) {
        rest.setUntil(Math.max(rest.getUntil(), snapshot));
    }

    ByteString finish() {
        rest.setTime(time.getAsLong());
        if (passingRetryMs != 0) {
            rest.setRetryAfterMs(passingRetryMs);
        }
        if (rest.getRetryAfterMs() != 0 && copies == Copies.ALL) {
            allowForOtherCopies();
        }
        if (brief && lists == null && commonOutcome == Outcome.APPLIED_VALUE) {
            return rest.setAllAppliedAt(commonSnapshot).build().toByteString();
        }
        details.sort(Comparator.comparingInt(WriteDetail::getIndex));
        rest.addAllDetails(details);
        if (packed) {
            return grouped();
        }
        byte[] encoded = rest.build().toByteArray();
        byte[] bytes = lists();
        int restAt = snapshotsAt + count * Long.BYTES;
        int length = restAt + encoded.length;
        byte[] whole = length <= bytes.length ? bytes : Arrays.copyOf(bytes, length);
        System.arraycopy(encoded, 0, whole, restAt, encoded.length);
        return UnsafeByteOperations.unsafeWrap(whole, 0, length);
    }

    private ByteString grouped() {
        byte[] bytes = lists();
        for (int from = 0, to = 0; from < count; from = to) {
            long snapshot = snapshotOf(bytes, from);
            while (to < count
                    && bytes[outcomesAt + to] == bytes[outcomesAt + from]
                    && snapshotOf(bytes, to) == snapshot) {
                to++;
            }
            rest.addOutcomesValue(bytes[outcomesAt + from])
                    .addSnapshots(snapshot)
                    .addRepeats(to - from);
        }
        return rest.build().toByteString();
    }

    private long snapshotOf(byte[] bytes, int index) {
        return (long) LONG.get(bytes, snapshotsAt + index * Long.BYTES);
    }

    /** Another copy of a write that failed here may have applied, or may do so at any time. */
    private void allowForOtherCopies() {
        byte[] bytes = lists();
        for (int index = 0; index < count; index++) {
            int outcome = bytes[outcomesAt + index];
            if (outcome == Outcome.REFUSED_VALUE || outcome == Outcome.UNKNOWN_VALUE) {
                bytes[outcomesAt + index] = Outcome.UNKNOWN_VALUE;
                rest.clearUntil();
            }
        }
    }

    private byte[] lists() {
        if (lists == null) {
            byte[] bytes = new byte[2 * MOST_HEADER_BYTES + count * (1 + Long.BYTES) + USUAL_REST_BYTES];
            outcomesAt = beginPacked(bytes, 0, WriteReply.OUTCOMES_FIELD_NUMBER, count);
            snapshotsAt = beginPacked(bytes, outcomesAt + count, WriteReply.SNAPSHOTS_FIELD_NUMBER, count * Long.BYTES);
            Arrays.fill(bytes, outcomesAt, outcomesAt + count, (byte) commonOutcome);
            for (int index = 0; index < count; index++) {
                LONG.set(bytes, snapshotsAt + index * Long.BYTES, commonSnapshot);
            }
            lists = bytes;
        }
        return lists;
    }

    private static int beginPacked(byte[] bytes, int at, int field, int length) {
        bytes[at] = (byte) (field << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED);
        return Varints.put(bytes, at + 1, length);
    }
}
