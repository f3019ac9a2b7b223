package io.starling.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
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
 * The members of one result, kept current by its changes. Not thread-safe.
 *
 * <p>Members stay encoded, in {@link Block}s that are changed in place, so millions of them cost the collector little.
 * A small result is one block. A larger one finds its blocks by the leading bits of a key's hash, and splits a block
 * that is full (extendible hashing). So no change ever has to move more than one block's members.
 */
public final class Members {
    /** The order of a nearest result: by distance, then by the id's UTF-8 bytes. */
    public static final Comparator<Member> RANK = Comparator.comparingDouble(Member::getMeters)
            .thenComparing(Member::getIdBytes, ByteString.unsignedLexicographicalComparator());

    /** A reset aims at up to this many members for a block, which leaves room for chance. */
    private static final int MOST_PLANNED = 40;

    private static final byte[] EMPTY = Block.create(0, 0, 0, 0);

    private static final byte[][] NO_DIRECTORY = {EMPTY};

    static {
        Block.share(EMPTY);
    }

    private int size;
    private int count = ChangeReader.NO_COUNT;
    private byte[] only = EMPTY;

    /**
     * Unless it has one place, it stands in for {@link #only}. A block is listed once for each hash that its depth leaves
     * open. Only the prefetcher reads this from outside.
     */
    byte[][] directory = NO_DIRECTORY;

    /** The fields that are too long for a slot, by key. Those of the last change's leavers are in {@link #gone}. */
    private @Nullable Map<Integer, byte[]> apart;

    private @Nullable Map<Integer, byte[]> gone;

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
            reset(changes, first, end);
            count = changes.count(index);
        }
        if (gone != null) {
            gone = null;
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
    public boolean equalsReset(ChangeList changes, int index, boolean idsOnly) {
        if (changes.entryCount(index) != size || changes.count(index) != count) {
            return false;
        }
        for (int entry = changes.firstEntry(index); entry < changes.firstEntry(index + 1); entry++) {
            byte[] block = blockOf(changes.key(entry));
            int slot = Block.find(block, changes.key(entry));
            if (slot == Block.ABSENT
                    || !changes.hasId(entry, block, Block.idAt(block, slot))
                    || !(idsOnly || Arrays.equals(changes.rest(entry), rest(block, slot, apart)))) {
                return false;
            }
        }
        return true;
    }

    /** Whether it is the result of a query that counts, which has a size and lists nobody. */
    public boolean isCount() {
        return count != ChangeReader.NO_COUNT;
    }

    public int size() {
        return isCount() ? count : size;
    }

    /** Returns a copy in {@link #RANK} order. */
    public List<Member> ranked() {
        List<Member> members = new ArrayList<>(size);
        forEachBlock(block -> {
            for (long left = Block.taken(block); left != 0; left &= left - 1) {
                members.add(decode(block, Long.numberOfTrailingZeros(left), apart));
            }
        });
        members.sort(RANK);
        return members;
    }

    /** Returns those who left with the last change, which is given again, as they last were. */
    public List<Member> left(ChangeList changes, int index) {
        List<Member> members = new ArrayList<>();
        for (int entry = changes.firstEntry(index); entry < changes.firstEntry(index + 1); entry++) {
            if (changes.kind(entry) == ChangeList.LEFT && changes.freedSlot(entry) != Block.ABSENT) {
                members.add(decode(blockOf(changes.key(entry)), changes.freedSlot(entry), gone));
            }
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

    /** A large result shares its blocks with the copy, and each side copies one when it first changes it. */
    public Members copy() {
        var copy = new Members();
        copy.size = size;
        copy.count = count;
        copy.apart = apart == null ? null : new HashMap<>(apart);
        if (directory.length == 1) {
            copy.only = Block.isShared(only) ? only : only.clone();
        } else {
            forEachBlock(Block::share);
            copy.directory = directory.clone();
        }
        return copy;
    }

    byte[] blockOf(int key) {
        byte[] listed = directory[placeOf(key, directory)];
        return directory.length == 1 ? only : listed;
    }

    /** Sizes the blocks for what enters. A small result keeps its block if that will do. */
    private void reset(ChangeList changes, int first, int end) {
        int entering = end - first;
        int idWidth = 0;
        int restWidth = 0;
        for (int entry = first; entry < Math.min(end, first + Block.MOST_SLOTS); entry++) {
            idWidth = Math.max(idWidth, changes.idColumnLength(entry));
            restWidth = Math.max(restWidth, restColumnLength(changes, entry));
        }
        size = 0;
        if (apart != null) {
            apart = null;
        }
        if (entering > Block.MOST_SLOTS) {
            int depth = Integer.SIZE - Integer.numberOfLeadingZeros((entering - 1) / MOST_PLANNED);
            directory = new byte[1 << depth][];
            for (int place = 0; place < directory.length; place++) {
                directory[place] = Block.create(roomFor(entering >> depth), idWidth, restWidth, depth);
            }
            only = EMPTY;
        } else if (Block.isShared(only) || entering > Block.capacity(only) || isTooLarge(only, entering)) {
            directory = NO_DIRECTORY;
            only = entering == 0 ? EMPTY : Block.create(roomFor(entering), idWidth, restWidth, 0);
        } else {
            Block.clear(only);
        }
    }

    private void put(ChangeList changes, int from, int to) {
        for (int entry = from; entry < to; entry++) {
            int kind = changes.kind(entry);
            if (kind != ChangeList.LEFT) {
                put(changes, entry, kind == ChangeList.ENTERED);
            }
        }
    }

    private void put(ChangeList changes, int entry, boolean enters) {
        int key = changes.key(entry);
        int idWidth = enters ? changes.idColumnLength(entry) : 0;
        int restWidth = restColumnLength(changes, entry);
        byte[] block = blockOf(key);
        int slot = Block.find(block, key);
        boolean isNew = slot == Block.ABSENT;
        if (isNew && !enters) {
            throw new IllegalStateException("Object " + Integer.toUnsignedString(key) + " is no member");
        }
        if (Block.isShared(block)
                || idWidth > Block.idWidth(block)
                || restWidth > Block.restWidth(block)
                || (isNew
                        && (Block.firstFree(block) == Block.capacity(block) || isTooLarge(block, Block.size(block))))) {
            block = rebuild(key, isNew, idWidth, restWidth);
            slot = Block.find(block, key);
        }
        if (isNew) {
            slot = Block.firstFree(block);
            Block.take(block, slot, key);
            size++;
        }
        if (enters) {
            changes.copyIdColumn(entry, block, Block.idAt(block, slot));
        }
        int at = Block.restAt(block, slot);
        int length = changes.restLength(entry);
        if (length > Block.MOST_INLINE_BYTES) {
            block[at] = (byte) Block.KEPT_APART;
            apart = Objects.requireNonNullElseGet(apart, HashMap::new);
            apart.put(key, changes.rest(entry));
        } else {
            block[at] = (byte) length;
            changes.copyRest(entry, block, at + 1);
            if (apart != null) {
                apart.remove(key);
            }
        }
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
        int slot = Block.find(block, key);
        if (slot == Block.ABSENT) {
            return slot;
        }
        Block.free(Block.isShared(block) ? install(key, Block.unshared(block)) : block, slot);
        size--;
        byte[] rest = apart == null ? null : apart.remove(key);
        if (rest != null) {
            gone = Objects.requireNonNullElseGet(gone, HashMap::new);
            gone.put(key, rest);
        }
        return slot;
    }

    /** Gives the key a block of its own result that is wide enough, and has room for a new member if need be. */
    private byte[] rebuild(int key, boolean isNew, int idWidth, int restWidth) {
        while (isNew && Block.size(blockOf(key)) == Block.MOST_SLOTS) {
            split(key);
        }
        byte[] old = blockOf(key);
        byte[] block = Block.create(
                roomFor(Block.size(old) + 1),
                Math.max(idWidth, Block.idWidth(old)),
                Math.max(restWidth, Block.restWidth(old)),
                Block.depth(old));
        return install(key, Block.copy(old, Block.taken(old), block));
    }

    private void split(int key) {
        byte[] full = blockOf(key);
        int depth = Block.depth(full) + 1;
        byte[][] places = directory.length == 1 ? new byte[][] {only} : directory;
        if (places.length < 1L << depth) {
            byte[][] old = places;
            places = new byte[2 * old.length][];
            Arrays.setAll(places, place -> old[place / 2]);
        }
        directory = places;
        only = EMPTY;
        int bit = 1 << (Integer.SIZE - depth);
        long upper = 0;
        for (int slot = 0; slot < Block.MOST_SLOTS; slot++) {
            upper |= (hash(Block.key(full, slot)) & bit) == 0 ? 0 : 1L << slot;
        }
        for (long half : new long[] {~upper, upper}) {
            byte[] block =
                    Block.create(roomFor(Long.bitCount(half)), Block.idWidth(full), Block.restWidth(full), depth);
            int hash = half == upper ? hash(key) | bit : hash(key) & ~bit;
            list(hash, Block.copy(full, half, block), places);
        }
    }

    private byte[] install(int key, byte[] block) {
        if (directory.length == 1) {
            only = block;
        } else {
            list(hash(key), block, directory);
        }
        return block;
    }

    private static void list(int hash, byte[] block, byte[][] places) {
        int count = places.length >> Block.depth(block);
        int first = (hash >>> Integer.numberOfLeadingZeros(places.length - 1)) & -count;
        Arrays.fill(places, first, first + count, block);
    }

    private void forEachBlock(Consumer<byte[]> action) {
        byte[][] places = directory.length == 1 ? new byte[][] {only} : directory;
        for (int place = 0; place < places.length; place += places.length >> Block.depth(places[place])) {
            action.accept(places[place]);
        }
    }

    private List<Member> named(ChangeList changes, int index, int kind) {
        List<Member> members = new ArrayList<>();
        for (int entry = changes.firstEntry(index); entry < changes.firstEntry(index + 1); entry++) {
            if (changes.kind(entry) == kind) {
                byte[] block = blockOf(changes.key(entry));
                members.add(decode(block, Block.find(block, changes.key(entry)), apart));
            }
        }
        return members;
    }

    private static Member decode(byte[] block, int slot, @Nullable Map<Integer, byte[]> apart) {
        int at = Block.idAt(block, slot);
        try {
            return Member.newBuilder()
                    .mergeFrom(rest(block, slot, apart))
                    .setIdBytes(ByteString.copyFrom(block, at + 1, block[at]))
                    .build();
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("A member is malformed", e);
        }
    }

    private static byte[] rest(byte[] block, int slot, @Nullable Map<Integer, byte[]> apart) {
        int at = Block.restAt(block, slot);
        int length = Byte.toUnsignedInt(block[at]);
        return length == Block.KEPT_APART
                ? Objects.requireNonNull(Objects.requireNonNull(apart).get(Block.key(block, slot)))
                : Arrays.copyOfRange(block, at + 1, at + 1 + length);
    }

    private static int restColumnLength(ChangeList changes, int entry) {
        int length = changes.restLength(entry);
        return length > Block.MOST_INLINE_BYTES ? 1 : 1 + length;
    }

    private static int roomFor(int members) {
        return Math.min(Block.MOST_SLOTS, members + members / 3 + 2);
    }

    private static boolean isTooLarge(byte[] block, int members) {
        return Block.capacity(block) > 4 * members + 16;
    }

    static int placeOf(int key, byte[][] places) {
        return (int) ((Integer.toUnsignedLong(hash(key)) * places.length) >>> Integer.SIZE);
    }

    /** Different keys have different hashes, so splitting always ends. */
    private static int hash(int key) {
        int mixed = key * 0x9E3779B1;
        return (mixed ^ (mixed >>> 15)) * 0x85EBCA6B;
    }
}
