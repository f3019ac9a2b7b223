package io.starling.cluster.feed;

import com.google.protobuf.ByteString;
import io.starling.cluster.env.Shards;
import io.starling.model.ObjectState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** A ledger's 64 tables as plain lists, changed at random and told to any number of watchers. */
final class FakeShards {
    record Row(int key, int lon, int lat, long seq, long reported, long expires, ByteString labels, boolean placed) {
        boolean presentAt(long snapshot) {
            return placed && expires > snapshot;
        }

        String describe() {
            return "id-" + key + " " + lon + " " + lat + " " + seq + " " + reported + " " + labels.toStringUtf8();
        }
    }

    final Map<Integer, Row> rows = new TreeMap<>();
    final List<ShardWatcher> watchers = new ArrayList<>();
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
        for (int i = 0; i < changes; i++) {
            change(snapshot, random.nextInt(5 * Shards.COUNT));
        }
        for (ShardWatcher watcher : watchers) {
            for (int shard = 0; shard < Shards.COUNT; shard++) {
                watcher.reached(shard, snapshot);
            }
            watcher.flush();
        }
    }

    private void change(long snapshot, int key) {
        Row old = rows.getOrDefault(key, new Row(key, 0, 0, 0, 0, 0, ByteString.EMPTY, false));
        if (old.placed && random.nextInt(10) == 0) {
            rows.put(key, new Row(key, 0, 0, old.seq + 1, snapshot, 0, ByteString.EMPTY, false));
            watchers.forEach(watcher -> watcher.removed(snapshot, key, old.lon, old.lat));
            return;
        }
        ByteString labels = random.nextInt(4) == 0 ? ByteString.copyFromUtf8("tag" + random.nextInt(100)) : old.labels;
        long expires = random.nextBoolean() ? ObjectState.NEVER : snapshot + random.nextLong(1, 300_000);
        Row row = new Row(key, random.nextInt(10), random.nextInt(10), old.seq + 1, snapshot, expires, labels, true);
        rows.put(key, row);
        ObjectState state = new ObjectState();
        fill(row, state);
        watchers.forEach(watcher ->
                watcher.placed(snapshot, state, !labels.equals(old.labels), old.presentAt(snapshot), old.lon, old.lat));
    }

    private ShardWatcher.Contents contentsOf(int shard) {
        return new ShardWatcher.Contents() {
            @Override
            public int slots() {
                return 5;
            }

            @Override
            public boolean readPlace(int slot, ObjectState into) {
                Row row = rows.get(slot * Shards.COUNT + shard);
                if (row != null) {
                    fill(row, into);
                }
                return row != null && row.placed;
            }

            @Override
            public void read(int slot, ObjectState into) {
                fill(rows.get(slot * Shards.COUNT + shard), into);
            }
        };
    }

    private static void fill(Row row, ObjectState into) {
        into.key = row.key;
        into.idBytes = ByteString.copyFromUtf8("id-" + row.key).toByteArray();
        into.idLength = into.idBytes.length;
        into.lonE7 = row.lon;
        into.latE7 = row.lat;
        into.seq = row.seq;
        into.reported = row.reported;
        into.expires = row.expires;
        into.labels = row.labels;
    }
}
