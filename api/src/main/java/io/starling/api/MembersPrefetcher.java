package io.starling.api;

/**
 * Reads into the processor's cache what changes will touch in their results. A miss by itself takes many times as long
 * as one among others, and misses overlap only in a loop that does little else. So each step first works out its places,
 * and then reads them all.
 */
final class MembersPrefetcher {
    /** A change with more entries is fetched by itself, a slice at a time. */
    static final int MOST_ENTRIES = 32;

    static final int SLICE = 128;

    /** Kept so that the compiler cannot drop the reads that make it. */
    long sum;

    private int[] entries = new int[0];
    private int[] firsts = entries;
    private int[] lasts = entries;

    /** Takes the result of each change, by the change's index. */
    void fetch(Members[] results, ChangeList changes) {
        byte[][][] directories = new byte[results.length][][];
        for (int index = 0; index < results.length; index++) {
            directories[index] = results[index].directory;
        }
        fetchDirectories(directories);
        byte[][] blocks = makeRoom(Math.min(changes.firstEntry(results.length), results.length * MOST_ENTRIES));
        int count = 0;
        for (int index = 0; index < results.length; index++) {
            int end = changes.entryCount(index) > MOST_ENTRIES ? 0 : changes.firstEntry(index + 1);
            for (int entry = changes.firstEntry(index); entry < end; entry++) {
                entries[count] = entry;
                blocks[count++] = results[index].blockOf(changes.key(entry));
            }
        }
        fetch(blocks, count, changes);
    }

    /** Either the leavers or the others. */
    void fetchSlice(Members result, ChangeList changes, int from, int to, boolean leavers) {
        byte[][] blocks = makeRoom(to - from);
        int count = 0;
        for (int entry = from; entry < to; entry++) {
            if ((changes.kind(entry) == ChangeList.LEFT) == leavers) {
                entries[count] = entry;
                blocks[count++] = result.blockOf(changes.key(entry));
            }
        }
        fetch(blocks, count, changes);
    }

    private void fetchDirectories(byte[][][] directories) {
        long read = 0;
        for (byte[][] directory : directories) {
            read += directory.length;
        }
        sum += read;
    }

    private void fetch(byte[][] blocks, int count, ChangeList changes) {
        fetchHeaders(blocks, count);
        fetchDigests(blocks, count);
        for (int at = 0; at < count; at++) {
            locate(at, blocks[at], changes);
        }
        fetchSlots(blocks, count);
    }

    private void fetchHeaders(byte[][] blocks, int count) {
        long read = 0;
        for (int at = 0; at < count; at++) {
            read += blocks[at].length;
        }
        sum += read;
    }

    private void fetchDigests(byte[][] blocks, int count) {
        long read = 0;
        for (int at = 0; at < count; at++) {
            read += blocks[at][Block.slotsAt(Block.capacity(blocks[at])) - 1];
        }
        sum += read;
    }

    private void fetchSlots(byte[][] blocks, int count) {
        long read = 0;
        for (int at = 0; at < count; at++) {
            read += blocks[at][firsts[at]] + blocks[at][lasts[at]];
        }
        sum += read;
    }

    private void locate(int at, byte[] block, ChangeList changes) {
        int entry = entries[at];
        int kind = changes.kind(entry);
        int slot = Block.guess(block, changes.key(entry));
        int last = block.length - 1;
        int key = Block.keyAt(block, slot);
        firsts[at] = Math.min(last, kind == ChangeList.ENTERED ? key - Block.idWidth(block) : key);
        lasts[at] = Math.min(last, kind == ChangeList.LEFT ? key : key + Integer.BYTES + changes.restLength(entry));
    }

    /** The array is new each time: under G1, a store into an old one waits for all the reads before it. */
    private byte[][] makeRoom(int count) {
        if (count > entries.length) {
            entries = new int[2 * count];
            firsts = new int[2 * count];
            lasts = new int[2 * count];
        }
        return new byte[count][];
    }
}
