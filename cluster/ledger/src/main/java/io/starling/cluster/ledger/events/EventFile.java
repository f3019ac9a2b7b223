package io.starling.cluster.ledger.events;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.starling.cluster.env.Disk;
import io.starling.cluster.ledger.files.LedgerFiles;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.storage.Records;
import io.starling.cluster.wire.EventRecord;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Records with all of one shard's events between two snapshots. Its name has the first, and the last too once it is closed, so
 * a start reads only the files that were open. The methods that take the disk run on one lane.
 */
final class EventFile {
    private static final Pattern NAME =
            Pattern.compile("events-([0-9]{2})-([0-9]{18})(?:-([0-9]{18})(" + Pattern.quote(PieceFile.SUFFIX) + ")?)?");

    final int shard;
    final long after;
    // They include what still waits for the lane.
    long through;
    long bytes;

    /** Where it breaks off, while the sound records behind that are being copied. */
    OptionalLong damage = OptionalLong.empty();

    /** For one that was found on disk, it is null until {@link Thinning} has read it. */
    @Nullable
    SpaceTally tally;

    // For the lane alone.
    private String name;
    private long size;
    /** Where its first records begin, and after which snapshot. */
    private final LongArrayList offsets = new LongArrayList(new long[] {0});

    private final LongArrayList starts;
    private @Nullable PieceFile pieces;
    /** The last large record that was read, since its readers take a little at a time. */
    private WeakReference<EventRecord> large = new WeakReference<>(EventRecord.getDefaultInstance());

    /** Successive records: where they lie in the file, and between which snapshots. */
    private record Stretch(long start, long end, long after, long through) {
        boolean adjoins(Stretch next) {
            return end == next.start && through == next.after;
        }
    }

    EventFile(int shard, long after) {
        this.shard = shard;
        this.after = after;
        through = after;
        name = String.format(Locale.ROOT, "events-%02d-%018d", shard, after);
        starts = new LongArrayList(new long[] {after});
    }

    /** One that a start deletes, unless it has been closed. */
    static EventFile unfinished(int shard, long after, String kind) {
        var draft = new EventFile(shard, after);
        draft.name = PieceFile.UNFINISHED + kind + draft.name;
        return draft;
    }

    /** The file of this name if it is one of events and has any. One that was open is closed, and split at any damage. */
    static List<EventFile> recover(Disk disk, String name) {
        Matcher parts = NAME.matcher(name);
        if (!parts.matches() || !Shards.isValid(Integer.parseInt(parts.group(1)))) {
            return List.of();
        }
        List<EventFile> found = new ArrayList<>();
        var file = new EventFile(Integer.parseInt(parts.group(1)), Long.parseLong(parts.group(2)));
        file.name = name;
        file.pieces = parts.group(4) == null ? null : new PieceFile();
        try (Disk.File open = disk.open(name)) {
            file.bytes = open.size();
        }
        if (parts.group(3) != null) {
            file.through = Long.parseLong(parts.group(3));
        } else {
            file.through =
                    file.read(disk, file.after, Long.MAX_VALUE, record -> true).orElseThrow();
            found.addAll(file.moveSoundRecords(disk, file.through, Long.MAX_VALUE));
            found.forEach(moved -> file.bytes -= moved.bytes);
            file.close(disk, file.through);
        }
        if (file.through > file.after) {
            found.add(file);
        }
        return found;
    }

    /**
     * Moves what is left between these snapshots to closed files, none of which spans any damage. It works from the end, and
     * cuts off what it has saved, so room for one record is enough.
     */
    List<EventFile> moveSoundRecords(Disk disk, long from, long to) {
        List<EventFile> copies = new ArrayList<>();
        Deque<Stretch> rest = findSoundRecords(disk, from, to);
        while (!rest.isEmpty()) {
            Stretch moved = rest.removeLast();
            long mostBytes = disk.freeBytes() / 4;
            while (!rest.isEmpty() && rest.getLast().adjoins(moved) && moved.end - rest.getLast().start <= mostBytes) {
                Stretch before = rest.removeLast();
                moved = new Stretch(before.start, moved.end, before.after, moved.through);
            }
            copies.add(copy(disk, moved));
            try (Disk.File open = disk.open(name)) {
                open.truncate(moved.start);
                open.sync();
            }
        }
        return copies;
    }

    private Deque<Stretch> findSoundRecords(Disk disk, long from, long to) {
        Deque<Stretch> found = new ArrayDeque<>();
        try (Disk.File open = disk.reread(name)) {
            var records = new Records.Reader(open, 0);
            long reached = from;
            for (ByteBuffer next = records.next(); next != null || records.skipDamage(); next = records.next()) {
                long start = records.offset() - (next == null ? 0 : Records.framedBytes(next));
                EventRecord record = parse(next);
                if (record.getAfter() > after && record.getAfter() >= reached && record.getThrough() <= to) {
                    found.add(new Stretch(start, records.offset(), record.getAfter(), record.getThrough()));
                    reached = record.getThrough();
                }
            }
        }
        return found;
    }

    private EventFile copy(Disk disk, Stretch stretch) {
        if (disk.freeBytes() < stretch.end - stretch.start) {
            // A power cut may have kept this copy from an earlier try, and undone the cut that followed it.
            disk.delete(closedName(shard, stretch.after, stretch.through));
        }
        EventFile copy = unfinished(shard, stretch.after, "");
        try (Disk.File open = disk.reread(name);
                Disk.File target = disk.open(copy.name)) {
            ByteBuffer piece = ByteBuffer.allocate((int) Math.min(Pieces.BYTES, stretch.end - stretch.start));
            for (long at = stretch.start; at < stretch.end; at += piece.capacity()) {
                open.read(at, piece.clear().limit((int) Math.min(piece.capacity(), stretch.end - at)));
                target.write(at - stretch.start, piece.flip());
            }
        }
        copy.through = stretch.through;
        copy.bytes = stretch.end - stretch.start;
        copy.close(disk, copy.through);
        return copy;
    }

    static String closedName(int shard, long after, long through) {
        return String.format(Locale.ROOT, "events-%02d-%018d-%018d", shard, after, through);
    }

    /** For the lane alone. */
    String name() {
        return name;
    }

    boolean isInPieces() {
        return pieces != null;
    }

    boolean covers(long snapshot) {
        return after <= snapshot && snapshot < through;
    }

    boolean breaksOffAt(long snapshot) {
        return damage.equals(OptionalLong.of(snapshot));
    }

    void append(Disk disk, EventRecord record) {
        try (Disk.File open = disk.open(name)) {
            size = Records.append(open, size, ByteBuffer.wrap(record.toByteArray()));
        }
        note(record.getThrough(), size);
    }

    /** For one that is not listed yet. */
    void appendCopy(Disk disk, EventRecord record) {
        append(disk, record);
        through = record.getThrough();
        bytes = size;
    }

    /** Returns whether its records end at just this snapshot. */
    boolean readAll(Disk disk, long end, Consumer<EventRecord> reader) {
        long[] reached = {after};
        Predicate<EventRecord> each = record -> {
            reader.accept(record);
            reached[0] = record.getThrough();
            return true;
        };
        while (reached[0] < end) {
            if (read(disk, reached[0], end, each).isPresent()) {
                return false;
            }
        }
        return reached[0] == end;
    }

    void sync(Disk disk) {
        try (Disk.File open = disk.open(name)) {
            open.sync();
        }
    }

    /** Ends it at this snapshot. If that leaves nothing, it is deleted. */
    void close(Disk disk, long last) {
        String closed = closedName(shard, after, last);
        if (last == after) {
            disk.delete(name);
        } else if (pieces == null) {
            sync(disk);
            disk.rename(name, closed);
            name = closed;
        }
    }

    /**
     * Hands the reader the records between these snapshots, for as long as it returns true.
     *
     * @return the snapshot at which the file breaks off, if the reading came to that
     */
    OptionalLong read(Disk disk, long from, long to, Predicate<EventRecord> reader) {
        if (pieces != null) {
            return pieces.read(disk, name, reader) ? OptionalLong.empty() : OptionalLong.of(after);
        }
        EventRecord known = large.get();
        if (known != null && known.getAfter() <= from && from < known.getThrough() && known.getThrough() <= to) {
            boolean unusedWantsMore = reader.test(known);
            return OptionalLong.empty();
        }
        int found = Arrays.binarySearch(starts.elements(), 0, starts.size(), from);
        int first = found < 0 ? ~found - 1 : found;
        long reached = starts.getLong(first);
        try (Disk.File open = disk.open(name)) {
            for (var records = new Records.Reader(open, offsets.getLong(first)); reached < to; ) {
                EventRecord record = parse(records.next());
                if (record.getAfter() > reached || record.getThrough() <= reached) {
                    return OptionalLong.of(reached);
                }
                LedgerFiles.checkFormat(name, record.getFormat());
                reached = record.getThrough();
                note(reached, records.offset());
                large = record.getSerializedSize() > Pieces.BYTES ? new WeakReference<>(record) : large;
                if (reached > from && !reader.test(record)) {
                    break;
                }
            }
        }
        return OptionalLong.empty();
    }

    private void note(long start, long offset) {
        if (start > starts.topLong()) {
            starts.add(start);
            offsets.add(offset);
        }
    }

    /** It is empty if it is missing or damaged. */
    static EventRecord parse(@Nullable ByteBuffer bytes) {
        try {
            CodedInputStream in =
                    (bytes == null ? ByteString.EMPTY : UnsafeByteOperations.unsafeWrap(bytes)).newCodedInput();
            in.enableAliasing(true);
            return EventRecord.parser().parseFrom(in);
        } catch (InvalidProtocolBufferException e) {
            return EventRecord.getDefaultInstance();
        }
    }
}
