package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.starling.api.v1.MarkKey;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.WriteDetail;
import io.starling.cluster.env.Level;
import io.starling.cluster.rows.Malformed;
import io.starling.cluster.wire.ClaimRecord;
import io.starling.cluster.wire.ImageClaims;
import io.starling.cluster.wire.Step;
import io.starling.model.Limits;
import io.starling.model.SpacePrefix;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first outcome of each mark of the last ten minutes, by object and key.
 *
 * <p>They lie in pages in the order of their age, so that millions cost the collector nothing. A record is the snapshot
 * and the operation's hash in eight bytes each, the outcome and its reason in one, the name's length and the name.
 * A note of eight bytes follows if the outcome's byte is negative.
 */
@SuppressWarnings("ByteBufferBackingArray") // Every page is allocated here.
final class MarkKeys implements IdIndex.Names {
    /** In place of the hash, which format 1 lacks. Nothing tells a retry from another mark with such a key. */
    static final long ANY_OPERATION = 0;

    private static final int PAGE_BYTES = 4096;
    private static final int OPERATION = 8;
    private static final int OUTCOME = 16;
    private static final int NAME_LENGTH = 17;
    private static final int NAME = 18;
    private static final int REASON_SHIFT = 4;
    private static final int HAS_NOTE = 0x80;

    /** A record's slot is its page's number and its offset. The numbers wrap around, so that slots fit an int. */
    private static final int PAGE_NUMBERS = Integer.MAX_VALUE / PAGE_BYTES;

    final KeyClock clock = new KeyClock();
    final KeyShares shares = new KeyShares();

    /** A page's records end at its position. Written bytes never change, so an image can share them. */
    private final List<ByteBuffer> pages = new ArrayList<>();

    private final IdIndex index;
    private int firstPageNumber;
    private int firstOffset;
    private long weight;

    /** The note is as in {@link MarkKey}. */
    record FirstUse(long snapshot, Outcome outcome, WriteDetail.Reason reason, long operation, long note) {
        FirstUse(long snapshot, Outcome outcome, WriteDetail.Reason reason, long operation) {
            this(snapshot, outcome, reason, operation, 0);
        }
    }

    MarkKeys(long hashSeed) {
        index = new IdIndex(this, hashSeed);
    }

    static byte[] name(byte[] id, int offset, int length, ByteString key) {
        Malformed.unless(key.size() <= Limits.KEY_BYTES, "a mark's key is too long");
        byte[] name = new byte[1 + length + key.size()];
        name[0] = (byte) length;
        System.arraycopy(id, offset, name, 1, length);
        key.copyTo(name, 1 + length);
        return name;
    }

    @Nullable
    FirstUse find(byte[] name, long snapshot) {
        int slot = index.find(name, 0, name.length);
        if (slot == IdIndex.ABSENT || isExpired(slot, snapshot)) {
            return null;
        }
        int at = slot % PAGE_BYTES;
        return new FirstUse(
                page(slot).getLong(at),
                Outcome.forNumber(outcomeIn(page(slot).get(at + OUTCOME))),
                WriteDetail.Reason.forNumber(reasonIn(page(slot).get(at + OUTCOME))),
                page(slot).getLong(at + OPERATION),
                noteBytes(slot) == 0 ? 0 : page(slot).getLong(at + NAME + idLength(slot)));
    }

    /** Takes the place of an expired claim with the same name. */
    void add(byte[] name, FirstUse claim) {
        int expired = index.find(name, 0, name.length);
        if (expired != IdIndex.ABSENT) {
            index.remove(expired);
        }
        int length = name.length + (claim.note() == 0 ? 0 : Long.BYTES);
        if (pages.isEmpty() || pages.get(pages.size() - 1).remaining() < NAME + length) {
            pages.add(ByteBuffer.allocate(PAGE_BYTES));
        }
        ByteBuffer page = pages.get(pages.size() - 1);
        int slot = (firstPageNumber + pages.size() - 1) % PAGE_NUMBERS * PAGE_BYTES + page.position();
        weight += Growth.weightOfKey(length);
        shares.add(name, 0, Growth.weightOfKey(length));
        page.putLong(claim.snapshot()).putLong(claim.operation()).put((byte)
                (claim.outcome().getNumber()
                        | claim.reason().getNumber() << REASON_SHIFT
                        | (claim.note() == 0 ? 0 : HAS_NOTE)));
        page.put((byte) name.length).put(name);
        if (claim.note() != 0) {
            page.putLong(claim.note());
        }
        index.add(slot);
    }

    /** Takes the snapshot of the table's last step, its next step, and its clock after that. */
    void onStep(long last, Step next, MarkClock served) {
        if (next.getLevel() >= Level.SIX) {
            free(last); // A replay has not done so yet, and the new clock must save no key that had expired.
        }
        clock.onStep(last, next.getSnapshot(), served);
    }

    /** Frees expired claims, up to the first that still holds. */
    void free(long snapshot) {
        while (!pages.isEmpty()) {
            int slot = firstPageNumber * PAGE_BYTES + firstOffset;
            if (!isExpired(slot, snapshot)) {
                return;
            }
            if (index.find(idBytes(slot), idOffset(slot), idLength(slot)) == slot) {
                index.remove(slot);
            }
            int length = idLength(slot) + noteBytes(slot);
            weight -= Growth.weightOfKey(length);
            shares.add(idBytes(slot), idOffset(slot), -Growth.weightOfKey(length));
            firstOffset += NAME + length;
            if (firstOffset == pages.get(0).position()) {
                pages.remove(0);
                firstPageNumber = (firstPageNumber + 1) % PAGE_NUMBERS;
                firstOffset = 0;
            }
        }
    }

    long bytes() {
        return (long) pages.size() * PAGE_BYTES;
    }

    long indexBytes() {
        return index.bytes();
    }

    long weight() {
        return weight;
    }

    /** Runs of whole records, oldest first. */
    List<ByteString> runs() {
        List<ByteString> runs = new ArrayList<>();
        for (ByteBuffer page : pages) {
            int from = runs.isEmpty() ? firstOffset : 0;
            runs.add(UnsafeByteOperations.unsafeWrap(page.array(), from, page.position() - from));
        }
        return runs;
    }

    static ImageClaims decode(ByteString run) {
        var claims = ImageClaims.newBuilder();
        for (ByteBuffer records = run.asReadOnlyByteBuffer(); records.hasRemaining(); ) {
            byte packed = records.get(records.position() + OUTCOME);
            claims.addClaims(ClaimRecord.newBuilder()
                    .setSnapshot(records.getLong())
                    .setOperation(records.getLong())
                    .setOutcomeValue(outcomeIn(packed))
                    .setReasonValue(reasonIn(records.get()))
                    .setName(ByteString.copyFrom(records, Byte.toUnsignedInt(records.get())))
                    .setNote(packed < 0 ? records.getLong() : 0));
        }
        return claims.build();
    }

    /** The claims of a run from this snapshot on, as an export gives them. */
    static List<Exported> export(ByteString run, long oldestHeld) {
        List<Exported> keys = new ArrayList<>();
        for (ClaimRecord claim : decode(run).getClaimsList()) {
            if (claim.getSnapshot() >= oldestHeld) {
                ByteString name = claim.getName();
                int idEnd = 1 + name.byteAt(0);
                var key = MarkKey.newBuilder()
                        .setKeyBytes(name.substring(idEnd))
                        .setSnapshot(claim.getSnapshot())
                        .setOperation(claim.getOperation())
                        .setNote(claim.getNote())
                        .setOutcome(claim.getOutcome())
                        .setReason(claim.getReason());
                byte[] id = name.substring(1, idEnd).toByteArray();
                var stored = StoredObject.newBuilder()
                        .setId(SpacePrefix.plain(id, 0, id.length).toStringUtf8())
                        .setKey(key);
                keys.add(new Exported(SpacePrefix.spaceOf(id, 0, id.length), stored.build()));
            }
        }
        return keys;
    }

    void load(ClaimRecord claim) {
        Malformed.unless(
                claim.getName().size() <= 1 + SpacePrefix.ID_BYTES + Limits.KEY_BYTES
                        && claim.getOutcome() != Outcome.UNRECOGNIZED
                        && claim.getReason() != WriteDetail.Reason.UNRECOGNIZED,
                "a claim is out of range");
        add(
                claim.getName().toByteArray(),
                new FirstUse(
                        claim.getSnapshot(),
                        claim.getOutcome(),
                        claim.getReason(),
                        claim.getOperation(),
                        claim.getNote()));
    }

    @Override
    public byte[] idBytes(int slot) {
        return page(slot).array();
    }

    @Override
    public int idOffset(int slot) {
        return slot % PAGE_BYTES + NAME;
    }

    @Override
    public int idLength(int slot) {
        return Byte.toUnsignedInt(page(slot).get(slot % PAGE_BYTES + NAME_LENGTH));
    }

    private static int outcomeIn(byte packed) {
        return packed & ((1 << REASON_SHIFT) - 1);
    }

    private static int reasonIn(byte packed) {
        return (packed & (HAS_NOTE - 1)) >> REASON_SHIFT;
    }

    private int noteBytes(int slot) {
        return page(slot).get(slot % PAGE_BYTES + OUTCOME) < 0 ? Long.BYTES : 0;
    }

    private ByteBuffer page(int slot) {
        return pages.get(Math.floorMod(slot / PAGE_BYTES - firstPageNumber, PAGE_NUMBERS));
    }

    private boolean isExpired(int slot, long snapshot) {
        return page(slot).getLong(slot % PAGE_BYTES) < clock.oldestHeld(snapshot);
    }
}
