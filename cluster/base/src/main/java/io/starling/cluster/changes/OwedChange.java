package io.starling.cluster.changes;

import io.starling.api.ChangeBuffer;
import io.starling.api.ChangeReader;
import io.starling.api.Cursor;

/**
 * The changes of one result that its reader could not take yet. They are folded whenever they have doubled, so they
 * never take much more than the result does, and the reader gets each member's newest state once.
 */
public class OwedChange {
    private static final int LEAST_FOLDED_BYTES = 1024;
    private static final int OVERHEAD_BYTES = 150;
    private static final int HEADER_BYTES = 20;
    private static final int KEPT_BYTES = 1 << 20;

    /** What one thread needs to fold any number of them. */
    public static final class Folder {
        private final NetChange net = new NetChange();
        private final ChangeBuffer folded = new ChangeBuffer();
        private final Cursor cursor = new Cursor();
    }

    private final boolean moves;
    private final NetChange.Leavers leavers;
    private final ProtoBuffer changes = new ProtoBuffer();
    private int foldedBytes;

    /** @param moves whether the reader wants to hear of members that stay */
    public OwedChange(boolean moves, NetChange.Leavers leavers) {
        this.leavers = leavers;
        this.moves = moves;
    }

    /** What it takes on the heap. */
    public final long bytes() {
        return OVERHEAD_BYTES + (long) changes.array().length;
    }

    public final void add(byte[] change, int offset, int length, long snapshot, Folder folder) {
        if (ChangeReader.isReset(change, offset, length)) {
            startWith(change, offset, length, snapshot);
        } else if (length > 0) {
            append(change, offset, length, snapshot);
            if (changes.size() > 2 * foldedBytes + LEAST_FOLDED_BYTES) {
                ChangeBuffer folded = fold(snapshot, folder);
                startWith(folded.array(), 0, folded.size(), snapshot);
            }
        }
    }

    /** Returns them as one change at the snapshot, which is valid until the folder is next used. */
    public final ChangeBuffer fold(long snapshot, Folder folder) {
        ChangeBuffer folded = folder.folded;
        folded.begin(snapshot, KEPT_BYTES);
        byte[] bytes = changes.array();
        for (Cursor in = folder.cursor.open(bytes, 0, changes.size()); in.hasMore(); ) {
            long writtenAt = in.varint();
            int length = (int) in.varint();
            int start = in.skip(length);
            folded.append(bytes, start, ChangeReader.resetBytes(bytes, start, length), snapshot);
            folder.net.add(0, start, start + length, writtenAt);
        }
        folder.net.fold(bytes, moves, leavers, folded);
        return folded;
    }

    private void startWith(byte[] change, int offset, int length, long snapshot) {
        changes.clear(4 * (length + LEAST_FOLDED_BYTES));
        append(change, offset, length, snapshot);
        foldedBytes = length;
    }

    /** Empties it for another result. */
    public final void clear() {
        changes.clear(KEPT_BYTES);
        foldedBytes = 0;
    }

    /** Adds a change without folding. Only the first may be a reset. */
    public final void append(byte[] change, int offset, int length, long snapshot) {
        var unused = changes.room(HEADER_BYTES + length);
        changes.varint(snapshot);
        changes.varint(length);
        changes.append(change, offset, length);
    }
}
