package io.starling.cluster.feed;

import com.google.protobuf.ByteString;
import io.starling.model.ObjectState;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard's changes of the last two seconds, so that a host can resume at any copy after a failover.
 *
 * <p>Changes are packed into pages that are used again, because a heap object for each would live just long enough to
 * be copied by every collection.
 */
final class History {
    private static final long KEPT_MICROS = 2_000_000;

    /** A pause between cuts ages the history by this much at most, since no host could move on during it. */
    private static final long LONGEST_STEP_MICROS = 200_000;

    private static final int SMALLEST_PAGE_BYTES = 1024;
    private static final int LARGEST_PAGE_BYTES = 64 * 1024;
    private static final int MAX_CHANGE_BYTES = 16 + Rows.MAX_BYTES;
    private static final int WAS_PRESENT = 1;
    private static final int LABELS_CHANGED = 2;
    private static final int REMOVED = 4;

    private final ArrayDeque<Run> runs = new ArrayDeque<>();
    private Page page = new Page(0);
    private @Nullable Page spare;
    private @Nullable Run open;
    private long start;
    private long reached;
    private long ageMicros;

    History(long snapshot) {
        start = snapshot;
        reached = snapshot;
    }

    /** Every change after this snapshot is held. */
    long start() {
        return start;
    }

    /** Every change up to this snapshot has been added. */
    long reached() {
        return reached;
    }

    /** Whether the shard's table is exactly that of {@link #reached}, with no later change applied. */
    boolean atRest() {
        return open == null || open.snapshot <= reached;
    }

    void placed(long snapshot, ObjectState now, ByteString labels, boolean relabelled, boolean was, int lon, int lat) {
        Run run = begin(snapshot, (was ? WAS_PRESENT : 0) | (relabelled ? LABELS_CHANGED : 0), now.key, lon, lat);
        ByteBuffer out = page.bytes;
        out.putShort(page.numberOf(labels));
        int lengthAt = out.position();
        out.position(lengthAt + 1);
        Rows.putBody(out, now, snapshot);
        out.put(lengthAt, (byte) (out.position() - lengthAt - 1));
        run.to = out.position();
    }

    void removed(long snapshot, int key, int oldLonE7, int oldLatE7) {
        Run run = begin(snapshot, WAS_PRESENT | REMOVED, key, oldLonE7, oldLatE7);
        run.to = page.bytes.position();
    }

    void reach(long snapshot) {
        if (snapshot <= reached) {
            return;
        }
        ageMicros += Math.min(snapshot - reached, LONGEST_STEP_MICROS);
        reached = snapshot;
    }

    /** Forgets old changes. Call it only when subscribers have been given all that is reached. */
    void trim(long moreMicros) {
        while (runs.size() > 1 && ageMicros - runs.getFirst().bornMicros > KEPT_MICROS + moreMicros) {
            if (runs.getFirst().snapshot > reached) {
                return;
            }
            Run dropped = runs.removeFirst();
            start = dropped.snapshot;
            if (dropped.page != runs.getFirst().page) {
                spare = dropped.page;
            }
        }
    }

    /** Shows the visitor each change after {@code since} and up to {@link #reached}, in order. */
    void replay(long since, Change change, Runnable visitor) {
        List<Run> newestFirst = new ArrayList<>();
        for (var older = runs.descendingIterator(); older.hasNext(); ) {
            Run run = older.next();
            if (run.snapshot <= since) {
                break;
            }
            if (run.snapshot <= reached) {
                newestFirst.add(run);
            }
        }
        for (int i = newestFirst.size() - 1; i >= 0; i--) {
            Run run = newestFirst.get(i);
            change.snapshot = run.snapshot;
            change.page = run.page;
            for (int at = run.from; at < run.to; ) {
                at = change.read(at);
                visitor.run();
            }
        }
    }

    private Run begin(long snapshot, int flags, int key, int oldLonE7, int oldLatE7) {
        Run run = open;
        if (page.bytes.remaining() < MAX_CHANGE_BYTES) {
            page = nextPage();
            run = null;
        }
        if (run == null || run.snapshot != snapshot) {
            run = new Run(snapshot, page, ageMicros);
            runs.addLast(run);
            open = run;
        }
        page.bytes.put((byte) flags).putInt(key).putInt(oldLonE7).putInt(oldLatE7);
        return run;
    }

    /** Pages grow while the history needs more of them, so a quiet shard stays small. */
    private Page nextPage() {
        Page used = spare;
        spare = null;
        if (used != null && used.bytes.capacity() >= page.bytes.capacity()) {
            used.clear();
            return used;
        }
        return new Page(Math.min(Math.max(2 * page.bytes.capacity(), SMALLEST_PAGE_BYTES), LARGEST_PAGE_BYTES));
    }

    /** A view of one change, which {@link #replay} moves along. */
    static final class Change {
        long snapshot;
        int key;
        int oldLonE7;
        int oldLatE7;
        int lonE7;
        int latE7;

        private Page page = new Page(0);
        private int flags;
        private int labelsNumber;
        private int bodyAt;
        private int bodyLength;

        boolean wasPresent() {
            return (flags & WAS_PRESENT) != 0;
        }

        boolean removed() {
            return (flags & REMOVED) != 0;
        }

        boolean labelsChanged() {
            return (flags & LABELS_CHANGED) != 0;
        }

        ByteString labels() {
            return page.labels.get(labelsNumber);
        }

        void copyBody(ByteBuffer out) {
            out.put(page.array, bodyAt, bodyLength);
        }

        private int read(int at) {
            ByteBuffer in = page.bytes;
            flags = in.get(at);
            key = in.getInt(at + 1);
            oldLonE7 = in.getInt(at + 5);
            oldLatE7 = in.getInt(at + 9);
            if (removed()) {
                return at + 13;
            }
            labelsNumber = in.getShort(at + 13);
            bodyLength = in.get(at + 15);
            bodyAt = at + 16;
            lonE7 = in.getInt(bodyAt);
            latE7 = in.getInt(bodyAt + 4);
            return bodyAt + bodyLength;
        }
    }

    /** The changes of one snapshot within one page. */
    private static final class Run {
        final long snapshot;
        final Page page;
        final long bornMicros;
        final int from;
        int to;

        Run(long snapshot, Page page, long bornMicros) {
            this.snapshot = snapshot;
            this.page = page;
            this.bornMicros = bornMicros;
            this.from = page.bytes.position();
        }
    }

    private static final class Page {
        final byte[] array;
        final ByteBuffer bytes;
        final List<ByteString> labels = new ArrayList<>();

        /** By hash, where a label set was last put in the list. Most fleets have a handful. */
        private final short[] recent = new short[32];

        Page(int capacity) {
            array = new byte[capacity];
            bytes = Rows.wrap(array);
        }

        short numberOf(ByteString set) {
            int bucket = set.hashCode() & (recent.length - 1);
            if (recent[bucket] >= labels.size() || !labels.get(recent[bucket]).equals(set)) {
                recent[bucket] = (short) labels.size();
                labels.add(set);
            }
            return recent[bucket];
        }

        void clear() {
            bytes.clear();
            labels.clear();
        }
    }
}
