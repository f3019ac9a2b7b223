package io.starling.cluster.port;

import com.google.protobuf.WireFormat;
import io.starling.api.Cursor;
import io.starling.api.Fields;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import io.starling.model.BadInput;
import java.util.function.IntConsumer;

/** An encoded {@link WriteRequest}. Its writes are only counted here, so that a request that is refused costs little. */
public final class Writes {
    /** Takes the bytes of one entry, which need not be a valid write. */
    public interface Reader {
        void read(int index, byte[] bytes, int from, int to);
    }

    private static final int OP_TAG = Write.OP_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;

    private final byte[] bytes;
    private final int length;
    private long number;
    private int count;
    private boolean briefReply;
    private boolean behind;
    private boolean hasQueue;
    private boolean startsWithAdminOp;
    private boolean restricted;
    private Copies copies = Copies.NONE;
    private Stamp stamp = Stamp.NONE;
    private boolean wantsTime;

    /** Throws {@link Cursor.Broken} if the bytes do not divide into entries and known fields. */
    public Writes(byte[] bytes, int length) {
        this.bytes = bytes;
        this.length = length;
        for (Fields field = new Fields(bytes, 0, length); field.next(); ) {
            if (isEntry(field)) {
                count++;
                startsWithAdminOp |= field.end() - field.start() > 1
                        && bytes[field.start()] == OP_TAG
                        && needsAdmin(bytes[field.start() + 1]);
            } else if (field.number() == WriteRequest.NUMBER_FIELD_NUMBER
                    && field.type() == WireFormat.WIRETYPE_VARINT) {
                number = field.value();
            } else if (field.number() == WriteRequest.BRIEF_REPLY_FIELD_NUMBER
                    && field.type() == WireFormat.WIRETYPE_VARINT) {
                briefReply = field.value() != 0;
            } else if (field.number() == WriteRequest.BEHIND_FIELD_NUMBER
                    && field.type() == WireFormat.WIRETYPE_VARINT) {
                behind = field.value() != 0;
                hasQueue = true;
            } else if (field.number() == WriteRequest.SENT_FIELD_NUMBER
                    && field.type() == WireFormat.WIRETYPE_FIXED64) {
                stamp = new Stamp(field.value(), stamp.deadlineMs());
                wantsTime = true;
            } else if (field.number() == WriteRequest.DEADLINE_FIELD_NUMBER
                    && field.type() == WireFormat.WIRETYPE_FIXED64) {
                stamp = new Stamp(stamp.sentMs(), field.value());
            } else {
                throw new Cursor.Broken(
                        "its field " + field.number() + " is of the wrong type, or one that this server does not know");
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

    public boolean wantsBriefReply() {
        return briefReply;
    }

    /** Whether its sender has live writes in a queue that are late already. */
    public boolean isBehind() {
        return behind;
    }

    /** Whether its sender says that it is behind, or that it is not. */
    public boolean hasQueue() {
        return hasQueue;
    }

    public Writes withCopies(Copies possible) {
        copies = possible;
        return this;
    }

    public Copies copies() {
        return copies;
    }

    /** For a stamp that came beside the request, as in HTTP. */
    public Writes stamped(Stamp beside) {
        stamp = beside;
        return this;
    }

    public Stamp stamp() {
        return stamp;
    }

    /** Whether its reply should give the clock for stamps. */
    public boolean wantsTime() {
        return wantsTime;
    }

    public int count() {
        return count;
    }

    public int bytes() {
        return length;
    }

    public void forEach(Reader reader) {
        int index = 0;
        for (Fields field = new Fields(bytes, 0, length); field.next(); ) {
            if (isEntry(field)) {
                reader.read(index++, bytes, field.start(), field.end());
            }
        }
    }

    /** Gives the index of each entry that is a mark, valid or not. */
    public void forEachMark(IntConsumer marks) {
        var write = new Fields();
        forEach((index, entry, from, to) -> {
            if (hasMark(write.open(entry, from, to))) {
                marks.accept(index);
            }
        });
    }

    private static boolean hasMark(Fields write) {
        try {
            while (write.next()) {
                if (write.number() == Write.MARK_FIELD_NUMBER) {
                    return true;
                }
            }
            return false;
        } catch (Cursor.Broken broken) {
            return false;
        }
    }

    /**
     * Takes the ops that need the admin role away from this request.
     *
     * @return whether a write starts with such an op, which is where every encoder puts it
     */
    public boolean restrict() {
        restricted = true;
        return startsWithAdminOp;
    }

    /** Whoever reads the writes must ask for each. Throws {@link BadInput}. */
    public void checkAllowed(int op) {
        if (restricted && needsAdmin(op)) {
            throw new BadInput("RESTORE and FORGET need a token with the role admin");
        }
    }

    private static boolean needsAdmin(int op) {
        return op == Write.Op.RESTORE_VALUE || op == Write.Op.FORGET_VALUE;
    }

    private static boolean isEntry(Fields field) {
        return field.number() == WriteRequest.WRITES_FIELD_NUMBER
                && field.type() == WireFormat.WIRETYPE_LENGTH_DELIMITED;
    }
}
