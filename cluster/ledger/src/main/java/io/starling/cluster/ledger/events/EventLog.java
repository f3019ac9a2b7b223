package io.starling.cluster.ledger.events;

import com.google.common.collect.Iterables;
import io.starling.cluster.rows.DiskFormat;
import io.starling.cluster.storage.Expected;
import io.starling.cluster.storage.Records;
import io.starling.cluster.wire.EventRecord;
import io.starling.cluster.wire.EventRecordOrBuilder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * What this node has of one shard's events. All copies make the same ones, so whatever it has is true, wherever it came from.
 * Each record names the event before it, which shows any gap.
 *
 * <p>The newest events are in memory alone, since the ledger's log can make them again until the next checkpoint.
 */
public final class EventLog {
    static final int RECORD_BYTES = 64 << 10;
    /** Readers that keep up need no disk. */
    private static final int RECENT_BYTES = 2 * RECORD_BYTES;

    final int shard;
    /** By their first snapshot. They may overlap. */
    final List<EventFile> files = new ArrayList<>();
    /** Whether a gap may have opened since somebody last looked. */
    boolean unchecked = true;

    private final EventStore store;
    private final ArrayDeque<EventRecord> recent = new ArrayDeque<>();
    private final EventRecord.Builder unwritten = EventRecord.newBuilder().setFormat(DiskFormat.CURRENT);
    private int recentBytes;
    private int unwrittenBytes;
    /** The open files: that for its own events, and that for a peer's. */
    private @Nullable EventFile own;

    private @Nullable EventFile fetched;
    private long ownSince;
    private boolean unsynced;
    private int closingFetched;
    /** The piece that continues a peer's large record, without runs. */
    private EventRecord nextPiece = EventRecord.getDefaultInstance();

    EventLog(EventStore store, int shard) {
        this.store = store;
        this.shard = shard;
    }

    /** Takes the events of the copy's next step that had any. A replay makes some that are here already. */
    public void add(EventRecord step) {
        if (step.getRunsCount() == 0) {
            addSpilled(step);
            return;
        }
        if (unwritten.getRunsCount() == 0 || unwritten.getThrough() != step.getAfter()) {
            write();
            if (fileAt(step.getAfter()) != null || step.getThrough() <= store.floor()) {
                return;
            }
            unwritten.setAfter(step.getAfter());
        }
        unwritten.setThrough(step.getThrough()).addAllRuns(step.getRunsList());
        unwrittenBytes += step.getSerializedSize();
        if (unwrittenBytes >= RECORD_BYTES) {
            write();
        }
    }

    private void addSpilled(EventRecord step) {
        write();
        if (files.stream().noneMatch(file -> file.isInPieces() && file.after == step.getAfter())) {
            store.recover(PieceFile.nameOf(shard, step));
        }
    }

    /** Whatever the lane does next finds all of the copy's own events on disk. */
    public void sync() {
        write();
        EventFile file = own;
        if (file != null && unsynced) {
            store.onLane(0, file::sync, () -> {});
        }
        unsynced = false;
    }

    /** Retention goes by files, so a few events must not stay in memory alone for long. */
    void writeIfBefore(long snapshot) {
        if (unwritten.getRunsCount() > 0 && unwritten.getRuns(0).getSnapshot() < snapshot) {
            write();
        }
    }

    /** Drops the events after this one, whose steps were lost. It reads the disk, so the store must not have a lane yet. */
    public void endAt(long last) {
        for (EventFile file : List.copyOf(files)) {
            if (file.after >= last) {
                delete(file);
            } else if (file.through > last) {
                var shortened = EventRecord.newBuilder().setAfter(last);
                store.onLane(
                        0,
                        disk -> file.read(disk, last, last + 1, record -> {
                            shortened
                                    .mergeFrom(record)
                                    .setAfter(Math.max(file.after, record.getAfter()))
                                    .setThrough(last)
                                    .clearMore()
                                    .clearRuns();
                            record.getRunsList().stream()
                                    .filter(run -> run.getSnapshot() <= last)
                                    .forEach(shortened::addRuns);
                            return false;
                        }),
                        () -> {});
                if (shortened.getAfter() < last) {
                    fill(shortened.getAfter(), List.of(shortened.build()));
                    endFill();
                }
                cut(file, shortened.getAfter());
            }
        }
    }

    /** For a shard whose last event is not known. */
    public void deleteFilesBeyond(long snapshot) {
        files.stream().filter(file -> file.through > snapshot).toList().forEach(this::delete);
    }

    public boolean hasFiles() {
        return !files.isEmpty();
    }

    /** Deletes all. */
    public void clear() {
        unwritten.clearRuns();
        unwrittenBytes = 0;
        List.copyOf(files).forEach(this::delete);
    }

    private void write() {
        if (unwritten.getRunsCount() == 0) {
            return;
        }
        EventRecord record = unwritten.build();
        unwritten.clearRuns();
        unwrittenBytes = 0;
        if (own != null
                && (own.through != record.getAfter() || store.isFull(own.bytes, record.getThrough() - ownSince))) {
            close(own);
        }
        if (own == null) {
            own = open(record.getAfter());
            ownSince = record.getThrough();
        }
        append(own, record);
        unsynced = true;
        if (store.isFull(own.bytes, 0)) {
            close(own); // Only closed files can be thinned.
        }
        recent.add(record);
        recentBytes += record.getSerializedSize();
        while (!recent.isEmpty()
                && (recentBytes > Pieces.BYTES
                        || recentBytes - recent.getFirst().getSerializedSize() >= RECENT_BYTES)) {
            recentBytes -= recent.removeFirst().getSerializedSize();
        }
    }

    /** Takes a peer's records, of which the first covers this snapshot. */
    void fill(long after, List<EventRecord> records) {
        records.forEach(record -> record.getThinnedMap().forEach(store.spaceFloors::raise));
        if (Pieces.isPiece(records.get(0))) {
            fillPiece(records.get(0));
            return;
        }
        nextPiece = EventRecord.getDefaultInstance();
        if (fetched != null && (fetched.through != after || store.isFull(fetched.bytes, after - fetched.after))) {
            endFill();
        }
        EventFile file = fetched == null ? open(after) : fetched;
        fetched = file;
        records.forEach(record -> append(file, record));
    }

    int nextPiece() {
        return nextPiece.getPiece();
    }

    private void fillPiece(EventRecord piece) {
        EventRecord head = piece.toBuilder().clearRuns().clearMore().build();
        boolean fits = piece.getPiece() == 0 ? closingFetched == 0 : head.equals(nextPiece);
        nextPiece = fits && piece.getMore()
                ? head.toBuilder().setPiece(piece.getPiece() + 1).build()
                : EventRecord.getDefaultInstance();
        String name = PieceFile.UNFINISHED + shard + "-fetched";
        if (fits) {
            store.onLane(piece.getSerializedSize(), disk -> PieceFile.append(disk, name, piece), () -> {});
        }
        if (fits && !piece.getMore()) {
            List<EventFile> made = new ArrayList<>();
            closingFetched++;
            store.onLane(0, disk -> made.addAll(PieceFile.finishFetched(disk, name, shard, head)), () -> {
                closingFetched--;
                unchecked = true;
                made.forEach(this::list);
            });
        }
    }

    void endFill() {
        if (fetched != null) {
            close(fetched);
        }
    }

    /** Whether some of a peer's records would not yet survive a power cut. */
    boolean isFilling() {
        return fetched != null || closingFetched > 0;
    }

    /** The first snapshot from this one on after which it lacks the next event, or there is none yet. */
    long firstGap(long from) {
        long reached = from;
        for (EventFile file : files) {
            reached = file.covers(reached) ? file.through : reached;
        }
        return unwritten.getRunsCount() > 0 && covers(unwritten, reached) ? unwritten.getThrough() : reached;
    }

    /** The first snapshot from this one on after which it has the next event, and that has not expired. */
    public OptionalLong firstKept(long from) {
        long least = Math.max(from, store.expiredThrough());
        return files.stream()
                .filter(file -> file.through > least)
                .mapToLong(file -> Math.max(least, file.after))
                .min();
    }

    /** The first snapshot after this one from which it has events again, or else the given end. */
    long endOfGap(long gap, long end) {
        long next =
                unwritten.getRunsCount() > 0 && unwritten.getAfter() > gap ? Math.min(end, unwritten.getAfter()) : end;
        return files.stream()
                .mapToLong(file -> file.breaksOffAt(gap) ? gap + 1 : file.after)
                .filter(after -> after > gap)
                .reduce(next, Math::min);
    }

    /**
     * Hands the reader the records from this snapshot on, until it returns false or a file ends. That may be on the lane.
     *
     * @return false if it lacks the next event. Otherwise the task follows, even if there was no time to read anything.
     */
    boolean read(long after, Predicate<EventRecord> reader, Runnable then) {
        long reached = after;
        for (EventRecord record : Iterables.concat(recent, List.of(unwritten.build()))) {
            if (record.getRunsCount() > 0 && covers(record, reached)) {
                reached = reader.test(record) ? record.getThrough() : Long.MAX_VALUE;
            }
        }
        EventFile file = reached > after ? null : fileAt(after);
        if (file != null && store.hasRoomToRead()) {
            read(file, after, reader, then);
        } else if (file != null || reached > after) {
            then.run();
        }
        return file != null || reached > after;
    }

    private void read(EventFile file, long after, Predicate<EventRecord> reader, Runnable then) {
        long through = file.through;
        long[] whole = {through};
        store.onLaneReading(
                disk -> whole[0] = file.read(disk, after, through, reader).orElse(through), () -> {
                    cutIfShort(file, whole[0], through);
                    then.run();
                });
    }

    Expected expected(EventFile file) {
        long through = file.through;
        long[] whole = {file.after};
        return new Expected(
                file::name,
                (bytes, end) -> {
                    EventRecord record = EventFile.parse(bytes);
                    if (!record.getMore() && record.getAfter() <= whole[0]) {
                        whole[0] = Math.max(whole[0], record.getThrough());
                    }
                    return whole[0] >= through;
                },
                () -> cutIfShort(file, whole[0], through));
    }

    /** Takes how far the file could be read, and how far it went when the reading began. Returns whether it is damaged. */
    private boolean cutIfShort(EventFile file, long whole, long through) {
        boolean damaged = file.damage.isEmpty() && whole < Math.min(through, file.through);
        if (damaged) {
            LoggerFactory.getLogger(EventLog.class)
                    .error(
                            "The events of shard {} are damaged after snapshot {}, and must come from another node.",
                            shard,
                            whole);
            split(file, whole);
        }
        return damaged;
    }

    /** The records behind the damage may be the only ones of their events, so the file is cut only once they are saved. */
    private void split(EventFile file, long whole) {
        if (file.isInPieces()) {
            cut(file, whole);
            return;
        }
        long through = file.through;
        List<EventFile> rest = new ArrayList<>();
        file.damage = OptionalLong.of(whole);
        close(file);
        store.onLane(0, disk -> rest.addAll(file.moveSoundRecords(disk, whole, through)), () -> {
            file.damage = OptionalLong.empty();
            rest.forEach(this::list);
            if (files.contains(file)) {
                cut(file, whole);
            } else {
                rest.stream().filter(files::contains).forEach(this::delete);
            }
        });
    }

    Stream<EventFile> closedFiles() {
        return files.stream().filter(file -> file != own && file != fetched && file.damage.isEmpty());
    }

    /** Finishes a file, which then takes the place of those within it. One of them may have had its very name. */
    void replaceBy(EventFile next) {
        List<EventFile> replaced = closedFiles()
                .filter(file -> next.after <= file.after && file.through <= next.through)
                .toList();
        long last = next.through;
        store.onLane(
                0,
                disk -> {
                    next.close(disk, last);
                    replaced.stream()
                            .map(EventFile::name)
                            .filter(name -> !name.equals(next.name()))
                            .forEach(disk::delete);
                },
                () -> {});
        replaced.forEach(file -> shorten(file, file.after));
        list(next);
    }

    void delete(EventFile file) {
        cut(file, file.after);
    }

    private void cut(EventFile file, long last) {
        shorten(file, last);
        close(file);
    }

    private void shorten(EventFile file, long last) {
        recent.removeIf(record -> file.covers(record.getAfter()));
        recentBytes = recent.stream().mapToInt(EventRecord::getSerializedSize).sum();
        file.through = last;
        unchecked = true;
        if (last == file.after) {
            files.remove(file);
            store.bytes -= file.bytes;
        }
    }

    /** A closed file may have taken the place of an equal one on disk, which is listed already. */
    void list(EventFile file) {
        if (file.through > file.after
                && files.stream().anyMatch(each -> each.after == file.after && each.through == file.through)) {
            return;
        }
        files.add(file);
        files.sort(Comparator.comparingLong(each -> each.after));
        store.bytes += file.bytes;
    }

    private EventFile open(long after) {
        var file = new EventFile(shard, after);
        file.tally = new SpaceTally();
        list(file);
        return file;
    }

    private void append(EventFile file, EventRecord record) {
        int bytes = Records.HEADER_BYTES + record.getSerializedSize();
        file.through = record.getThrough();
        Objects.requireNonNull(file.tally).add(record);
        file.bytes += bytes;
        store.bytes += bytes;
        store.onLane(bytes, disk -> file.append(disk, record), () -> {});
    }

    private void close(EventFile file) {
        int wasFetched = file == fetched ? 1 : 0;
        own = file == own ? null : own;
        fetched = file == fetched ? null : fetched;
        closingFetched += wasFetched;
        long last = file.through;
        store.onLane(0, disk -> file.close(disk, last), () -> closingFetched -= wasFetched);
    }

    private @Nullable EventFile fileAt(long snapshot) {
        return files.stream()
                .filter(file -> file.covers(snapshot) && !file.breaksOffAt(snapshot))
                .findFirst()
                .orElse(null);
    }

    private static boolean covers(EventRecordOrBuilder record, long snapshot) {
        return record.getAfter() <= snapshot && snapshot < record.getThrough();
    }
}
