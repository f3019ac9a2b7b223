package io.starling.cluster.changes;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED32;
import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import io.starling.api.ChangeReader;
import io.starling.api.PackedMember;
import io.starling.api.PackedResults;
import io.starling.api.Varints;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import io.starling.api.v1.Result;
import io.starling.api.v1.WatchFrame;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Turns packed results without lean moves into protobuf, for callers who have not asked for them. It makes no objects. */
public final class Unpacker {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    /** All of a member's fields but its id and labels. */
    private static final int MOST_NUMBER_BYTES = 80;

    private final ChangeReader change = new ChangeReader();
    private final PackedResults results = new PackedResults();

    /** Writes them as fields of a {@link WatchFrame}. */
    public void writeResults(byte[] packed, int from, int to, long snapshot, ProtoBuffer frame) {
        for (results.open(packed, from, to); results.next(); ) {
            int result = frame.openField(WatchFrame.RESULTS_FIELD_NUMBER);
            frame.varintField(Result.NUMBER_FIELD_NUMBER, results.number());
            int start = frame.openField(Result.CHANGE_FIELD_NUMBER);
            for (change.open(packed, results.changeAt(), results.end(), snapshot); change.next(); ) {
                writeStep(frame);
            }
            if (change.count() != ChangeReader.NO_COUNT) {
                frame.varintField(Change.COUNT_FIELD_NUMBER, change.count());
            }
            frame.closeField(start);
            if (results.more()) {
                frame.varintField(Result.MORE_FIELD_NUMBER, 1);
            }
            frame.closeField(result);
        }
    }

    /** Writes a field that holds a {@link Member}, with the id of {@code named} if that has one. */
    public static void writeMember(int field, PackedMember member, PackedMember named, ProtoBuffer to) {
        int start = to.openField(field);
        to.varintField(Member.KEY_FIELD_NUMBER, member.key);
        if (named.idBytes > 0) {
            to.beginField(Member.ID_FIELD_NUMBER, named.idBytes - 1);
            to.append(named.bytes(), named.idAt + 1, named.idBytes - 1);
        }
        byte[] out = to.room(MOST_NUMBER_BYTES);
        int at = varint(out, to.size(), Member.EPOCH_FIELD_NUMBER, member.epoch());
        at = varint(out, at, Member.SEQ_FIELD_NUMBER, member.seq);
        at = fixed(out, at, Member.LON_E7_FIELD_NUMBER, WIRETYPE_FIXED32, member.lonE7);
        at = fixed(out, at, Member.LAT_E7_FIELD_NUMBER, WIRETYPE_FIXED32, member.latE7);
        at = fixed(out, at, Member.METERS_FIELD_NUMBER, WIRETYPE_FIXED64, Double.doubleToRawLongBits(member.meters));
        at = fixed(out, at, Member.REPORTED_FIELD_NUMBER, WIRETYPE_FIXED64, member.reported);
        to.endAt(varint(out, at, Member.SPEED_CLASS_FIELD_NUMBER, member.speedClass));
        int labelsAt = member.labelsAt();
        to.append(member.bytes(), labelsAt, member.stateAt + member.stateBytes - labelsAt);
        to.closeField(start);
    }

    private void writeStep(ProtoBuffer to) {
        PackedMember member = change.member();
        switch (change.step()) {
            case RESET -> {
                to.varintField(Change.RESET_FIELD_NUMBER, 1);
                to.append(change.heading());
            }
            case LEFT -> to.varintField(Change.LEFT_FIELD_NUMBER, change.key());
            case ENTERED -> writeMember(Change.ENTERED_FIELD_NUMBER, member, member, to);
            case MOVED -> writeMember(Change.MOVED_FIELD_NUMBER, member, member, to);
        }
    }

    private static int varint(byte[] out, int at, int field, long value) {
        out[at] = (byte) (field << 3 | WIRETYPE_VARINT);
        return value == 0 ? at : Varints.putWord(out, at + 1, value);
    }

    private static int fixed(byte[] out, int at, int field, int type, long value) {
        out[at] = (byte) (field << 3 | type);
        LONGS.set(out, at + 1, value);
        return value == 0 ? at : at + 1 + (type == WIRETYPE_FIXED32 ? Integer.BYTES : Long.BYTES);
    }
}
