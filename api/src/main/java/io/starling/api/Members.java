package io.starling.api;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The members of one result, kept current by its changes. Not thread-safe. A subclass can put what else each change
 * touches in the same cache line.
 *
 * <p>Members stay encoded, in {@link Block}s that are changed in place, so millions of them cost the collector little.
 * Most results are one block. A larger one finds its blocks by the leading bits of a key's hash, and splits a block
 * that is full (extendible hashing). So no change ever has to move more than one block's members.
 */
public class Members {
    /** The order of a nearest result: by distance or cost by road, then by the id's UTF-8 bytes. */
    public static final Comparator<Member> RANK = Comparator.comparingDouble(Members::rankingValue)
            .thenComparing(Member::getIdBytes, ByteString.unsignedLexicographicalComparator());

    /** A reset aims at up to this many members for a block, which leaves room for chance. */
    private static final int MOST_PLANNED = 5 * Block.MOST_SLOTS / 8;

    private static final byte[] EMPTY = Block.create(0, 0, 0);

    static {
        Block.share(EMPTY);
    }

    /** What few results need. */
    private static final class Extras {
        int count = ChangeReader.NO_COUNT;

        /** The states that are too long for a slot, by key, and those of the last change's leavers. */
        final Map<Integer, byte[]> apart = new HashMap<>();

        final Map<Integer, byte[]> gone = new HashMap<>();
    }

    private int size;
    private byte[] only = EMPTY;

    /**
     * If set, it stands in for the only block. A block is listed once for each hash that its depth leaves open. Only the
     * prefetcher reads this from outside.
     */
    byte @Nullable [][] directory;

    private @Nullable Extras extras;
    private ByteString heading = ByteString.EMPTY;

    public final void apply(Change change) {
        ChangeBuffer packed = ChangeBuffer.of(change, 0);
        var changes = new ChangeList();
        changes.clear(packed.array());
        changes.add(0, packed.size(), 0);
        apply(changes, 0);
    }

    public final void apply(ChangeList changes, int index) {
        int first = changes.firstEntry(index);
        int end = changes.firstEntry(index + 1);
        if (changes.isReset(index)) {
            reset(changes, index);
        } else if (extras != null) {
            extras.gone.clear();
        }
        // Leavers go last, so that nobody takes their slots before the next change.
        if (end - first <= MembersPrefetcher.MOST_ENTRIES) {
            put(changes, first, end);
            remove(changes, first, end);
            return;
        }
        for (int from = first; from < end; from += MembersPrefetcher.SLICE) {
            int to = Math.min(end, from + MembersPrefetcher.SLICE);
            changes.prefetcher.fetchSlice(this, changes, from, to, false);
            put(changes, from, to);
        }
        for (int from = first; from < end; from += MembersPrefetcher.SLICE) {
            int to = Math.min(end, from + MembersPrefetcher.SLICE);
            changes.prefetcher.fetchSlice(this, changes, from, to, true);
            remove(changes, from, to);
        }
    }

    /** Whether a reset names just these members, and unless only ids count, with the same fields. */
    public final boolean equalsReset(ChangeList changes, int index, boolean idsOnly) {
        if (changes.entryCount(index) != size
                || changes.count(index) != count()
                || !changes.heading(index).equals(heading)) {
            return false;
        }
        for (int entry = changes.firstEntry(index); entry < changes.firstEntry(index + 1); entry++) {
            byte[] block = blockOf(changes.key(entry));
            int slot = Block.find(block, changes.key(entry));
            int at = Block.slotAt(block, slot);
            if (slot == Block.ABSENT || !changes.hasId(entry, block, at + Block.ID)) {
                return false;
            }
            if (!idsOnly
                    && !(changes.hasReport(entry, block, at)
                            && changes.hasStateOf(entry, withoutId(block, at, changes.key(entry))))) {
                return false;
            }
        }
        return true;
    }

    /** Whether it is the result of a query that counts, which has a size and lists nobody. */
    public final boolean isCount() {
        return count() != ChangeReader.NO_COUNT;
    }

    /** What the last reset said of the whole result: {@code center}, or {@code map} and {@code off_road}. */
    public final Change heading() {
        return ChangeReader.parseHeading(heading);
    }

    public final int size() {
        return isCount() ? count() : size;
    }

    /** The key must be a member's. */
    public final Member get(int key) {
        return decode(blockOf(key), slotOf(blockOf(key), key), key);
    }

    /** Returns a copy in {@link #RANK} order. */
    public final List<Member> ranked() {
        List<Member> members = new ArrayList<>(size);
        forEachBlock(block -> {
            for (int cell = 0; cell < Block.cells(block); cell++) {
                if (Block.key(block, cell) != Block.NO_KEY) {
                    members.add(decode(block, Block.slot(block, cell), Block.key(block, cell)));
                }
            }
        });
        members.sort(RANK);
        return members;
    }

    /** The distance of a nearest result's last member, or 0. It decodes no id. */
    public final double farthestMeters() {
        double[] farthest = {0};
        forEachBlock(block -> {
            for (int cell = 0; cell < Block.cells(block); cell++) {
                if (Block.key(block, cell) != Block.NO_KEY) {
                    int at = Block.slotAt(block, Block.slot(block, cell));
                    farthest[0] = Math.max(farthest[0], withoutId(block, at, Block.key(block, cell)).meters);
                }
            }
        });
        return farthest[0];
    }

    /** Returns those who left with the last change, which is given again, as they last were. */
    public final List<Member> left(ChangeList changes, int index) {
        return named(changes, index, ChangeList.LEFT);
    }

    /** Returns those who entered with the last change, which is given again. */
    public final List<Member> entered(ChangeList changes, int index) {
        return named(changes, index, ChangeList.ENTERED);
    }

    /** Returns those who moved with the last change, which is given again. */
    public final List<Member> moved(ChangeList changes, int index) {
        return named(changes, index, ChangeList.MOVED);
    }

    /** A large result shares its blocks with the copy, and each side copies one when it first changes it. */
    public final Members copy() {
        var copy = new Members();
        copy.size = size;
        copy.heading = heading;
        copy.only = Block.isShared(only) ? only : only.clone();
        if (extras != null) {
            Extras copied = copy.extras();
            copied.count = extras.count;
            copied.apart.putAll(extras.apart);
        }
        byte[][] places = directory;
        if (places != null) {
            forEachBlock(Block::share);
            copy.directory = places.clone();
        }
        return copy;
    }

    /** Exchanges the contents of the two. */
    public final void swapWith(Members other) {
        int ownSize = size;
        byte[] ownBlock = only;
        byte[][] ownDirectory = directory;
        Extras ownExtras = extras;
        ByteString ownHeading = heading;
        heading = other.heading;
        other.heading = ownHeading;
        directory = other.directory;
        other.directory = ownDirectory;
        size = other.size;
        only = other.only;
        extras = other.extras;
        other.size = ownSize;
        other.only = ownBlock;
        other.extras = ownExtras;
    }

    final byte[] blockOf(int key) {
        byte[][] places = directory;
        return places == null ? only : places[placeOf(key, places)];
    }

    private static double rankingValue(Member member) {
        return member.hasRoadSeconds()
                ? member.getRoadSeconds()
                : member.hasRoadMeters() ? member.getRoadMeters() : member.getMeters();
    }

    private int count() {
        return extras == null ? ChangeReader.NO_COUNT : extras.count;
    }

    private Extras extras() {
        extras = Objects.requireNonNullElseGet(extras, Extras::new);
        return extras;
    }

    /** Sizes the blocks for what enters. A small result keeps its block if that will do. */
    private void reset(ChangeList changes, int index) {
        int first = changes.firstEntry(index);
        int entering = changes.entryCount(index);
        int width = 0;
        for (int entry = first; entry < first + Math.min(entering, Block.MOST_SLOTS); entry++) {
            width = Math.max(width, Block.widthFor(changes.idBytes(entry), changes.stateBytes(entry)));
        }
        size = 0;
        directory = null;
        extras = null;
        ByteString given = changes.heading(index);
        if (!given.equals(heading)) {
            heading = given;
        }
        if (changes.count(index) != ChangeReader.NO_COUNT) {
            extras().count = changes.count(index);
        }
        if (entering > MOST_PLANNED) {
            int depth = Integer.SIZE - Integer.numberOfLeadingZeros((entering - 1) / MOST_PLANNED);
            byte[][] places = new byte[1 << depth][];
            for (int place = 0; place < places.length; place++) {
                places[place] = Block.create(roomFor(entering >> depth), width, depth);
            }
            directory = places;
            only = EMPTY;
        } else if (Block.isShared(only) || entering > Block.capacity(only) || isTooLarge(only, entering)) {
            only = entering == 0 ? EMPTY : Block.create(roomFor(entering), width, 0);
        } else {
            Block.clear(only);
        }
    }

    private void put(ChangeList changes, int from, int to) {
        for (int entry = from; entry < to; entry++) {
            int kind = changes.kind(entry);
            if (kind == ChangeList.ENTERED) {
                enter(changes, entry);
            } else if (kind == ChangeList.MOVED) {
                move(changes, entry);
            }
        }
    }

    private void enter(ChangeList changes, int entry) {
        int key = changes.key(entry);
        int width = Block.widthFor(changes.idBytes(entry), changes.stateBytes(entry));
        byte[] block = blockOf(key);
        if (Block.isShared(block)
                || width > Block.width(block)
                || Block.isFull(block)
                || isTooLarge(block, Block.size(block))) {
            block = rebuild(key, width);
        }
        assert Block.find(block, key) == Block.ABSENT : "Object " + key + " enters twice";
        int at = Block.slotAt(block, Block.take(block, key));
        changes.copyReport(entry, block, at);
        changes.copyIdAndState(entry, block, at + Block.ID, width - Block.ID);
        noteState(changes, entry, block, at);
        size++;
    }

    private void move(ChangeList changes, int entry) {
        int key = changes.key(entry);
        byte[] block = blockOf(key);
        int at = Block.slotAt(block, slotOf(block, key));
        boolean lean = changes.stateBytes(entry) == 0;
        int idBytes = lean ? 0 : 1 + block[at + Block.ID];
        int width = Block.widthFor(idBytes, changes.stateBytes(entry));
        if (Block.isShared(block) || width > Block.width(block)) {
            block = rebuild(key, width);
            at = Block.slotAt(block, slotOf(block, key));
        }
        changes.copyReport(entry, block, at);
        if (!lean) {
            changes.copyIdAndState(entry, block, at + Block.ID + idBytes, width - Block.ID - idBytes);
            noteState(changes, entry, block, at);
        }
    }

    private void noteState(ChangeList changes, int entry, byte[] block, int slotAt) {
        int length = changes.stateBytes(entry);
        if (length > Block.MOST_INLINE_BYTES) {
            length = Block.KEPT_APART;
            extras().apart.put(changes.key(entry), changes.state(entry));
        } else if (extras != null && !extras.apart.isEmpty()) {
            extras.apart.remove(changes.key(entry));
        }
        block[slotAt + Block.STATE_BYTES] = (byte) length;
    }

    private void remove(ChangeList changes, int from, int to) {
        for (int entry = from; entry < to; entry++) {
            if (changes.kind(entry) == ChangeList.LEFT) {
                changes.setFreedSlot(entry, remove(changes.key(entry)));
            }
        }
    }

    private int remove(int key) {
        byte[] block = blockOf(key);
        int slot = present(key, Block.free(Block.isShared(block) ? install(key, Block.unshared(block)) : block, key));
        size--;
        if (extras != null && !extras.apart.isEmpty() && extras.apart.containsKey(key)) {
            extras.gone.put(key, extras.apart.remove(key));
        }
        return slot;
    }

    private static int slotOf(byte[] block, int key) {
        return present(key, Block.find(block, key));
    }

    private static int present(int key, int slot) {
        if (slot == Block.ABSENT) {
            throw new IllegalStateException("Object " + Integer.toUnsignedString(key) + " is no member");
        }
        return slot;
    }

    /** Gives the key a block of its own result that is wide enough, and has room for a new member. */
    private byte[] rebuild(int key, int width) {
        while (Block.capacity(blockOf(key)) == Block.MOST_SLOTS && Block.isFull(blockOf(key))) {
            split(key);
        }
        byte[] old = blockOf(key);
        byte[] block = Block.create(roomFor(Block.size(old) + 1), Math.max(width, Block.width(old)), Block.depth(old));
        copyThose(old, 0, 0, block);
        return install(key, block);
    }

    private void split(int key) {
        byte[] full = blockOf(key);
        int depth = Block.depth(full) + 1;
        byte[][] old = Objects.requireNonNullElse(directory, new byte[][] {only});
        byte[][] places = old.length < 1L << depth ? new byte[2 * old.length][] : old;
        if (places.length > old.length) {
            Arrays.setAll(places, place -> old[place / 2]);
        }
        directory = places;
        only = EMPTY;
        int bit = 1 << (Integer.SIZE - depth);
        for (int half : new int[] {0, bit}) {
            byte[] block = Block.create(Block.MOST_SLOTS, Block.width(full), depth);
            copyThose(full, bit, half, block);
            list((hash(key) & ~bit) | half, block, places);
        }
    }

    /** Copies the members whose hashes have this value in these bits. */
    private static void copyThose(byte[] from, int bits, int value, byte[] to) {
        for (int cell = 0; cell < Block.cells(from); cell++) {
            int key = Block.key(from, cell);
            if (key != Block.NO_KEY && (hash(key) & bits) == value) {
                Block.copy(from, cell, to);
            }
        }
    }

    private byte[] install(int key, byte[] block) {
        byte[][] places = directory;
        if (places == null) {
            only = block;
        } else {
            list(hash(key), block, places);
        }
        return block;
    }

    private static void list(int hash, byte[] block, byte[][] places) {
        int count = places.length >> Block.depth(block);
        int first = (hash >>> Integer.numberOfLeadingZeros(places.length - 1)) & -count;
        Arrays.fill(places, first, first + count, block);
    }

    private void forEachBlock(Consumer<byte[]> action) {
        byte[][] places = Objects.requireNonNullElse(directory, new byte[][] {only});
        for (int place = 0; place < places.length; place += places.length >> Block.depth(places[place])) {
            action.accept(places[place]);
        }
    }

    private List<Member> named(ChangeList changes, int index, int kind) {
        List<Member> members = new ArrayList<>();
        for (int entry = changes.firstEntry(index); entry < changes.firstEntry(index + 1); entry++) {
            if (changes.kind(entry) == kind) {
                int key = changes.key(entry);
                byte[] block = blockOf(key);
                members.add(
                        decode(block, kind == ChangeList.LEFT ? changes.freedSlot(entry) : slotOf(block, key), key));
            }
        }
        return members;
    }

    private Member decode(byte[] block, int slot, int key) {
        int at = Block.slotAt(block, slot);
        return withoutId(block, at, key)
                .toMember()
                .setIdBytes(ByteString.copyFrom(block, at + Block.ID + 1, block[at + Block.ID]))
                .build();
    }

    private PackedMember withoutId(byte[] block, int at, int key) {
        var member = new PackedMember();
        member.key = key;
        member.readKeptReport(block, at);
        member.stateBytes = Byte.toUnsignedInt(block[at + Block.STATE_BYTES]);
        if (member.stateBytes == Block.KEPT_APART) {
            member.lieIn(Objects.requireNonNull(
                    extras().apart.getOrDefault(key, extras().gone.get(key))));
            member.stateBytes = member.bytes().length;
        } else {
            member.lieIn(block);
            member.stateAt = at + Block.ID + 1 + block[at + Block.ID];
        }
        return member;
    }

    private static int roomFor(int members) {
        return Math.min(Block.MOST_SLOTS, members + members / 4 + 2);
    }

    private static boolean isTooLarge(byte[] block, int members) {
        return Block.capacity(block) > 4 * members + 16;
    }

    private static int placeOf(int key, byte[][] places) {
        return (int) ((Integer.toUnsignedLong(hash(key)) * places.length) >>> Integer.SIZE);
    }

    /** Different keys have different hashes, so splitting always ends. */
    private static int hash(int key) {
        int mixed = key * 0x9E3779B1;
        return (mixed ^ (mixed >>> 15)) * 0x85EBCA6B;
    }
}
