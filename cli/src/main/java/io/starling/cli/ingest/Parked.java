package io.starling.cli.ingest;

import com.google.common.collect.Iterables;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * The records for which the cluster has no room, and the later ones of their objects, while all others go on. Kafka keeps them too, since
 * no offset is committed past one. One thread uses it.
 */
final class Parked {
    /** About what a record and an object take here and in the client, besides {@link Polled#bytesOf}. */
    private static final int RECORD_BYTES = 100;

    private static final int OBJECT_BYTES = 700;

    private static final class Entry {
        final ConsumerRecord<byte[], byte[]> record;

        /** Tells it from one with the same offset, in a log that was cut short. */
        final long number;

        Entry(ConsumerRecord<byte[], byte[]> record, long number) {
            this.record = record;
            this.number = number;
        }
    }

    private static final Comparator<Entry> BY_OFFSET =
            Comparator.<Entry>comparingLong(each -> each.record.offset()).thenComparingLong(each -> each.number);

    private static final class Waiter {
        final ArrayDeque<Entry> records = new ArrayDeque<>(1);

        long refusedAtTick;

        /** Its last record is of a log that Kafka has lost, so the next begins a run. */
        boolean isInterrupted;

        /** How many more are in batches that are not done. They come here in their turn. */
        int coming;

        /** Its object is present, so its later records might apply. */
        boolean laterMayFit;

        boolean hasRoom;

        boolean isEmpty() {
            return records.isEmpty() && coming == 0;
        }
    }

    /** By id, in the order in which they are to be tried. */
    private final Map<String, Waiter> withoutRoom = new LinkedHashMap<>();

    /** Those whose last try has found room. */
    private final Map<String, Waiter> withRoom = new LinkedHashMap<>();

    /** In each partition, the records with which its objects' runs begin. */
    private final Map<TopicPartition, NavigableSet<Entry>> beginnings = new HashMap<>();

    /** The objects without room that have records which might apply. */
    private final Set<String> heldUp = new LinkedHashSet<>();

    /** Counts events, to order them. */
    private long ticks;

    private long roomAtTick;
    private long bytes;
    private int count;

    boolean isEmpty() {
        return withoutRoom.isEmpty() && withRoom.isEmpty();
    }

    int count() {
        return count;
    }

    int objectsWithoutRoom() {
        return withoutRoom.size();
    }

    long bytes() {
        return bytes + (long) OBJECT_BYTES * (withoutRoom.size() + withRoom.size());
    }

    /** Whether a commit could not tell the next reader of more. */
    boolean hasTooManyObjects() {
        return beginnings.values().stream().anyMatch(each -> each.size() > ReadAhead.MOST_BEGINNINGS);
    }

    /** Whether results lack a record that the cluster might take now. The others make nothing stale. */
    boolean areMissed() {
        return mayHaveRoom() || !heldUp.isEmpty();
    }

    boolean mayHaveRoom() {
        return !withRoom.isEmpty() || mayFindRoom();
    }

    /** Whether some object has not been tried since another found room. */
    boolean mayFindRoom() {
        return withoutRoom.values().stream().limit(1).anyMatch(oldest -> oldest.refusedAtTick < roomAtTick);
    }

    /** In each partition that has any, the offset of the first. */
    Map<TopicPartition, OffsetAndMetadata> firsts() {
        Map<TopicPartition, OffsetAndMetadata> firsts = new HashMap<>();
        beginnings.forEach((partition, entries) -> {
            if (!entries.isEmpty()) {
                ConsumerRecord<byte[], byte[]> first = entries.first().record;
                firsts.put(partition, new OffsetAndMetadata(first.offset(), first.leaderEpoch(), ""));
            }
        });
        return firsts;
    }

    /** By rising offset. Each parked record of the partition is one of these, or a later one of the same object. */
    Iterable<Long> beginningsIn(TopicPartition partition) {
        return Iterables.transform(entriesOf(partition), each -> each.record.offset());
    }

    /** Whether a record of this object must wait here. If so, give it to {@link #onHeld} once the records before it are done. */
    boolean holds(String id) {
        Waiter waiter = isEmpty() ? null : withoutRoom.getOrDefault(id, withRoom.get(id));
        if (waiter != null) {
            waiter.coming++;
        }
        return waiter != null;
    }

    /** @param isOwn false if another process will read it */
    void onHeld(String id, ConsumerRecord<byte[], byte[]> record, boolean isOwn) {
        Waiter waiter = waiterOf(id);
        waiter.coming--;
        if (isOwn) {
            add(waiter, record);
        }
        review(id, waiter);
    }

    /** For a record's first try. */
    void onRefused(String id, ConsumerRecord<byte[], byte[]> record, boolean laterMayFit) {
        if (!withRoom.containsKey(id) && !withoutRoom.containsKey(id)) {
            putWithoutRoom(id, new Waiter());
        }
        Waiter waiter = waiterOf(id);
        waiter.laterMayFit |= laterMayFit;
        add(waiter, record);
        review(id, waiter);
    }

    /** Those to try next, which stay here: all of the objects that have found room, and if asked the first of others in their turn. */
    List<ConsumerRecord<byte[], byte[]>> toTry(boolean othersToo, long most, long mostBytes) {
        List<ConsumerRecord<byte[], byte[]>> due = new ArrayList<>();
        long dueBytes = 0;
        for (Map<String, Waiter> waiters : othersToo ? List.of(withRoom, withoutRoom) : List.of(withRoom)) {
            for (Waiter waiter : waiters.values()) {
                for (Entry entry : waiter.records) {
                    if (due.size() >= most || dueBytes >= mostBytes) {
                        return due;
                    }
                    due.add(entry.record);
                    dueBytes += Polled.bytesOf(entry.record);
                    if (!waiter.hasRoom) {
                        break;
                    }
                }
            }
        }
        return due;
    }

    /** One from {@link #toTry} has its outcome. */
    void onDone(String id, ConsumerRecord<byte[], byte[]> record) {
        Waiter waiter = takeOut(id);
        roomAtTick = waiter.hasRoom ? roomAtTick : ++ticks;
        for (Iterator<Entry> all = waiter.records.iterator(); all.hasNext(); ) {
            Entry entry = all.next();
            if (entry.record.equals(record)) {
                all.remove();
                if (release(entry) && all.hasNext()) {
                    begin(all.next());
                }
                break;
            }
        }
        waiter.hasRoom = true;
        withRoom.put(id, waiter);
        review(id, waiter);
    }

    void onRefusedAgain(String id, boolean laterMayFit) {
        Waiter waiter = takeOut(id);
        waiter.laterMayFit = laterMayFit;
        putWithoutRoom(id, waiter);
        review(id, waiter);
    }

    /** Another process will read these partitions. */
    void disown(Collection<TopicPartition> partitions) {
        for (Map<String, Waiter> waiters : List.of(withRoom, withoutRoom)) {
            Map.copyOf(waiters).forEach((id, waiter) -> {
                for (Iterator<Entry> all = waiter.records.iterator(); all.hasNext(); ) {
                    Entry entry = all.next();
                    if (partitions.contains(Polled.partitionOf(entry.record))) {
                        all.remove();
                        release(entry);
                    }
                }
                review(id, waiter);
            });
        }
    }

    /** Reading goes on from these offsets. Records beyond them are of a log that Kafka has lost, so they still apply, but hold no commit back. */
    void onPlaced(Map<TopicPartition, OffsetAndMetadata> next) {
        next.forEach(
                (partition, offset) -> entriesOf(partition).removeIf(each -> each.record.offset() >= offset.offset()));
        for (Waiter waiter : Iterables.concat(withRoom.values(), withoutRoom.values())) {
            Entry last = waiter.records.peekLast();
            OffsetAndMetadata from = last == null ? null : next.get(Polled.partitionOf(last.record));
            waiter.isInterrupted |= last != null && from != null && last.record.offset() >= from.offset();
        }
    }

    private void putWithoutRoom(String id, Waiter waiter) {
        waiter.hasRoom = false;
        waiter.refusedAtTick = ++ticks;
        withoutRoom.put(id, waiter);
    }

    private NavigableSet<Entry> entriesOf(TopicPartition partition) {
        return beginnings.computeIfAbsent(partition, none -> new TreeSet<>(BY_OFFSET));
    }

    private void begin(Entry entry) {
        entriesOf(Polled.partitionOf(entry.record)).add(entry);
    }

    private Waiter waiterOf(String id) {
        return Objects.requireNonNull(withoutRoom.getOrDefault(id, withRoom.get(id)));
    }

    /** An empty one if its partition was disowned during its try. */
    private Waiter takeOut(String id) {
        Waiter waiter = withRoom.containsKey(id) ? withRoom.remove(id) : withoutRoom.remove(id);
        return waiter == null ? new Waiter() : waiter;
    }

    private void add(Waiter waiter, ConsumerRecord<byte[], byte[]> record) {
        var entry = new Entry(record, ++ticks);
        Entry last = waiter.records.peekLast();
        if (last == null
                || waiter.isInterrupted
                || !Polled.partitionOf(last.record).equals(Polled.partitionOf(record))) {
            begin(entry);
        }
        waiter.isInterrupted = false;
        waiter.records.add(entry);
        bytes += RECORD_BYTES + Polled.bytesOf(record);
        count++;
    }

    /** Returns whether a run began with it. */
    private boolean release(Entry entry) {
        bytes -= RECORD_BYTES + Polled.bytesOf(entry.record);
        count--;
        return entriesOf(Polled.partitionOf(entry.record)).remove(entry);
    }

    private void review(String id, Waiter waiter) {
        if (waiter.isEmpty()) {
            withoutRoom.remove(id);
            withRoom.remove(id);
        }
        if (waiter.laterMayFit && waiter.records.size() > 1) {
            heldUp.add(id);
        } else {
            heldUp.remove(id);
        }
    }
}
