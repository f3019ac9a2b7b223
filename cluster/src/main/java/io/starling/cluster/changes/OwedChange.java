package io.starling.cluster.changes;

import io.starling.api.Fields;
import io.starling.api.v1.Change;
import io.starling.model.Limits;
import java.util.concurrent.TimeUnit;

/**
 * The changes of one result that its reader could not take yet. They are folded whenever they have doubled, so they
 * never take much more than the result does, and the reader gets each member's newest state once.
 */
public class OwedChange {
    /** Changes that are further apart must not be folded, since a key may have gone to another object by then. */
    public static final long LONGEST_MICROS = TimeUnit.SECONDS.toMicros(Limits.LEAST_GONE_SECONDS) / 2;

    private static final int LEAST_FOLDED_BYTES = 1024;
    private static final int OVERHEAD_BYTES = 150;
    private static final int KEPT_BYTES = 1 << 20;
    private static final int CHANGE_FIELD = 1;

    /** What one thread needs to fold any number of them. */
    public static final class Folder {
        private final NetChange net = new NetChange();
        private final ProtoBuffer folded = new ProtoBuffer();
        private final Fields field = new Fields();
    }

    private final boolean moves;
    private final ProtoBuffer changes = new ProtoBuffer();
    private int foldedBytes;

    /** @param moves whether the reader wants to hear of members that stay */
    public OwedChange(boolean moves) {
        this.moves = moves;
    }

    /** What it takes on the heap. */
    public final long bytes() {
        return OVERHEAD_BYTES + (long) changes.array().length;
    }

    public final void add(byte[] change, int offset, int length, Folder folder) {
        if (NetChange.isReset(change, offset, length)) {
            startWith(change, offset, length);
        } else if (length > 0) {
            append(change, offset, length);
            if (changes.size() > 2 * foldedBytes + LEAST_FOLDED_BYTES) {
                ProtoBuffer folded = fold(folder);
                startWith(folded.array(), 0, folded.size());
            }
        }
    }

    /** Returns them as one change, which is valid until the folder is next used. */
    public final ProtoBuffer fold(Folder folder) {
        ProtoBuffer folded = folder.folded;
        folded.clear(KEPT_BYTES);
        for (Fields field = folder.field.open(changes.array(), 0, changes.size()); field.next(); ) {
            if (NetChange.isReset(changes.array(), field.start(), field.end() - field.start())) {
                folded.varintField(Change.RESET_FIELD_NUMBER, 1);
            }
            folder.net.add(0, field.start(), field.end());
        }
        folder.net.fold(changes.array(), moves, folded);
        return folded;
    }

    private void startWith(byte[] change, int offset, int length) {
        changes.clear(4 * (length + LEAST_FOLDED_BYTES));
        append(change, offset, length);
        foldedBytes = length;
    }

    private void append(byte[] change, int offset, int length) {
        changes.beginField(CHANGE_FIELD, length);
        changes.append(change, offset, length);
    }
}
