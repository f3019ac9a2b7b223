package io.starling.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import java.util.function.IntFunction;

/** A cursor over a packed change, which copies nothing. It throws {@link Cursor.Broken} if an item passes the end. */
public final class ChangeReader {
    public static final int NO_COUNT = -1;

    /** In the order of their codes. */
    public enum Step {
        LEFT,
        ENTERED,
        MOVED,
        RESET
    }

    private static final Step[] STEPS = Step.values();
    private static final int KIND_MASK = (1 << PackedMember.KIND_BITS) - 1;

    private final PackedMember member = new PackedMember();
    private long snapshot;
    private int at;
    private int end;
    private int kind;
    private int count;
    private boolean replaced;

    /** Whether the change applies to an empty result. */
    public static boolean isReset(byte[] change, int offset, int length) {
        return length > 0 && (change[offset] & KIND_MASK) == PackedMember.RESET;
    }

    /** How many of its first bytes say so. */
    public static int resetBytes(byte[] change, int offset, int length) {
        if (!isReset(change, offset, length)) {
            return 0;
        }
        int end = Varints.skip(change, offset);
        boolean headed = (Varints.get(change, offset) & PackedMember.HEADED) != 0;
        return end - offset + (headed ? 1 + Byte.toUnsignedInt(change[end]) : 0);
    }

    /** Whether any of its members is {@linkplain ChangeBuffer#left(int, boolean) replaced}. */
    public static boolean replacesAny(byte[] change, int offset, int length) {
        return length > 0
                && (change[offset] & KIND_MASK) == PackedMember.LEFT
                && (Varints.get(change, offset) & PackedMember.REPLACED) != 0;
    }

    /** The key of the member that it begins with, or anything if there is none. */
    public static int firstKey(byte[] change, int from, int to) {
        return from == to ? 0 : (int) (Varints.get(change, from) >>> PackedMember.KIND_BITS);
    }

    /** The snapshot is the one at which the change holds. */
    public ChangeReader open(byte[] source, int from, int to, long changeSnapshot) {
        member.lieIn(source);
        snapshot = changeSnapshot;
        at = from;
        end = to;
        count = NO_COUNT;
        return this;
    }

    /** A reset comes before the members. */
    public boolean next() {
        if (at == end) {
            return false;
        }
        byte[] in = member.bytes();
        long head = varint(in);
        kind = (int) head & KIND_MASK;
        member.key = (int) (head >>> PackedMember.KIND_BITS);
        replaced = (head & PackedMember.REPLACED) != 0;
        if (kind == PackedMember.RESET) {
            count = member.key - 1;
            readId(in, (head & PackedMember.HEADED) != 0);
        } else if (kind != PackedMember.LEFT) {
            readMember(in);
        } else {
            readId(in, (head & PackedMember.NAMED) != 0);
        }
        if (at > end) {
            throw new Cursor.Broken("a change ends in the middle of a member");
        }
        return true;
    }

    public Step step() {
        return STEPS[kind];
    }

    public int key() {
        return member.key;
    }

    /** Whether the step is that of a member who left, and whose key may enter later in the change. */
    public boolean isReplaced() {
        return replaced;
    }

    /** The step's member, until the next. One that left has only its key, and between nodes perhaps its id. */
    public PackedMember member() {
        return member;
    }

    /** After the first step: the result of a query that counts, or else {@link #NO_COUNT}. */
    public int count() {
        return count;
    }

    /** At a reset: what it says of the whole result, encoded as fields of a {@link Change}. Most have none. */
    public ByteString heading() {
        return member.idBytes == 0
                ? ByteString.EMPTY
                : ByteString.copyFrom(member.bytes(), member.idAt + 1, member.idBytes - 1);
    }

    /** Returns a change with only the fields of a {@link #heading}. */
    public static Change parseHeading(ByteString heading) {
        try {
            return heading.isEmpty() ? Change.getDefaultInstance() : Change.parseFrom(heading);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("A result's heading is malformed", e);
        }
    }

    /** Where the present step ends. */
    public int position() {
        return at;
    }

    /** Decodes the rest, slowly. Lean moves get their epoch and labels from the result that the change applies to. */
    public Change toChange(IntFunction<Member> held) {
        Change.Builder change = Change.newBuilder();
        while (next()) {
            switch (step()) {
                case RESET -> change.setReset(true).mergeFrom(parseHeading(heading()));
                case LEFT -> change.addLeft(key());
                case ENTERED -> change.addEntered(member.toMember());
                case MOVED ->
                    change.addMoved(member.stateBytes > 0 ? member.toMember() : withStateOf(held.apply(key())));
            }
        }
        return (count == NO_COUNT ? change : change.setCount(count)).build();
    }

    int kind() {
        return kind;
    }

    private Member.Builder withStateOf(Member before) {
        return member.toMember()
                .setEpoch(before.getEpoch())
                .addAllTags(before.getTagsList())
                .addAllMarks(before.getMarksList());
    }

    private void readMember(byte[] in) {
        int flags = in[at];
        member.speedClass = flags & PackedMember.SPEED_CLASS;
        member.setPlace((long) PackedMember.LONGS.get(in, at + 1));
        at += 1 + Long.BYTES;
        member.meters = 0;
        if ((flags & PackedMember.HAS_METERS) != 0) {
            member.meters = Double.longBitsToDouble((long) PackedMember.LONGS.get(in, at));
            at += Long.BYTES;
        }
        member.seq = varint(in);
        member.reported = snapshot - varint(in);
        readId(in, kind == PackedMember.ENTERED);
        member.stateAt = at;
        if ((flags & PackedMember.HAS_STATE) != 0) {
            varint(in);
            int labelBytes = (int) varint(in);
            at += labelBytes;
        }
        member.stateBytes = at - member.stateAt;
    }

    private void readId(byte[] in, boolean present) {
        member.idAt = at;
        member.idBytes = present ? 1 + Byte.toUnsignedInt(in[at]) : 0;
        at += member.idBytes;
    }

    private long varint(byte[] in) {
        long word = at + Long.BYTES <= in.length ? Varints.word(in, at) : -1;
        int length = Varints.length(word);
        if (length > Long.BYTES) {
            return longVarint(in);
        }
        at += length;
        return Varints.value(word);
    }

    private long longVarint(byte[] in) {
        int start = at;
        at = Varints.skip(in, start);
        return Varints.get(in, start);
    }
}
