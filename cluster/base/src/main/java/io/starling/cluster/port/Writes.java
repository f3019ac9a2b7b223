package io.starling.cluster.port;

import com.google.protobuf.WireFormat;
import io.starling.api.Cursor;
import io.starling.api.Fields;
import io.starling.api.rows.Columns;
import io.starling.api.rows.Legend;
import io.starling.api.rows.RunReader;
import io.starling.api.rows.Sheet;
import io.starling.api.rows.WriteRows;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import io.starling.model.BadInput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** An encoded {@link WriteRequest}. Its writes are only counted here, so that a request that is refused costs little. */
public final class Writes {
    /** Takes the bytes of one entry, which need not be a valid write. */
    public interface Reader {
        void read(int index, byte[] bytes, int from, int to);
    }

    private static final int OP_TAG = Write.OP_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;

    private static final int MOST_SETTLED = 1_024;

    private final byte[] bytes;
    private final int length;
    private long number;
    private int count;
    private boolean briefReply;
    private boolean behind;
    private boolean hasQueue;
    private boolean notLive;
    private boolean startsWithAdminOp;
    private boolean restricted;
    private boolean byOperator;
    private Copies copies = Copies.NONE;
    private Stamp stamp = Stamp.NONE;
    private Turn turn = Turn.first();
    private boolean wantsTime;
    private int space;
    private int admitted = Integer.MAX_VALUE;
    private String whyNotAll = "";
    private long heldNanos;
    private long droppedNanos;
    private long givenUpNanos;
    private long waitingNanos;
    private long holdingNanos;
    private long sender;
    private String senderName = "";
    private long senderRun;
    private List<Long> settled = List.of();

    /** Only a packed request has one. Its run lies in the range that follows. */
    private @Nullable Legend legend;

    private int runStart;
    private int runEnd;

    /** Throws {@link Cursor.Broken} if the bytes do not divide into entries and known fields. */
    public Writes(byte[] bytes, int length) {
        this.bytes = bytes;
        this.length = length;
        for (Fields field = new Fields(bytes, 0, length); field.next(); ) {
            if (isEntry(field)) {
                count++;
                noteOp(bytes, field.start(), field.end());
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
            } else if (field.number() == WriteRequest.NOT_LIVE_FIELD_NUMBER
                    && field.type() == WireFormat.WIRETYPE_VARINT) {
                notLive = field.value() != 0;
            } else if (field.number() == WriteRequest.SENT_FIELD_NUMBER
                    && field.type() == WireFormat.WIRETYPE_FIXED64) {
                stamp = new Stamp(field.value(), stamp.deadlineMs());
                wantsTime = true;
            } else if (field.number() == WriteRequest.DEADLINE_FIELD_NUMBER
                    && field.type() == WireFormat.WIRETYPE_FIXED64) {
                stamp = new Stamp(stamp.sentMs(), field.value());
            } else if (field.number() == WriteRequest.PACKED_FIELD_NUMBER
                    && field.type() == WireFormat.WIRETYPE_LENGTH_DELIMITED
                    && legend == null) {
                Cursor in = new Cursor().open(bytes, field.start(), field.end());
                legend = Legend.read(in, WriteRows.COLUMNS);
                runStart = in.position();
                runEnd = field.end();
            } else if (field.number() == WriteRequest.HELD_MS_FIELD_NUMBER
                    && field.type() == WireFormat.WIRETYPE_VARINT) {
                heldNanos = millisAsNanos(field);
            } else if (field.number() == WriteRequest.DROPPED_MS_FIELD_NUMBER
                    && field.type() == WireFormat.WIRETYPE_VARINT) {
                droppedNanos = millisAsNanos(field);
            } else if (field.number() == WriteRequest.GIVEN_UP_MS_FIELD_NUMBER
                    && field.type() == WireFormat.WIRETYPE_VARINT) {
                givenUpNanos = millisAsNanos(field);
            } else if (field.number() == WriteRequest.WAITING_MS_FIELD_NUMBER
                    && field.type() == WireFormat.WIRETYPE_VARINT) {
                waitingNanos = millisAsNanos(field);
            } else if (field.number() == WriteRequest.HOLDING_MS_FIELD_NUMBER
                    && field.type() == WireFormat.WIRETYPE_VARINT) {
                holdingNanos = millisAsNanos(field);
            } else if (field.number() == WriteRequest.SENDER_FIELD_NUMBER
                    && field.type() == WireFormat.WIRETYPE_FIXED64) {
                sender = field.value();
            } else if (field.number() == WriteRequest.SETTLED_FIELD_NUMBER
                    && field.type() == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                for (Cursor in = new Cursor().open(bytes, field.start(), field.end()); in.hasMore(); ) {
                    addSettled(in.varint());
                }
            } else if (field.number() == WriteRequest.SETTLED_FIELD_NUMBER
                    && field.type() == WireFormat.WIRETYPE_VARINT) {
                addSettled(field.value());
            } else {
                throw new Cursor.Broken(
                        "its field " + field.number() + " is of the wrong type, or one that this server does not know");
            }
        }
        if (legend != null) {
            countPacked();
        }
    }

    private static long millisAsNanos(Fields field) {
        return TimeUnit.MILLISECONDS.toNanos(Integer.toUnsignedLong((int) field.value()));
    }

    private void addSettled(long request) {
        if (settled.size() == MOST_SETTLED) {
            throw new Cursor.Broken("settled has over " + MOST_SETTLED + " numbers");
        }
        settled = settled.isEmpty() ? new ArrayList<>() : settled;
        settled.add(request);
    }

    private void countPacked() {
        long rows = run().varint();
        if (count > 0) {
            throw new Cursor.Broken("it has both writes and packed");
        } else if (rows < 0 || rows > WriteRows.MOST_ROWS) {
            throw new Cursor.Broken("packed has over " + WriteRows.MOST_ROWS + " rows");
        }
        count = (int) rows;
    }

    private Cursor run() {
        return new Cursor().open(bytes, runStart, runEnd);
    }

    /** For {@link #unpack}. */
    public static RunReader newReader() {
        return new RunReader(WriteRows.MOST_ROWS, WriteRows.MOST_TEXT_BYTES);
    }

    public static Writes of(WriteRequest request) {
        return new Writes(request.toByteArray(), request.getSerializedSize());
    }

    /** The same writes in bytes of their own, since a caller may use its buffer again. */
    public Writes copy() {
        var copy = new Writes(Arrays.copyOf(bytes, length), length);
        copy.restricted = restricted;
        copy.senderName = senderName;
        copy.senderRun = senderRun;
        return copy;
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

    /** Whether nobody waits for it, even if its call is live. */
    public boolean isNotLive() {
        return notLive;
    }

    /** Takes the space's number. */
    public Writes inSpace(int own) {
        space = own;
        return this;
    }

    public int space() {
        return space;
    }

    /** Has all writes after so many refused, for this reason. */
    public void admitOnly(int first, String why) {
        admitted = first;
        whyNotAll = why;
    }

    public int admitted() {
        return Math.min(count, admitted);
    }

    public String whyNotAll() {
        return whyNotAll;
    }

    public Writes inTurn(Turn place) {
        turn = place;
        return this;
    }

    public Turn turn() {
        return turn;
    }

    /** Says whether its sender may set the limits of spaces. */
    public Writes byOperator(boolean may) {
        byOperator = may;
        return this;
    }

    public boolean isByOperator() {
        return byOperator;
    }

    /** Takes the name that its sender has given itself. */
    public Writes sentBy(String name) {
        senderName = name;
        return this;
    }

    public String senderName() {
        return senderName;
    }

    /** Takes what tells its sender's numbers from those of others, or 0. */
    public Writes ofRun(long run) {
        senderRun = run;
        return this;
    }

    public long senderRun() {
        return senderRun;
    }

    /** The earlier requests of the same run whose writes have all had their outcomes since. */
    public List<Long> settled() {
        return settled;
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

    /** The same for the time that its sender has held it back. */
    public Writes heldFor(long nanos) {
        heldNanos = nanos;
        return this;
    }

    public Stamp stamp() {
        return stamp;
    }

    /** Whether its reply should give the clock for stamps. */
    public boolean wantsTime() {
        return wantsTime;
    }

    /** How long its sender has held it back for want of credit, or the oldest write that it still holds if this has none. */
    public long heldNanos() {
        return heldNanos;
    }

    /** How long ago its sender began to give up writes that are still missing, or 0 if none is. */
    public long droppedNanos() {
        return droppedNanos;
    }

    /** The age of the oldest write that its {@link #sender} still holds back, or 0. */
    public long holdingNanos() {
        return holdingNanos;
    }

    /** 0 if it does not say what its sender holds back. */
    public long sender() {
        return sender;
    }

    /** Unless it is 0, the writes must not apply: their sender gave them up so long ago, and only wants them checked. */
    public long givenUpNanos() {
        return givenUpNanos;
    }

    /** Unless it is 0, the writes must not apply either: they have waited so long in their sender, who only names them. */
    public long waitingNanos() {
        return waitingNanos;
    }

    /** For the same said beside the request, as in HTTP. */
    public Writes named(long forNanos, long givenUpAgoNanos) {
        waitingNanos = forNanos;
        givenUpNanos = givenUpAgoNanos;
        return this;
    }

    public int count() {
        return count;
    }

    public int bytes() {
        return length;
    }

    public boolean isPacked() {
        return legend != null;
    }

    /** Puts a packed request's rows into an empty sheet, unchecked. Throws {@link BadInput} if they cannot be told apart. */
    public void unpack(RunReader reader, Sheet sheet) {
        try {
            Cursor in = run();
            reader.read(Objects.requireNonNull(legend), in, sheet);
            if (in.hasMore()) {
                sheet.clear();
                throw new Cursor.Broken("bytes follow its run");
            }
        } catch (Cursor.Broken broken) {
            throw BadInput.of("packed cannot be read: %s", String.valueOf(broken.getMessage()));
        }
    }

    /** For a packed request it gives only the writes that are spelled out, which all but reports and removals must be. */
    public void forEach(Reader reader) {
        if (legend != null && legend.has(Columns.PAYLOAD)) {
            forEachOther(reader);
        }
        int index = 0;
        for (Fields field = new Fields(bytes, 0, length); field.next(); ) {
            if (isEntry(field)) {
                reader.read(index++, bytes, field.start(), field.end());
            }
        }
    }

    private void forEachOther(Reader reader) {
        var sheet = new Sheet();
        try {
            unpack(newReader(), sheet);
        } catch (BadInput allInvalid) {
            return;
        }
        for (int row = 0; row < count; row++) {
            long write = sheet.get(Columns.PAYLOAD, row, 0);
            if (sheet.get(Columns.KIND, row) == WriteRows.OTHER) {
                reader.read(
                        row, sheet.texts(), Sheet.textStart(write), Sheet.textStart(write) + Sheet.textLength(write));
            }
        }
    }

    /**
     * Takes the ops that need the admin role away from this request.
     *
     * @return whether a write starts with such an op, which is where every encoder puts it
     */
    public boolean restrict() {
        restricted = true;
        if (isPacked()) {
            forEach((index, entry, from, to) -> noteOp(entry, from, to));
        }
        return startsWithAdminOp;
    }

    private void noteOp(byte[] entry, int from, int to) {
        startsWithAdminOp |= to - from > 1 && entry[from] == OP_TAG && needsAdmin(entry[from + 1]);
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
