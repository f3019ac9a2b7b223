package io.starling.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The members of one result, kept current by its changes. Not thread-safe.
 *
 * <p>Members stay encoded, in one array that is changed in place, so millions of them cost the collector nothing. The
 * array holds a stack of free places, and then slots of one size. A slot has a column for the id and one for the other
 * fields of a {@link Member}, each led by its length. So a change only writes slots, and never has to read one.
 */
public final class Members {
    /** The order of a nearest result: by distance, then by the id's UTF-8 bytes. */
    public static final Comparator<Member> RANK = Comparator.comparingDouble(Member::getMeters)
            .thenComparing(Member::getIdBytes, ByteString.unsignedLexicographicalComparator());

    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final byte[] NONE = {};

    /** Longer fields are kept apart, so that one member with many tags does not widen every slot. */
    private static final int MOST_INLINE_BYTES = Byte.MAX_VALUE;

    private static final byte KEPT_APART = -1;

    /** A result may keep this many slots, however few it needs. */
    private static final int SPARE_SLOTS = 64;

    // Only the prefetcher reads these from outside.
    PackedTable placeByKey = newTable();
    byte[] slots = NONE;
    int capacity;
    int idWidth;
    int restWidth;

    private @Nullable Map<Integer, byte[]> apartByPlace;

    /** How many of the places on top of the stack the last change freed. */
    private int departed;

    public void apply(Change change) {
        byte[] encoded = change.toByteArray();
        var changes = new ChangeList();
        changes.clear(encoded);
        changes.begin();
        changes.read(0, encoded.length);
        apply(changes, 0);
    }

    public void apply(ChangeList changes, int index) {
        int first = changes.firstEntry(index);
        int end = changes.firstEntry(index + 1);
        if (changes.isReset(index)) {
            clear();
            placeByKey.reserve(end - first);
        }
        makeRoom(changes, first, end);
        for (int entry = first; entry < end; entry++) {
            if (changes.kind(entry) == ChangeList.ENTERED) {
                enter(changes, entry);
            } else if (changes.kind(entry) == ChangeList.MOVED) {
                putRest(changes, entry, placeOf(changes.key(entry)));
            }
        }
        // Last, so that nobody takes their slots before the next change.
        departed = 0;
        for (int entry = first; entry < end; entry++) {
            if (changes.kind(entry) == ChangeList.LEFT) {
                leave(changes.key(entry));
            }
        }
    }

    public int size() {
        return placeByKey.size();
    }

    /** Returns a copy in {@link #RANK} order. */
    public List<Member> ranked() {
        List<Member> members = new ArrayList<>(size());
        for (int place : placeByKey.values()) {
            members.add(decode(place));
        }
        members.sort(RANK);
        return members;
    }

    /** Returns those who left with the last change, as they last were. */
    public List<Member> left() {
        List<Member> members = new ArrayList<>(departed);
        for (int level = free() - departed; level < free(); level++) {
            members.add(decode(freePlace(level)));
        }
        return members;
    }

    /** Returns those who entered with the last change, which is given again. */
    public List<Member> entered(ChangeList changes, int index) {
        return named(changes, index, ChangeList.ENTERED);
    }

    /** Returns those who moved with the last change, which is given again. */
    public List<Member> moved(ChangeList changes, int index) {
        return named(changes, index, ChangeList.MOVED);
    }

    public Members copy() {
        var copy = new Members();
        copy.placeByKey = placeByKey.copy();
        copy.slots = slots.clone();
        copy.apartByPlace = apartByPlace == null ? null : new HashMap<>(apartByPlace);
        copy.capacity = capacity;
        copy.idWidth = idWidth;
        copy.restWidth = restWidth;
        return copy;
    }

    private static PackedTable newTable() {
        return new PackedTable(Integer.SIZE, 75);
    }

    private void clear() {
        apartByPlace = null;
        if (capacity > SPARE_SLOTS) {
            placeByKey = newTable();
        } else {
            placeByKey.clear();
        }
        stackFreePlaces();
    }

    private void makeRoom(ChangeList changes, int first, int end) {
        int needed = size();
        int idBytes = idWidth;
        int restBytes = restWidth;
        for (int entry = first; entry < end; entry++) {
            int restLength = changes.restLength(entry);
            needed += changes.kind(entry) == ChangeList.ENTERED ? 1 : 0;
            idBytes = Math.max(idBytes, changes.idFieldEnd(entry) - changes.idFieldStart(entry) - 1);
            restBytes = Math.max(restBytes, restLength > MOST_INLINE_BYTES ? 1 : 1 + restLength);
        }
        if (needed > capacity || idBytes > idWidth || restBytes > restWidth || capacity > 4 * needed + SPARE_SLOTS) {
            // Rounded up, since a number that grows by a byte should not cost another array.
            rebuild(needed + needed / 4 + 2, (idBytes + 7) & -8, (restBytes + 7) & -8);
        }
    }

    private void rebuild(int newCapacity, int newIdWidth, int newRestWidth) {
        byte[] old = slots;
        Map<Integer, byte[]> oldApart = apartByPlace;
        int oldIdWidth = idWidth;
        int oldRestWidth = restWidth;
        slots = new byte[Math.multiplyExact(newCapacity, Integer.BYTES + newIdWidth + newRestWidth)];
        apartByPlace = null;
        capacity = newCapacity;
        idWidth = newIdWidth;
        restWidth = newRestWidth;
        int[] taken = {0};
        placeByKey.replaceValues(from -> {
            int place = placeOfSlot(taken[0]++);
            System.arraycopy(old, from, slots, place, oldIdWidth);
            System.arraycopy(old, from + oldIdWidth, slots, place + idWidth, oldRestWidth);
            if (oldApart != null && slots[place + idWidth] == KEPT_APART) {
                apart().put(place, oldApart.get(from));
            }
            return place;
        });
        stackFreePlaces();
    }

    /** The members must fill the first slots. */
    private void stackFreePlaces() {
        for (int level = 0; level < free(); level++) {
            INT.set(slots, level * Integer.BYTES, placeOfSlot(capacity - 1 - level));
        }
    }

    private void enter(ChangeList changes, int entry) {
        int place = placeByKey.get(changes.key(entry));
        if (place == PackedTable.ABSENT) {
            place = freePlace(free() - 1);
            placeByKey.put(changes.key(entry), place);
        }
        // The id's field has its length just before it, as the column does.
        int from = changes.idFieldStart(entry) + ChangeReader.ID_HEADER_BYTES - 1;
        System.arraycopy(changes.bytes(), from, slots, place, changes.idFieldEnd(entry) - from);
        putRest(changes, entry, place);
    }

    private void putRest(ChangeList changes, int entry, int place) {
        int length = changes.restLength(entry);
        if (length <= MOST_INLINE_BYTES) {
            slots[place + idWidth] = (byte) length;
            copyRest(changes, entry, slots, place + idWidth + 1);
        } else {
            slots[place + idWidth] = KEPT_APART;
            byte[] rest = new byte[length];
            copyRest(changes, entry, rest, 0);
            apart().put(place, rest);
        }
    }

    private static void copyRest(ChangeList changes, int entry, byte[] target, int at) {
        int beforeId = changes.idFieldStart(entry) - changes.start(entry);
        int afterId = changes.end(entry) - changes.idFieldEnd(entry);
        if (beforeId > 0) {
            System.arraycopy(changes.bytes(), changes.start(entry), target, at, beforeId);
        }
        System.arraycopy(changes.bytes(), changes.idFieldEnd(entry), target, at + beforeId, afterId);
    }

    private void leave(long key) {
        int place = placeByKey.remove(key);
        if (place != PackedTable.ABSENT) {
            INT.set(slots, (free() - 1) * Integer.BYTES, place);
            departed++;
        }
    }

    private List<Member> named(ChangeList changes, int index, int kind) {
        List<Member> members = new ArrayList<>();
        for (int entry = changes.firstEntry(index); entry < changes.firstEntry(index + 1); entry++) {
            if (changes.kind(entry) == kind) {
                members.add(decode(placeOf(changes.key(entry))));
            }
        }
        return members;
    }

    private Member decode(int place) {
        var member = Member.newBuilder();
        int length = slots[place + idWidth];
        try {
            if (length == KEPT_APART) {
                member.mergeFrom(Objects.requireNonNull(apart().get(place)));
            } else {
                member.mergeFrom(slots, place + idWidth + 1, length);
            }
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("A member is malformed", e);
        }
        return member.setIdBytes(ByteString.copyFrom(slots, place + 1, slots[place]))
                .build();
    }

    private int placeOf(long key) {
        int place = placeByKey.get(key);
        if (place == PackedTable.ABSENT) {
            throw new IllegalStateException("Object " + key + " is no member");
        }
        return place;
    }

    private int placeOfSlot(int slot) {
        return capacity * Integer.BYTES + slot * (idWidth + restWidth);
    }

    int free() {
        return capacity - size();
    }

    int freePlace(int level) {
        return (int) INT.get(slots, level * Integer.BYTES);
    }

    private Map<Integer, byte[]> apart() {
        if (apartByPlace == null) {
            apartByPlace = new HashMap<>();
        }
        return apartByPlace;
    }
}
