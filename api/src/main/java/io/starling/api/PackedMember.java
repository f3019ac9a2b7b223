package io.starling.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.v1.Member;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * One member of a packed change, whose layout {@code docs/formats.md} gives. It is filled again and again. Its
 * <em>report</em> is read out, while its id and its <em>state</em>, which is its epoch and labels, stay where they lie.
 */
public final class PackedMember {
    /** What {@link #keepReport} takes. */
    public static final int KEPT_REPORT_BYTES = 33;
    /** The room that writing needs, besides the id and the state. */
    public static final int MOST_REPORT_BYTES = 48;

    // The two low bits of an item's first number. The others are the key, or for a reset one more than the count.
    static final int KIND_BITS = 2;
    static final int LEFT = 0;
    static final int ENTERED = 1;
    static final int MOVED = 2;
    static final int RESET = 3;
    // Above the key of a member that left. Only nodes send these to each other.
    static final long NAMED = 1L << (KIND_BITS + Integer.SIZE);
    static final long REPLACED = NAMED << 1;
    /** Above a reset's count: a heading follows, in the form of an id. */
    static final long HEADED = NAMED;
    // A member's flags.
    static final int SPEED_CLASS = 7;
    static final int HAS_METERS = 8;
    static final int HAS_STATE = 16;

    static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    public int key;
    public int speedClass;
    public int lonE7;
    public int latE7;
    public double meters;
    public long seq;
    public long reported;
    /** The id is a byte for its length, and then its UTF-8. A member that moved has none. */
    public int idAt;

    public int idBytes;
    /** A move without a state is <em>lean</em>: the one that its reader holds stays. */
    public int stateAt;

    public int stateBytes;
    private byte[] bytes = {};

    /** The array that holds the id and the state. */
    public byte[] bytes() {
        return bytes;
    }

    @SuppressWarnings("ReferenceEquality") // Storing a reference costs a barrier, and most often it is the same one.
    public void lieIn(byte[] source) {
        if (bytes != source) {
            bytes = source;
        }
    }

    /** Becomes another member, with neither id nor state. */
    public void clear(int otherKey) {
        key = otherKey;
        idAt = 0;
        idBytes = 0;
        stateAt = 0;
        stateBytes = 0;
    }

    /** Takes all that a later word on the same member says. That lies in the same array. */
    public void update(PackedMember later) {
        lieIn(later.bytes);
        key = later.key;
        speedClass = later.speedClass;
        lonE7 = later.lonE7;
        latE7 = later.latE7;
        meters = later.meters;
        seq = later.seq;
        reported = later.reported;
        if (later.idBytes > 0) {
            idAt = later.idAt;
            idBytes = later.idBytes;
        }
        if (later.stateBytes > 0) {
            stateAt = later.stateAt;
            stateBytes = later.stateBytes;
        }
    }

    /** Writes all but the id and the state, which must follow as promised here. Returns where it ends. */
    public int writeReport(byte[] out, int start, long snapshot, boolean withId, boolean withState) {
        int at = Varints.putWord(out, start, Integer.toUnsignedLong(key) << KIND_BITS | (withId ? ENTERED : MOVED));
        long metersBits = Double.doubleToRawLongBits(meters);
        int measured = (int) ((metersBits | -metersBits) >> 63);
        out[at] = (byte) (speedClass | (measured & HAS_METERS) | (withState ? HAS_STATE : 0));
        LONGS.set(out, at + 1, place());
        LONGS.set(out, at + 1 + Long.BYTES, metersBits);
        at = Varints.putWord(out, at + 1 + Long.BYTES + (measured & Long.BYTES), seq);
        return Varints.putWord(out, at, snapshot - reported);
    }

    /** Writes a state, and returns where it ends. The labels are encoded as the fields of a {@link Member}. */
    public static int writeState(byte[] out, int start, long epoch, byte[] labels) {
        int at = beginState(out, start, epoch, labels.length);
        System.arraycopy(labels, 0, out, at, labels.length);
        return at + labels.length;
    }

    /** Writes a state up to its labels, and returns where the caller must put those. */
    public static int beginState(byte[] out, int start, long epoch, int labelBytes) {
        return Varints.putWord(out, Varints.putWord(out, start, epoch), labelBytes);
    }

    /** Stores the report at a fixed length, and apart from any snapshot, so that the next fits in its place. */
    public void keepReport(byte[] out, int at) {
        LONGS.set(out, at, reported);
        LONGS.set(out, at + 8, seq);
        LONGS.set(out, at + 16, Double.doubleToRawLongBits(meters));
        LONGS.set(out, at + 24, place());
        out[at + 32] = (byte) speedClass;
    }

    public void readKeptReport(byte[] in, int at) {
        reported = (long) LONGS.get(in, at);
        seq = (long) LONGS.get(in, at + 8);
        meters = Double.longBitsToDouble((long) LONGS.get(in, at + 16));
        setPlace((long) LONGS.get(in, at + 24));
        speedClass = in[at + 32];
    }

    public long epoch() {
        return Varints.get(bytes, stateAt);
    }

    /** The labels go from here to the end of the state. */
    public int labelsAt() {
        return Varints.skip(bytes, Varints.skip(bytes, stateAt));
    }

    public Member.Builder toMember() {
        Member.Builder member = Member.newBuilder()
                .setKey(key)
                .setSeq(seq)
                .setLonE7(lonE7)
                .setLatE7(latE7)
                .setMeters(meters)
                .setReported(reported)
                .setSpeedClass(speedClass);
        if (idBytes > 0) {
            member.setIdBytes(ByteString.copyFrom(bytes, idAt + 1, idBytes - 1));
        }
        if (stateBytes == 0) {
            return member;
        }
        try {
            int labelsAt = labelsAt();
            return member.setEpoch(epoch()).mergeFrom(bytes, labelsAt, stateAt + stateBytes - labelsAt);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("A member's labels are malformed", e);
        }
    }

    void setPlace(long place) {
        lonE7 = (int) place;
        latE7 = (int) (place >> Integer.SIZE);
    }

    private long place() {
        return (long) latE7 << Integer.SIZE | Integer.toUnsignedLong(lonE7);
    }
}
