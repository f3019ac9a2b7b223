package io.starling.server.api.json;

import io.starling.api.PackedMember;
import it.unimi.dsi.fastutil.Hash;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Turns members into JSON as they arrive, all but their age. A large result is then nearly written by the time that it is
 * whole, and a line that repeats a result costs little more than a copy.
 *
 * <p>A ready member is one array: a head for comparing it, its id, and its JSON.
 */
public final class ReadyMembers {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final byte[] NO_BYTES = {};

    private static final int REPORTED = 0;

    /** The place follows it. */
    private static final int METERS = 8;

    private static final int LABELS_START = 24;
    private static final int LABELS_END = 28;
    private static final int EPOCH = 32;
    private static final int FLAG = 40;
    private static final int ID_LENGTH = 41;
    private static final int ID = 42;

    /** The order of a nearest result: by distance or cost by road, then by the id's UTF-8 bytes. */
    public static final Comparator<byte[]> RANK = (one, other) -> {
        // Distances are not negative, so their bits have their order.
        int nearer = Long.compare((long) LONG.get(one, METERS), (long) LONG.get(other, METERS));
        return nearer != 0 ? nearer : Arrays.compareUnsigned(one, ID, idEnd(one), other, ID, idEnd(other));
    };

    /** Takes members with one id for equal. */
    public static final Hash.Strategy<byte[]> BY_ID = new Hash.Strategy<>() {
        @Override
        public int hashCode(byte[] member) {
            long hash = 0;
            int at = ID;
            for (; at <= idEnd(member) - Long.BYTES; at += Long.BYTES) {
                hash = Long.rotateLeft((hash ^ (long) LONG.get(member, at)) * 0x9E3779B97F4A7C15L, 29);
            }
            for (; at < idEnd(member); at++) {
                hash = 257 * hash + member[at];
            }
            return Long.hashCode(hash);
        }

        @Override
        public boolean equals(byte @Nullable [] one, byte @Nullable [] other) {
            return one != null && other != null && Arrays.equals(one, ID, idEnd(one), other, ID, idEnd(other));
        }
    };

    private final ByteBuilder made = new ByteBuilder();
    private final MemberFields fields = new MemberFields();

    /** Keeps no hold on the array that the last member lay in. */
    public void letGo() {
        fields.read(NO_BYTES, 0, 0);
    }

    public byte[] entered(PackedMember member, boolean measured) {
        fields.read(member);
        return make(member.bytes(), fields.idStart, fields.idEnd, null, measured);
    }

    public byte[] moved(byte[] before, PackedMember member, boolean measured) {
        fields.epoch = (long) LONG.get(before, EPOCH);
        fields.read(member);
        return make(before, ID, idEnd(before), member.stateBytes == 0 ? before : null, measured);
    }

    /** With look-ahead, a new speed or heading changes the distance, and so perhaps the order, in the same place. */
    public static boolean samePlaceAndLabels(byte[] one, byte[] other) {
        return Arrays.equals(one, METERS, LABELS_START, other, METERS, LABELS_START)
                && Arrays.equals(
                        one,
                        (int) INT.get(one, LABELS_START),
                        (int) INT.get(one, LABELS_END),
                        other,
                        (int) INT.get(other, LABELS_START),
                        (int) INT.get(other, LABELS_END));
    }

    /** One bit that its holder may use. It is set at first. */
    public static boolean flag(byte[] member) {
        return member[FLAG] != 0;
    }

    public static void clearFlag(byte[] member) {
        member[FLAG] = 0;
    }

    public static void write(byte[] member, long snapshot, ByteBuilder out) {
        MemberJson.age((long) LONG.get(member, REPORTED), snapshot, out.add(member, idEnd(member), member.length));
    }

    public static void writeId(byte[] member, ByteBuilder out) {
        out.quoted(member, ID, idEnd(member));
    }

    private static int idEnd(byte[] member) {
        return ID + member[ID_LENGTH];
    }

    /** @param sameLabels a ready member whose labels it keeps, after a lean move */
    private byte[] make(byte[] id, int idStart, int idEnd, byte @Nullable [] sameLabels, boolean measured) {
        made.clear()
                .fixed64(fields.reported)
                .fixed64(Double.doubleToRawLongBits(fields.rank + 0.0))
                .fixed64((long) fields.lonE7 << Integer.SIZE | Integer.toUnsignedLong(fields.latE7))
                .fixed64(0)
                .fixed64(fields.epoch)
                .add(1)
                .add(idEnd - idStart)
                .add(id, idStart, idEnd);
        MemberJson.id(id, idStart, idEnd, made);
        MemberJson.report(fields, measured, made);
        INT.set(made.array(), LABELS_START, made.size());
        if (sameLabels == null) {
            MemberJson.labels(fields, made);
        } else {
            made.add(sameLabels, (int) INT.get(sameLabels, LABELS_START), (int) INT.get(sameLabels, LABELS_END));
        }
        INT.set(made.array(), LABELS_END, made.size());
        MemberJson.upToAge(fields, made);
        return made.toArray();
    }
}
