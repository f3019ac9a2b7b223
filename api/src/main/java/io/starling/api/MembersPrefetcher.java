package io.starling.api;

import org.jspecify.annotations.Nullable;

/**
 * Reads into the processor's cache what changes will touch in their results. A miss by itself takes many times as long
 * as one among others, and misses overlap only in a loop that does little else. So each step first works out its places,
 * and then reads them all.
 */
final class MembersPrefetcher {
    /** A change with more entries is fetched by itself, a slice at a time. */
    static final int MOST_ENTRIES = 32;

    static final int SLICE = 128;

    private static final byte[][] NO_DIRECTORY = {};

    /** Kept so that the compiler cannot drop the reads that make it. */
    long sum;

    private int[] entries = new int[0];
    private int[] firsts = entries;
    private int[] lasts = entries;

    /** Takes the result of each change, by the change's index. */
    void fetch(@Nullable Members[] results, ChangeList changes) {
        fetchDirectories(results);
        byte[][] blocks = makeRoom(Math.min(changes.firstEntry(results.length), results.length * MOST_ENTRIES));
        int count = 0;
        for (int index = 0; index < results.length; index++) {
            Members result = results[index];
            if (result != null && changes.entryCount(index) <= MOST_ENTRIES) {
                for (int entry = changes.firstEntry(index); entry < changes.firstEntry(index + 1); entry++) {
                    entries[count] = entry;
                    blocks[count++] = result.blockOf(changes.key(entry));
                }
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

    private void fetchDirectories(@Nullable Members[] results) {
        long read = 0;
        for (Members result : results) {
            byte[][] directory = result == null ? null : result.directory;
            read += (directory == null ? NO_DIRECTORY : directory).length;
        }
        sum += read;
    }

    private void fetch(byte[][] blocks, int count, ChangeList changes) {
        fetchHeaders(blocks, count);
        fetchKeys(blocks, count, changes);
        int written = 0;
        for (int at = 0; at < count; at++) {
            if (changes.kind(entries[at]) != ChangeList.LEFT) {
                locate(written, blocks[at], entries[at], changes);
                blocks[written++] = blocks[at];
            }
        }
        fetchSlots(blocks, written);
    }

    private void fetchHeaders(byte[][] blocks, int count) {
        long read = 0;
        for (int at = 0; at < count; at++) {
            read += Block.capacity(blocks[at]);
        }
        sum += read;
    }

    private void fetchKeys(byte[][] blocks, int count, ChangeList changes) {
        long read = 0;
        for (int at = 0; at < count; at++) {
            byte[] block = blocks[at];
            read += block[
                    Math.min(block.length - 1, Block.cellAt(block, Block.home(block, changes.key(entries[at])) + 1))];
        }
        sum += read;
    }

    private void fetchSlots(byte[][] blocks, int count) {
        long read = 0;
        for (int at = 0; at < count; at++) {
            read += blocks[at][firsts[at]] + blocks[at][(firsts[at] + lasts[at]) >>> 1] + blocks[at][lasts[at]];
        }
        sum += read;
    }

    private void locate(int at, byte[] block, int entry, ChangeList changes) {
        boolean enters = changes.kind(entry) == ChangeList.ENTERED;
        int key = changes.key(entry);
        int slot = Math.max(0, enters ? Block.freeSlot(block) : Block.find(block, key));
        int last = block.length - 1;
        int start = Block.slotAt(block, slot);
        firsts[at] = Math.min(last, start);
        lasts[at] = Math.min(last, start + Block.widthFor(changes.idBytes(entry), changes.stateBytes(entry)) - 1);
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
