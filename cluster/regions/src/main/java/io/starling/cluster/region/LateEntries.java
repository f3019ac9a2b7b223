package io.starling.cluster.region;

import com.google.protobuf.ByteString;
import io.starling.api.ChangeBuffer;
import io.starling.cluster.changes.NetChange;
import io.starling.cluster.changes.OwedChange;
import io.starling.cluster.cuts.Snapshots;
import io.starling.cluster.parts.PartialEntries;
import io.starling.cluster.parts.PartialEntries.Kind;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The entries for which a session has had no room, merged part by part. They leave as frames that skip snapshots.
 *
 * <p>A query with parts on several hosts needs a snapshot that all of them report. So such a frame ends at the
 * anchor of the highest rank that has passed while it gathered, which any other host that is no later reports too.
 */
final class LateEntries {
    /** All that one part has to say of a span. */
    private static final class Owed extends OwedChange {
        @Nullable
        Kind kind;

        int count;
        double measure;
        /** The entries without a change, and their measures. */
        @Nullable
        Map<Kind, Double> notes;

        Owed(HostedPart part) {
            super(part.moves, NetChange.Leavers.NAMED);
        }
    }

    /** Some snapshots in a row, of which the gateway will hear only the last. */
    private static final class Span {
        final Long2ObjectLinkedOpenHashMap<Owed> parts = new Long2ObjectLinkedOpenHashMap<>();
        long through;

        Span(long snapshot) {
            through = snapshot;
        }
    }

    private final LongFunction<@Nullable HostedPart> parts;
    private final OwedChange.Folder folder = new OwedChange.Folder();
    private final PartialEntries.Reader entry = new PartialEntries.Reader();
    /** These take no more entries, and the first may have left in part. */
    private final ArrayDeque<Span> sealed = new ArrayDeque<>();

    private @Nullable Span toAnchor;
    private @Nullable Span newest;
    private long bytes;

    /** @param parts finds a part by its id, unless the gateway has dropped or replaced it */
    LateEntries(LongFunction<@Nullable HostedPart> parts) {
        this.parts = parts;
    }

    boolean isEmpty() {
        return newest == null && sealed.isEmpty();
    }

    boolean hasSealed() {
        return !sealed.isEmpty();
    }

    long bytes() {
        return bytes;
    }

    /** Even without entries, the gateway is then owed this snapshot or a later one. */
    void add(long snapshot, ByteString entries) {
        if (newest != null && snapshot > newest.through) {
            goOn(newest);
        }
        newest = newest == null ? new Span(snapshot) : newest;
        newest.through = snapshot;
        addTo(newest, entries);
    }

    /** Seals only what has gathered up to the anchor, so that the rest goes on merging. False if there is no anchor. */
    boolean sealToAnchor() {
        boolean any = toAnchor != null && sealed.add(toAnchor);
        toAnchor = null;
        return any;
    }

    void seal() {
        sealToAnchor();
        if (newest != null) {
            sealed.add(newest);
        }
        newest = null;
    }

    /** The snapshot of the oldest sealed span. */
    long nextSnapshot() {
        return sealed.getFirst().through;
    }

    /** Writes about so many bytes of that span's entries, and returns whether they were its last. */
    boolean writeSome(PartialEntries.Writer to, int mostBytes) {
        Span span = sealed.getFirst();
        while (!span.parts.isEmpty() && to.size() < mostBytes) {
            takeOut(span, to);
        }
        return span.parts.isEmpty() && sealed.remove(span);
    }

    private void goOn(Span span) {
        Span before = toAnchor;
        if (Snapshots.anchorRank(span.through) > (before == null ? -1 : Snapshots.anchorRank(before.through))) {
            toAnchor = before == null ? span : join(before, span);
            newest = null;
        }
    }

    private Span join(Span earlier, Span later) {
        var one = new PartialEntries.Writer();
        earlier.through = later.through;
        while (!later.parts.isEmpty()) {
            takeOut(later, one);
            addTo(earlier, one.buffer.take());
            one.buffer.reuse();
        }
        return earlier;
    }

    private void addTo(Span span, ByteString entries) {
        for (entry.open(entries); entry.next(); ) {
            Owed owed = span.parts.get(entry.part());
            if (owed == null) {
                HostedPart part = parts.apply(entry.part());
                if (part == null) {
                    continue;
                }
                owed = new Owed(part);
                span.parts.put(entry.part(), owed);
            } else {
                bytes -= owed.bytes();
            }
            merge(owed, span.through);
            bytes += owed.bytes();
        }
    }

    private void merge(Owed owed, long snapshot) {
        if (entry.kind() == Kind.WHOLE || entry.kind() == Kind.UNFINISHED) {
            owed.kind = entry.kind();
            owed.count = entry.count();
            owed.measure = entry.measure();
            owed.notes = entry.isReset() ? null : owed.notes;
            owed.add(entry.bytes(), entry.changeOffset(), entry.changeLength(), snapshot, folder);
            return;
        }
        Map<Kind, Double> notes = owed.notes == null ? new EnumMap<>(Kind.class) : owed.notes;
        owed.notes = notes;
        notes.put(entry.kind(), entry.measure());
        if (entry.kind() == Kind.EVICTED || entry.kind() == Kind.REFUSED) {
            // It misses the rest of the span, so the gateway must not take it for exact at the end.
            owed.kind = Kind.UNFINISHED;
            notes.put(Kind.PUT_OFF, 0.0);
        }
    }

    private void takeOut(Span span, PartialEntries.Writer to) {
        long id = span.parts.firstLongKey();
        Owed owed = span.parts.removeFirst();
        bytes -= owed.bytes();
        if (parts.apply(id) == null) {
            return;
        }
        if (owed.kind != null) {
            ChangeBuffer change = owed.fold(span.through, folder);
            to.add(id, owed.kind, owed.count, owed.measure, change.array(), 0, change.size());
        }
        if (owed.notes != null) {
            owed.notes.forEach((kind, measure) -> to.add(id, kind, measure));
        }
    }
}
