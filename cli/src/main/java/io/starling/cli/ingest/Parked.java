package io.starling.cli.ingest;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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

    private static final class Waiter {
        final ArrayDeque<ConsumerRecord<byte[], byte[]>> records = new ArrayDeque<>(1);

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

    /** Each partition's, by rising offset. */
    private final Map<TopicPartition, Set<ConsumerRecord<byte[], byte[]>>> uncommitted = new HashMap<>();

    /** The objects without room that have records which might apply. */
    private final Set<String> heldUp = new LinkedHashSet<>();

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

    /** Whether results lack a record that the cluster might take now. The others make nothing stale. */
    boolean areMissed() {
        return !withRoom.isEmpty() || !heldUp.isEmpty();
    }

    /** In each partition that has any, the offset of the first. */
    Map<TopicPartition, OffsetAndMetadata> firsts() {
        Map<TopicPartition, OffsetAndMetadata> firsts = new HashMap<>();
        uncommitted.forEach((partition, records) -> records.stream()
                .findFirst()
                .ifPresent(first ->
                        firsts.put(partition, new OffsetAndMetadata(first.offset(), first.leaderEpoch(), ""))));
        return firsts;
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
        Waiter waiter = withRoom.containsKey(id) ? waiterOf(id) : withoutRoom.computeIfAbsent(id, none -> new Waiter());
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
                for (ConsumerRecord<byte[], byte[]> record : waiter.records) {
                    if (due.size() >= most || dueBytes >= mostBytes) {
                        return due;
                    }
                    due.add(record);
                    dueBytes += Polled.bytesOf(record);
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
        if (waiter.records.remove(record)) {
            release(record);
        }
        waiter.hasRoom = true;
        withRoom.put(id, waiter);
        review(id, waiter);
    }

    void onRefusedAgain(String id, boolean laterMayFit) {
        Waiter waiter = takeOut(id);
        waiter.laterMayFit = laterMayFit;
        waiter.hasRoom = false;
        withoutRoom.put(id, waiter);
        review(id, waiter);
    }

    /** Another process will read these partitions. */
    void disown(Collection<TopicPartition> partitions) {
        for (Map<String, Waiter> waiters : List.of(withRoom, withoutRoom)) {
            Map.copyOf(waiters).forEach((id, waiter) -> {
                for (Iterator<ConsumerRecord<byte[], byte[]>> all = waiter.records.iterator(); all.hasNext(); ) {
                    ConsumerRecord<byte[], byte[]> record = all.next();
                    if (partitions.contains(Polled.partitionOf(record))) {
                        all.remove();
                        release(record);
                    }
                }
                review(id, waiter);
            });
        }
    }

    /** Reading goes on from these offsets. Records beyond them are of a log that Kafka has lost, so they still apply, but hold no commit back. */
    void onPlaced(Map<TopicPartition, OffsetAndMetadata> next) {
        next.forEach((partition, offset) -> uncommitted
                .getOrDefault(partition, new LinkedHashSet<>())
                .removeIf(each -> each.offset() >= offset.offset()));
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
        waiter.records.add(record);
        uncommitted
                .computeIfAbsent(Polled.partitionOf(record), none -> new LinkedHashSet<>())
                .add(record);
        bytes += RECORD_BYTES + Polled.bytesOf(record);
        count++;
    }

    private void release(ConsumerRecord<byte[], byte[]> record) {
        Objects.requireNonNull(uncommitted.get(Polled.partitionOf(record))).remove(record);
        bytes -= RECORD_BYTES + Polled.bytesOf(record);
        count--;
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
