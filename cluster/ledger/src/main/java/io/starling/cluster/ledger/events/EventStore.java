package io.starling.cluster.ledger.events;

import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Retention;
import io.starling.cluster.ledger.fences.Spill;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.storage.Expected;
import io.starling.cluster.wire.EventRecord;
import io.starling.cluster.wire.FenceReport;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The events of all a node's shards. It deletes the oldest files, by their age and by the room that they take. */
public final class EventStore {
    /** A shard's share of the retention is about so many files, since only whole ones go. */
    private static final int FILES_PER_SHARD = 16;

    static final long MOST_FILE_BYTES = 16 << 20;
    static final long MOST_WAITING_BYTES = 32 << 20;
    private static final long UNWRITTEN_MICROS = TimeUnit.SECONDS.toMicros(5);
    private static final int MOST_READS = 2 * Shards.COUNT;
    /** After a start nothing goes for its age for so long, since an outage or a wrong clock may have made all events old. */
    private static final long GRACE_MICROS = TimeUnit.HOURS.toMicros(1);

    /** An empty file, whose name ends with the floor. */
    private static final String FLOOR_FILE = "expired-events-";

    /** Of all files. */
    long bytes;

    final long mostBytes;
    final SpaceFloors spaceFloors = new SpaceFloors(this);

    private final Disk disk;
    private final long keptMicros;
    private final Thinning thinning = new Thinning(this);
    private final List<EventLog> logs;
    /** Until the actor takes over, the store is on the lane itself. */
    private Env.Lane lane = Env.Lane.AT_ONCE;

    private LongPredicate fits = wanted -> true;
    private LongPredicate fitsBriefly = wanted -> true;
    private long waitingBytes;
    private int reads;
    private long floor;
    private long agedThrough;

    /** Reads the disk. */
    public EventStore(Disk disk, Retention retention) {
        this.disk = disk;
        keptMicros = retention.micros();
        mostBytes = retention.bytesOf(disk.capacityBytes());
        logs = IntStream.range(0, Shards.COUNT)
                .mapToObj(shard -> new EventLog(this, shard))
                .toList();
        disk.list().stream()
                .filter(name -> name.startsWith(PieceFile.UNFINISHED))
                .forEach(disk::delete);
        for (String name : disk.list()) {
            recover(name);
            spaceFloors.recover(name);
            if (name.matches(FLOOR_FILE + "[0-9]{1,18}")) {
                floor = Math.max(floor, Long.parseLong(name.substring(FLOOR_FILE.length())));
            }
        }
        // The folders of release 0.6.0 name no floor. A full store has deleted whatever is older than all its files.
        EventFile oldest = oldestFile();
        if (oldest != null && floor == 0 && spaceFloors.isEmpty() && bytes > mostBytes - mostBytes / FILES_PER_SHARD) {
            raiseFloor(oldest.through - 1);
        }
    }

    void recover(String name) {
        EventFile.recover(disk, name).forEach(file -> log(file.shard).list(file));
    }

    /** For the step with this record. Any thread may call it. */
    public Spill spill(int shard, EventRecord head) {
        return new DiskSpill(disk, shard, head);
    }

    public void useLane(Env.Lane next) {
        lane = next;
    }

    /** Takes what says whether the disk has room for so many bytes, and for so many that will soon free more. */
    public void keepWithin(LongPredicate room, LongPredicate briefRoom) {
        fits = room;
        fitsBriefly = briefRoom;
    }

    /** One copy may take room that no event and no batch gets, so that a burst cannot use it up. */
    boolean hasRoomForOneCopy(long copyBytes) {
        return fitsBriefly.test(waitingBytes + copyBytes);
    }

    /** Each shard may have most of a record in memory besides. */
    public boolean hasRoomFor(long moreBytes) {
        return fits.test(waitingBytes + moreBytes + (long) Shards.COUNT * EventLog.RECORD_BYTES);
    }

    public EventLog log(int shard) {
        return logs.get(shard);
    }

    public List<Expected> expected() {
        long noted = floor;
        var ofFloor = new Expected(() -> FLOOR_FILE + noted, Expected.EMPTY, () -> {
            if (noted == floor) {
                onLane(0, folder -> folder.open(FLOOR_FILE + noted).close(), () -> {});
            }
            return noted == floor;
        });
        return Stream.concat(
                        Stream.of(ofFloor).filter(unused -> noted > 0),
                        logs.stream().flatMap(log -> log.files.stream().map(log::expected)))
                .toList();
    }

    /** Whether so much waits for the disk that no more events should be made. */
    public boolean isBehind() {
        return waitingBytes > MOST_WAITING_BYTES;
    }

    /** Takes the newest snapshot, and for how long this node has run. It leaves the room to {@link #shareRoom} while that is in charge. */
    public void trim(long snapshot, long upMicros) {
        logs.forEach(log -> log.writeIfBefore(snapshot - UNWRITTEN_MICROS));
        agedThrough = snapshot - keptMicros;
        long oldest = upMicros < Math.min(GRACE_MICROS, keptMicros) ? 0 : agedThrough;
        for (EventFile file = oldestFile();
                file != null && ((bytes > mostBytes && !thinning.isInCharge()) || file.through < oldest);
                file = oldestFile()) {
            raiseFloor(file.through);
            log(file.shard).delete(file);
            spaceFloors.forgetThrough(floor - keptMicros);
        }
    }

    /** For a cluster with several spaces, from level 6 on. Release 0.6.0 would take a thinned record for a whole one. */
    public void shareRoom(IntPredicate isDeleted) {
        thinning.review(isDeleted);
    }

    List<EventFile> closedFiles() {
        return logs.stream().flatMap(EventLog::closedFiles).toList();
    }

    public FenceReport.Builder describe(FenceReport.Builder report) {
        EventFile oldest = oldestFile();
        return report.setEventBytes(bytes)
                .setKeptAfter(floor)
                .setMostEventBytes(mostBytes)
                .setRetentionMicros(keptMicros)
                .setOldestEvent(oldest == null ? 0 : Math.max(oldest.through, thinning.reached));
    }

    /** The node has no use for events up to this snapshot. */
    long floor() {
        return floor;
    }

    /** An event up to this snapshot that is missing has expired. A later one is lost, unless another node has it. */
    long expiredThrough() {
        return Math.max(floor, agedThrough);
    }

    /** Whatever the lane does next finds the floor on disk. */
    void raiseFloor(long snapshot) {
        if (snapshot > floor) {
            renameEmptyFile(FLOOR_FILE + floor, FLOOR_FILE + snapshot);
            floor = snapshot;
        }
    }

    void renameEmptyFile(String before, String after) {
        onLane(
                0,
                folder -> {
                    folder.open(before).close();
                    folder.rename(before, after);
                },
                () -> {});
    }

    /** Takes a file's size, and for how long it has got events. */
    boolean isFull(long fileBytes, long micros) {
        return fileBytes >= Math.min(MOST_FILE_BYTES, mostBytes / Shards.COUNT / FILES_PER_SHARD)
                || micros >= keptMicros / FILES_PER_SHARD;
    }

    boolean hasRoomToRead() {
        return reads < MOST_READS;
    }

    /** Fetched events leave most of the room to the node's own. */
    boolean hasRoomToFetch() {
        return waitingBytes < MOST_WAITING_BYTES / 8 && !thinning.isBehind() && hasRoomFor(0);
    }

    void onLane(int jobBytes, Consumer<Disk> job, Runnable then) {
        waitingBytes += jobBytes;
        lane.submit(() -> job.accept(disk), () -> {
            waitingBytes -= jobBytes;
            then.run();
        });
    }

    void onLaneReading(Consumer<Disk> job, Runnable then) {
        reads++;
        onLane(0, job, () -> {
            reads--;
            then.run();
        });
    }

    private @Nullable EventFile oldestFile() {
        EventFile oldest = null;
        for (EventLog log : logs) {
            if (!log.files.isEmpty() && (oldest == null || log.files.get(0).through < oldest.through)) {
                oldest = log.files.get(0);
            }
        }
        return oldest;
    }
}
