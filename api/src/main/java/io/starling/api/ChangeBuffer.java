package io.starling.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.starling.api.v1.Center;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import java.util.Arrays;

/** Writes one packed change after another. */
public final class ChangeBuffer {
    private static final byte[] EMPTY = {};
    private static final int MOST_STATE_HEAD_BYTES = 20;

    private byte[] bytes = EMPTY;
    private int size;
    private long snapshot;

    /** Packs a change that holds at the snapshot. None of its moves is lean. */
    public static ChangeBuffer of(Change change, long snapshot) {
        var packed = new ChangeBuffer();
        packed.begin(snapshot, 0);
        if (change.getReset()) {
            packed.reset(
                    change.hasCount() ? change.getCount() : ChangeReader.NO_COUNT,
                    change.hasCenter() ? heading(change.getCenter()) : heading(change.getMap(), change.getOffRoad()));
        }
        change.getLeftList().forEach(packed::left);
        change.getEnteredList().forEach(member -> packed.add(member, true));
        change.getMovedList().forEach(member -> packed.add(member, false));
        return packed;
    }

    /** The {@linkplain ChangeReader#heading heading} of a result by road. */
    public static ByteString heading(String map, boolean offRoad) {
        return Change.newBuilder().setMap(map).setOffRoad(offRoad).build().toByteString();
    }

    /** That of a result with {@code of}. */
    public static ByteString heading(Center center) {
        return Change.newBuilder().setCenter(center).build().toByteString();
    }

    public byte[] array() {
        return bytes;
    }

    public int size() {
        return size;
    }

    /** Starts an empty change that holds at the snapshot. The array is freed if it is larger than {@code keptBytes}. */
    public void begin(long changeSnapshot, int keptBytes) {
        snapshot = changeSnapshot;
        size = 0;
        if (bytes.length > keptBytes) {
            bytes = EMPTY;
        }
    }

    /** It must come first. */
    public void reset() {
        count(ChangeReader.NO_COUNT);
    }

    /** The whole result of a query that counts. */
    public void count(int count) {
        head(count + 1, PackedMember.RESET);
    }

    /** A reset with a count or {@link ChangeReader#NO_COUNT}, and a heading of under 256 bytes. */
    public void reset(int count, ByteString heading) {
        head(count + 1, PackedMember.RESET | (heading.isEmpty() ? 0 : PackedMember.HEADED));
        if (!heading.isEmpty()) {
            reserve(1 + heading.size());
            bytes[size] = (byte) heading.size();
            heading.copyTo(bytes, size + 1);
            size += 1 + heading.size();
        }
    }

    /** Adds a member that has a state, with one more label, which is a field of a {@link Member} that holds a double. */
    public void add(PackedMember member, int field, double value) {
        int labelsAt = member.labelsAt();
        int labelBytes = member.stateAt + member.stateBytes - labelsAt;
        int tag = field << 3 | WireFormat.WIRETYPE_FIXED64;
        int moreBytes = CodedOutputStream.computeDoubleSize(field, value);
        int at = addReport(member, member.idBytes > 0, true, member.idBytes + labelBytes + moreBytes);
        System.arraycopy(member.bytes(), member.idAt, bytes, at, member.idBytes);
        at = PackedMember.beginState(bytes, at + member.idBytes, member.epoch(), labelBytes + moreBytes);
        System.arraycopy(member.bytes(), labelsAt, bytes, at, labelBytes);
        at = Varints.putWord(bytes, at + labelBytes, tag);
        PackedMember.LONGS.set(bytes, at, Double.doubleToRawLongBits(value));
        size = at + Double.BYTES;
    }

    public void left(int key) {
        head(key, PackedMember.LEFT);
    }

    /**
     * The key of a member that is <em>replaced</em> may enter in the same change. Such members come first, and no client
     * may get them in this form.
     */
    public void left(int key, boolean replaced) {
        left(key, replaced, EMPTY, 0, 0);
    }

    /** The same with the member's id, unless that has no bytes. It begins with its length. No client may get one. */
    public void left(int key, boolean replaced, byte[] id, int idAt, int idBytes) {
        head(key, PackedMember.LEFT | (replaced ? PackedMember.REPLACED : 0) | (idBytes > 0 ? PackedMember.NAMED : 0));
        append(id, idAt, idBytes, snapshot);
    }

    /** With an id it enters, and else it moves. */
    public void add(PackedMember member) {
        int at = addReport(member, member.idBytes > 0, member.stateBytes > 0, member.idBytes + member.stateBytes);
        System.arraycopy(member.bytes(), member.idAt, bytes, at, member.idBytes);
        System.arraycopy(member.bytes(), member.stateAt, bytes, at + member.idBytes, member.stateBytes);
        size = at + member.idBytes + member.stateBytes;
    }

    /**
     * Starts a member, and returns where in the {@link #array} the caller must write its id and state. It then says where
     * they {@link #endAt end}.
     *
     * @param moreBytes the most that the id and the labels take
     */
    public int addReport(PackedMember member, boolean withId, boolean withState, int moreBytes) {
        reserve(PackedMember.MOST_REPORT_BYTES + MOST_STATE_HEAD_BYTES + moreBytes);
        return member.writeReport(bytes, size, snapshot, withId, withState);
    }

    public void endAt(int end) {
        size = end;
    }

    /** Adds the items of a change that was written for this snapshot or another. */
    public void append(byte[] change, int offset, int length, long writtenAt) {
        if (writtenAt == snapshot) {
            reserve(length);
            System.arraycopy(change, offset, bytes, size, length);
            size += length;
            return;
        }
        appendRest(new ChangeReader().open(change, offset, offset + length, writtenAt), true);
    }

    /** Adds the items that the reader has yet to come to. */
    public void appendRest(ChangeReader reader, boolean withLeaversIds) {
        while (reader.next()) {
            PackedMember member = reader.member();
            switch (reader.step()) {
                case RESET -> reset(reader.count(), reader.heading());
                case LEFT ->
                    left(
                            reader.key(),
                            reader.isReplaced(),
                            member.bytes(),
                            member.idAt,
                            withLeaversIds ? member.idBytes : 0);
                case ENTERED, MOVED -> add(member);
            }
        }
    }

    private void add(Member source, boolean enters) {
        var member = new PackedMember();
        member.key = source.getKey();
        member.speedClass = source.getSpeedClass();
        member.lonE7 = source.getLonE7();
        member.latE7 = source.getLatE7();
        member.meters = source.getMeters();
        member.seq = source.getSeq();
        member.reported = source.getReported();
        ByteString id = source.getIdBytes();
        var state = Member.newBuilder().addAllTags(source.getTagsList()).addAllMarks(source.getMarksList());
        if (source.hasFields()) {
            state.setFields(source.getFields());
        }
        if (source.hasSpeed()) {
            state.setSpeed(source.getSpeed());
        }
        if (source.hasHeading()) {
            state.setHeading(source.getHeading());
        }
        if (source.hasRoadSeconds()) {
            state.setRoadSeconds(source.getRoadSeconds());
        }
        if (source.hasRoadMeters()) {
            state.setRoadMeters(source.getRoadMeters());
        }
        byte[] labels = state.build().toByteArray();
        int at = addReport(member, enters, true, 1 + id.size() + labels.length);
        if (enters) {
            bytes[at] = (byte) id.size();
            id.copyTo(bytes, at + 1);
            at += 1 + id.size();
        }
        size = PackedMember.writeState(bytes, at, source.getEpoch(), labels);
    }

    private void head(int number, long kind) {
        reserve(Long.BYTES);
        size = Varints.putWord(bytes, size, Integer.toUnsignedLong(number) << PackedMember.KIND_BITS | kind);
    }

    private void reserve(int length) {
        if (bytes.length - size < length) {
            bytes = Arrays.copyOf(bytes, Math.max(size + length, 2 * bytes.length));
        }
    }
}
