package io.starling.cluster.region;

import com.google.protobuf.ByteString;
import io.starling.cluster.parts.PartIds;
import io.starling.cluster.parts.PartialEntries;
import io.starling.cluster.parts.PartialEntries.Kind;
import io.starling.index.results.PartialSink;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What regions have reported on one thread, sorted by session and packed as it will be sent. The host only copies it. */
final class Results implements PartialSink {
    /** So much room is always kept, and so many times what it has lately held at once. */
    private static final int KEPT_BYTES = 256 << 10;

    private static final int MOST_ROOM_PER_BYTE = 4;

    /** Those for one session. */
    static final class Parcel {
        final int session;

        /** The parts that were wanted once and are whole, and those for which the index has no room. */
        final LongArrayList answered = new LongArrayList(0);

        final LongArrayList refused = new LongArrayList(0);

        private final PartialEntries.Writer entries = new PartialEntries.Writer();
        private int mostBytes;
        private int capacity;

        private Parcel(int session) {
            this.session = session;
        }

        /** They are valid until it is given more. */
        ByteString takeEntries() {
            return entries.buffer.take();
        }
    }

    private final List<Parcel> filled = new ArrayList<>();
    private @Nullable Parcel[] bySession = {};

    // The most that each parcel has ever held, in sum, and the most that all have held at once since the last trim.
    private long grownBytes;
    private long recentBytes;

    private long keptBytes;

    @Override
    public void partial(long tag, int count, double lastMeters, boolean complete, byte[] change, int at, int length) {
        Parcel parcel = parcel(GatewaySession.numberOf(tag));
        long id = tag & PartIds.MASK;
        parcel.entries.add(id, complete ? Kind.WHOLE : Kind.UNFINISHED, count, lastMeters, change, at, length);
        if (complete && GatewaySession.isWantedOnce(tag)) {
            parcel.answered.add(id);
        }
    }

    @Override
    public void pieceEnded(long tag) {
        note(tag, Kind.AWAITING_PULL);
    }

    @Override
    public void putOff(long tag) {
        note(tag, Kind.PUT_OFF);
    }

    /** The part has missed this snapshot's changes, so the gateway must hear that before it hears of the snapshot. */
    @Override
    public void refused(long tag) {
        note(tag, Kind.UNFINISHED);
        note(tag, Kind.PUT_OFF);
        note(tag, Kind.REFUSED);
        parcel(GatewaySession.numberOf(tag)).refused.add(tag & PartIds.MASK);
    }

    /** Puts another thread's behind its own. */
    void add(Parcel other) {
        Parcel own = parcel(other.session);
        own.entries.addAll(other.takeEntries());
        own.answered.addAll(other.answered);
        own.refused.addAll(other.refused);
    }

    /** The receiver must take each parcel's entries. */
    void moveTo(Consumer<Parcel> receiver) {
        long bytes = 0;
        for (int i = 0; i < filled.size(); i++) {
            Parcel parcel = filled.get(i);
            grownBytes += Math.max(0, parcel.entries.size() - parcel.mostBytes);
            parcel.mostBytes = Math.max(parcel.mostBytes, parcel.entries.size());
            bytes += parcel.entries.size();
            receiver.accept(parcel);
            parcel.entries.buffer.reuse();
            keptBytes += parcel.entries.buffer.capacity() - parcel.capacity;
            parcel.capacity = parcel.entries.buffer.capacity();
            parcel.answered.clear();
            parcel.refused.clear();
        }
        filled.clear();
        recentBytes = Math.max(recentBytes, bytes);
    }

    /** Lets go of buffers that a burst has grown, unless the time since the last call has needed them. */
    void trim() {
        if (grownBytes > KEPT_BYTES + MOST_ROOM_PER_BYTE * recentBytes) {
            letGo();
        }
        recentBytes = 0;
    }

    /** What its buffers took when they were last emptied. */
    long keptBytes() {
        return keptBytes;
    }

    /** Drops its buffers, which must be empty. */
    void letGo() {
        Arrays.fill(bySession, null);
        grownBytes = 0;
        keptBytes = 0;
    }

    private void note(long tag, Kind kind) {
        parcel(GatewaySession.numberOf(tag)).entries.add(tag & PartIds.MASK, kind, 0);
    }

    /** The caller must add an entry, unless it has just done so. */
    private Parcel parcel(int session) {
        if (session >= bySession.length) {
            bySession = Arrays.copyOf(bySession, session + 1);
        }
        Parcel parcel = bySession[session];
        if (parcel == null) {
            parcel = new Parcel(session);
            bySession[session] = parcel;
        }
        if (parcel.entries.size() == 0) {
            filled.add(parcel);
        }
        return parcel;
    }
}
