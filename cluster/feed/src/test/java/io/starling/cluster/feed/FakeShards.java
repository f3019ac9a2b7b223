package io.starling.cluster.feed;

import com.google.protobuf.ByteString;
import io.starling.cluster.shards.Shards;
import io.starling.model.ObjectState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** A ledger's 64 tables as plain lists, changed at random and told to any number of watchers. */
final class FakeShards {
    record Row(
            int key,
            String id,
            int lon,
            int lat,
            long seq,
            long reported,
            long expires,
            ByteString labels,
            boolean placed) {
        boolean presentAt(long snapshot) {
            return placed && expires > snapshot;
        }

        List<Object> describe() {
            return List.of(id, lon, lat, seq, reported, labels);
        }
    }

    final Map<Integer, Row> rows = new TreeMap<>();
    final List<ShardWatcher> watchers = new ArrayList<>();
    int slots = 5;

    /** Random changes use only so many of the first shards, and of their first slots. */
    int changedShards = Shards.COUNT;

    int changedSlots = 5;
    ByteString labelsFiller = ByteString.EMPTY;

    private final SplittableRandom random;

    FakeShards(SplittableRandom random) {
        this.random = random;
    }

    void attach(ShardWatcher watcher, long snapshot) {
        watchers.add(watcher);
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            watcher.opened(shard, contentsOf(shard), snapshot);
        }
    }

    void cut(long snapshot, int changes) {
        cut(snapshot, changes, true);
    }

    void cut(long snapshot, int changes, boolean flushed) {
        for (int i = 0; i < changes; i++) {
            int drawn = random.nextInt(changedSlots * changedShards);
            change(snapshot, drawn / changedShards * Shards.COUNT + drawn % changedShards);
        }
        for (ShardWatcher watcher : watchers) {
            for (int shard = 0; shard < Shards.COUNT; shard++) {
                watcher.reached(shard, snapshot);
            }
            if (flushed) {
                watcher.flush();
            }
        }
    }

    /** Gives a slot a new object in the next cut. */
    void put(Row row) {
        Row old = rowOf(row.key);
        rows.put(row.key, row);
        watchers.forEach(watcher -> watcher.removed(row.key, old.lon, old.lat));
        watchers.forEach(watcher -> watcher.placed(row.key, true, false, 0, 0));
    }

    /** All copies of the shard are replaced by images, in which its first object has gone. */
    void replace(int shard, long snapshot) {
        rows.remove(shard);
        reopen(shard, snapshot);
    }

    /** The shard keeps its objects, and loses its history. */
    void reopen(int shard, long snapshot) {
        watchers.forEach(watcher -> watcher.opened(shard, contentsOf(shard), snapshot));
    }

    /** No watcher hears of that. */
    void markExpired(int key) {
        Row old = rowOf(key);
        ByteString marked = ByteString.copyFromUtf8("marked");
        rows.put(key, new Row(key, old.id, old.lon, old.lat, old.seq, old.reported, old.expires, marked, true));
    }

    private void change(long snapshot, int key) {
        Row old = rowOf(key);
        if (old.placed && random.nextInt(10) == 0) {
            // The slot goes to another id at once, as after the restore of an old tombstone.
            rows.put(
                    key,
                    new Row(key, "id-" + key + "-" + old.seq, 0, 0, old.seq + 1, snapshot, 0, ByteString.EMPTY, false));
            watchers.forEach(watcher -> watcher.removed(key, old.lon, old.lat));
            return;
        }
        ByteString labels = random.nextInt(4) == 0
                ? ByteString.copyFromUtf8("tag" + random.nextInt(100)).concat(labelsFiller)
                : old.labels;
        long expires = random.nextBoolean() ? ObjectState.NEVER : snapshot + random.nextLong(1, 300_000);
        Row row = new Row(
                key, old.id, random.nextInt(10), random.nextInt(10), old.seq + 1, snapshot, expires, labels, true);
        rows.put(key, row);
        watchers.forEach(
                watcher -> watcher.placed(key, !labels.equals(old.labels), old.presentAt(snapshot), old.lon, old.lat));
    }

    private ShardWatcher.Contents contentsOf(int shard) {
        return new ShardWatcher.Contents() {
            @Override
            public int slots() {
                return slots;
            }

            @Override
            public int lonE7(int slot, long snapshot) {
                return row(slot).presentAt(snapshot) ? row(slot).lon : ABSENT;
            }

            @Override
            public int latE7(int slot) {
                return row(slot).lat;
            }

            @Override
            public void readReport(int slot, ObjectState into) {
                Row row = row(slot);
                into.key = row.key;
                into.lonE7 = row.lon;
                into.latE7 = row.lat;
                into.seq = row.seq;
                into.reported = row.reported;
                into.expires = row.expires;
            }

            @Override
            public void readIdAndLabels(int slot, ObjectState into) {
                into.idBytes = ByteString.copyFromUtf8(row(slot).id).toByteArray();
                into.idLength = into.idBytes.length;
                into.labels = row(slot).labels;
            }

            private Row row(int slot) {
                return rowOf(slot * Shards.COUNT + shard);
            }
        };
    }

    private Row rowOf(int key) {
        return rows.getOrDefault(key, new Row(key, "id-" + key, 0, 0, 0, 0, 0, ByteString.EMPTY, false));
    }
}
