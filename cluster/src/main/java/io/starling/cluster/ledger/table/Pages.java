package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import io.starling.api.v1.StoredObject;
import io.starling.cluster.ledger.rows.Labels;
import io.starling.cluster.ledger.rows.Row;
import io.starling.model.Limits;
import io.starling.model.ObjectState;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * One record of 96 bytes for each slot, in small pages so that growth copies nothing. The layout is part of the disk
 * format. An id that does not fit its record lies in a second page, which exists only where one is needed.
 */
final class Pages implements IdIndex.Names {
    static final int PAGE_SLOTS = 256;
    static final int RECORD_BYTES = 96;
    static final int PAGE_BYTES = PAGE_SLOTS * RECORD_BYTES;
    static final int LONG_IDS_BYTES = PAGE_SLOTS * Limits.ID_BYTES;

    // Offsets of the fields of eight bytes.
    static final int SEQ = 0;
    static final int EPOCH = 8;
    static final int REPORTED = 16;
    static final int EXPIRES = 24;

    // Of four bytes.
    static final int LON = 32;
    static final int LAT = 36;
    static final int SPEED = 40;
    static final int HEADING = 44;
    static final int LABELS = 48;

    // The states of a slot. An unreported object has only marks.
    static final byte FREE = 0;
    static final byte UNREPORTED = 1;
    static final byte REMOVED = 2;
    static final byte PLACED = 3;

    private static final int STATE = 52;
    private static final int ID_LENGTH = 53;
    private static final int ID = 54;
    private static final int INLINE_ID_BYTES = RECORD_BYTES - ID;
    private static final byte[] NONE = new byte[0];
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private byte[][] records = new byte[0][];
    private byte[][] longIds = new byte[0][];

    int pageCount() {
        return records.length;
    }

    byte[] records(int page) {
        return records[page];
    }

    /** Empty unless the page has had a long id. */
    byte[] longIds(int page) {
        return longIds[page];
    }

    void addPage(byte[] pageRecords, byte[] pageLongIds) {
        int page = records.length;
        records = Arrays.copyOf(records, page + 1);
        longIds = Arrays.copyOf(longIds, page + 1);
        records[page] = pageRecords;
        longIds[page] = pageLongIds;
    }

    /** Makes a copy, in the arrays of {@code spare} as far as they fit. */
    Pages copy(Pages spare) {
        Pages copy = new Pages();
        copy.records = copy(records, spare.records);
        copy.longIds = copy(longIds, spare.longIds);
        return copy;
    }

    private static byte[][] copy(byte[][] pages, byte[][] spare) {
        byte[][] copy = new byte[pages.length][];
        for (int page = 0; page < pages.length; page++) {
            int bytes = pages[page].length;
            copy[page] = page < spare.length && spare[page].length == bytes ? spare[page] : new byte[bytes];
            System.arraycopy(pages[page], 0, copy[page], 0, bytes);
        }
        return copy;
    }

    /** Gives a free slot, or the first that was never used, to an unreported object without labels. */
    void occupy(int slot, byte[] id, int idOffset, int idLength) {
        int page = slot / PAGE_SLOTS;
        if (page == records.length) {
            addPage(new byte[PAGE_BYTES], NONE);
        }
        if (idLength > INLINE_ID_BYTES && longIds[page].length == 0) {
            longIds[page] = new byte[LONG_IDS_BYTES];
        }
        setState(slot, UNREPORTED);
        page(slot)[at(slot) + ID_LENGTH] = (byte) idLength;
        System.arraycopy(id, idOffset, idBytes(slot), idOffset(slot), idLength);
    }

    void free(int slot) {
        Arrays.fill(idBytes(slot), idOffset(slot), idOffset(slot) + idLength(slot), (byte) 0);
        Arrays.fill(page(slot), at(slot), at(slot) + RECORD_BYTES, (byte) 0);
    }

    long getLong(int slot, int field) {
        return (long) LONG.get(page(slot), at(slot) + field);
    }

    int getInt(int slot, int field) {
        return (int) INT.get(page(slot), at(slot) + field);
    }

    void setInt(int slot, int field, int value) {
        INT.set(page(slot), at(slot) + field, value);
    }

    byte state(int slot) {
        return page(slot)[at(slot) + STATE];
    }

    private void setState(int slot, byte state) {
        page(slot)[at(slot) + STATE] = state;
    }

    boolean isPresent(int slot, long snapshot) {
        return state(slot) == PLACED && getLong(slot, EXPIRES) > snapshot;
    }

    void place(int slot, Row row, long reported, long expires) {
        byte[] page = page(slot);
        int at = at(slot);
        setOrder(page, at, row, reported);
        LONG.set(page, at + EXPIRES, expires);
        INT.set(page, at + LON, row.lonE7);
        INT.set(page, at + LAT, row.latE7);
        INT.set(page, at + SPEED, row.speedMicros);
        INT.set(page, at + HEADING, row.headingE7);
        page[at + STATE] = PLACED;
    }

    void unplace(int slot, Row row, long reported) {
        setOrder(page(slot), at(slot), row, reported);
        setState(slot, REMOVED);
    }

    private static void setOrder(byte[] page, int at, Row row, long reported) {
        LONG.set(page, at + SEQ, row.seq);
        LONG.set(page, at + EPOCH, row.epoch);
        LONG.set(page, at + REPORTED, reported);
    }

    void readReport(int slot, ObjectState into) {
        byte[] page = page(slot);
        int at = at(slot);
        into.seq = (long) LONG.get(page, at + SEQ);
        into.epoch = (long) LONG.get(page, at + EPOCH);
        into.reported = (long) LONG.get(page, at + REPORTED);
        into.expires = (long) LONG.get(page, at + EXPIRES);
        into.lonE7 = (int) INT.get(page, at + LON);
        into.latE7 = (int) INT.get(page, at + LAT);
        into.speedMicros = (int) INT.get(page, at + SPEED);
        into.headingE7 = (int) INT.get(page, at + HEADING);
    }

    /** Reads from each cache line of the record, up to the end of an id of this length. */
    int touch(int slot, int idLength) {
        byte[] page = page(slot);
        int at = at(slot);
        return page[at] + page[at + STATE] + page[at + ID_LENGTH + Math.min(idLength, INLINE_ID_BYTES)];
    }

    @Override
    public int idLength(int slot) {
        return page(slot)[at(slot) + ID_LENGTH];
    }

    @Override
    public byte[] idBytes(int slot) {
        return idLength(slot) > INLINE_ID_BYTES ? longIds[slot / PAGE_SLOTS] : page(slot);
    }

    @Override
    public int idOffset(int slot) {
        return idLength(slot) > INLINE_ID_BYTES ? slot % PAGE_SLOTS * Limits.ID_BYTES : at(slot) + ID;
    }

    StoredObject stored(int slot, ByteString labels) {
        var member = Labels.decode(labels);
        var stored = StoredObject.newBuilder()
                .setId(new String(idBytes(slot), idOffset(slot), idLength(slot), StandardCharsets.UTF_8))
                .addAllTags(member.getTagsList())
                .addAllMarks(member.getMarksList());
        if (state(slot) >= REMOVED) {
            stored.setSeq(getLong(slot, SEQ)).setEpoch(getLong(slot, EPOCH)).setReported(getLong(slot, REPORTED));
        }
        if (state(slot) == PLACED) {
            stored.setPlaced(true).setLonE7(getInt(slot, LON)).setLatE7(getInt(slot, LAT));
            if (getInt(slot, SPEED) != ObjectState.NO_SPEED) {
                stored.setSpeedMicros(getInt(slot, SPEED));
            }
            if (getInt(slot, HEADING) != ObjectState.NO_HEADING) {
                stored.setHeadingE7(getInt(slot, HEADING));
            }
            if (getLong(slot, EXPIRES) != ObjectState.NEVER) {
                stored.setExpires(getLong(slot, EXPIRES));
            }
        }
        return stored.build();
    }

    private byte[] page(int slot) {
        return records[slot >>> 8];
    }

    private static int at(int slot) {
        return (slot & (PAGE_SLOTS - 1)) * RECORD_BYTES;
    }
}
