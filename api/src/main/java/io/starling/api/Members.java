package io.starling.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * The members of one result, kept current by its changes. Not thread-safe.
 *
 * <p>Members stay encoded, in one array that is changed in place, so millions of them cost the collector nothing. A
 * record is its length, the length of its id, the id, and the other fields of a {@link Member}.
 */
public final class Members {
    /** The order of a nearest result: by distance, then by the id's UTF-8 bytes. */
    public static final Comparator<Member> RANK = Comparator.comparingDouble(Member::getMeters)
            .thenComparing(Member::getIdBytes, ByteString.unsignedLexicographicalComparator());

    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final byte[] NONE = {};

    /** The two lengths. A record's place is that of its id, so it is never 0. */
    private static final int HEADER = Integer.BYTES + 1;

    /** The tag and the length before an id, which has at most 64 bytes. */
    private static final int ID_PREFIX = 2;

    private IntTable placeByKey = new IntTable();
    private byte[] records = NONE;
    private int usedBytes;
    private int liveBytes;

    public void apply(Change change) {
        byte[] encoded = change.toByteArray();
        apply(encoded, 0, encoded.length, left -> {});
    }

    /** Applies an encoded {@link Change}, and passes on a record of each member that it names as having left. */
    public void apply(byte[] change, int from, int to, Consumer<Departed> left) {
        if (isReset(change, from, to)) {
            clear(to - from);
        }
        for (var fields = new Fields(change, from, to); fields.next(); ) {
            switch (fields.number()) {
                case Change.LEFT_FIELD_NUMBER -> fields.eachUInt32(key -> leave(key, left));
                case Change.ENTERED_FIELD_NUMBER -> enter(change, fields.start(), fields.end());
                case Change.MOVED_FIELD_NUMBER -> move(change, fields.start(), fields.end());
                default -> {}
            }
        }
    }

    /** Whether an encoded {@link Change} applies to an empty result. */
    public static boolean isReset(byte[] change, int from, int to) {
        for (var fields = new Fields(change, from, to); fields.next(); ) {
            if (fields.number() == Change.RESET_FIELD_NUMBER) {
                return fields.value() != 0;
            }
        }
        return false;
    }

    public int size() {
        return placeByKey.size();
    }

    /**
     * Reads into the processor's cache what a change is likely to need, and returns a number that means nothing. A tight
     * loop of these over many results waits for their memory all at once instead of in turn.
     */
    public int fetch() {
        return placeByKey.fetch() + (usedBytes == 0 ? 0 : records[0] + records[usedBytes / 2] + records[usedBytes - 1]);
    }

    /** Returns the member with this key, which must be there. */
    public Member get(int key) {
        return decode(records, placeOf(key));
    }

    /** Returns a copy in {@link #RANK} order. */
    public List<Member> ranked() {
        List<Member> members = new ArrayList<>(size());
        for (int place : placeByKey.values()) {
            members.add(decode(records, place));
        }
        members.sort(RANK);
        return members;
    }

    public Members copy() {
        var copy = new Members();
        copy.placeByKey = placeByKey.copy();
        copy.records = Arrays.copyOf(records, usedBytes);
        copy.usedBytes = usedBytes;
        copy.liveBytes = liveBytes;
        return copy;
    }

    /** A member as it last was, decoded only on demand. */
    public static final class Departed {
        private final byte[] record;

        private Departed(byte[] record) {
            this.record = record;
        }

        public Member member() {
            return decode(record, HEADER);
        }
    }

    private void clear(int comingBytes) {
        usedBytes = 0;
        liveBytes = 0;
        if (records.length < comingBytes || records.length / 8 > comingBytes + 256) {
            records = new byte[withRoom(comingBytes)];
            placeByKey = new IntTable();
        } else {
            placeByKey.clear();
        }
    }

    private void leave(int key, Consumer<Departed> left) {
        int place = placeByKey.remove(key);
        if (place != IntTable.ABSENT) {
            int length = lengthAt(records, place);
            liveBytes -= footprint(length);
            left.accept(new Departed(Arrays.copyOfRange(records, place - HEADER, place + length)));
        }
    }

    private void enter(byte[] source, int from, int to) {
        var fields = new Fields(source, from, to);
        if (!seek(fields, Member.ID_FIELD_NUMBER) || fields.end() - fields.start() > Byte.MAX_VALUE) {
            throw new IllegalStateException("A member entered without a valid id");
        }
        int key = keyOf(source, from, to);
        leave(key, replaced -> {});
        int idLength = fields.end() - fields.start();
        int beforeId = fields.start() - ID_PREFIX - from;
        int place = allocate(key, to - from - ID_PREFIX, idLength);
        System.arraycopy(source, fields.start(), records, place, idLength);
        System.arraycopy(source, from, records, place + idLength, beforeId);
        System.arraycopy(source, fields.end(), records, place + idLength + beforeId, to - fields.end());
    }

    private void move(byte[] source, int from, int to) {
        int key = keyOf(source, from, to);
        int place = placeOf(key);
        int idLength = records[place - 1];
        int length = idLength + to - from;
        int had = footprint(lengthAt(records, place));
        if (footprint(length) <= had) {
            liveBytes -= had - footprint(length);
            INT.set(records, place - HEADER, length);
        } else {
            byte[] id = Arrays.copyOfRange(records, place, place + idLength);
            placeByKey.remove(key);
            liveBytes -= had;
            place = allocate(key, length, idLength);
            System.arraycopy(id, 0, records, place, idLength);
        }
        System.arraycopy(source, from, records, place + idLength, to - from);
    }

    private int allocate(int key, int length, int idLength) {
        int footprint = footprint(length);
        if (usedBytes + footprint > records.length) {
            compact(liveBytes + footprint);
        }
        int place = usedBytes + HEADER;
        INT.set(records, usedBytes, length);
        records[place - 1] = (byte) idLength;
        usedBytes += footprint;
        liveBytes += footprint;
        placeByKey.put(key, place);
        return place;
    }

    /** Closes the gaps. The array is kept while its size suits, because a new one would be copied by many collections. */
    private void compact(int neededBytes) {
        byte[] before = records;
        if (neededBytes + neededBytes / 8 > records.length || neededBytes < records.length / 8) {
            records = new byte[withRoom(neededBytes)];
        } else {
            before = records.clone();
        }
        byte[] source = before;
        usedBytes = 0;
        placeByKey.replaceValues(place -> {
            int footprint = footprint(lengthAt(source, place));
            System.arraycopy(source, place - HEADER, records, usedBytes, footprint);
            usedBytes += footprint;
            return usedBytes - footprint + HEADER;
        });
    }

    private int placeOf(int key) {
        int place = placeByKey.get(key);
        if (place == IntTable.ABSENT) {
            throw new IllegalStateException("Object " + Integer.toUnsignedString(key) + " is no member");
        }
        return place;
    }

    private static int keyOf(byte[] member, int from, int to) {
        var fields = new Fields(member, from, to);
        return seek(fields, Member.KEY_FIELD_NUMBER) ? (int) fields.value() : 0;
    }

    private static boolean seek(Fields fields, int number) {
        while (fields.next()) {
            if (fields.number() == number) {
                return true;
            }
        }
        return false;
    }

    private static Member decode(byte[] records, int place) {
        int idLength = records[place - 1];
        try {
            return Member.newBuilder()
                    .mergeFrom(records, place + idLength, lengthAt(records, place) - idLength)
                    .setIdBytes(ByteString.copyFrom(records, place, idLength))
                    .build();
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("A member is malformed", e);
        }
    }

    private static int lengthAt(byte[] records, int place) {
        return (int) INT.get(records, place - HEADER);
    }

    /** Rounded up, so that a record whose numbers grow by a byte mostly stays where it is. */
    private static int footprint(int length) {
        return (HEADER + length + 7) & -8;
    }

    private static int withRoom(int bytes) {
        return bytes + bytes / 2;
    }
}
