package io.starling.cluster.node.rehearsal;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Member;
import io.starling.cluster.feed.ShardWatcher;
import io.starling.cluster.shards.Shards;
import io.starling.model.ObjectState;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** A rehearsal's objects, which stand in for the ledger. They wander about a square around 0° 0°, and some have the tag. */
final class Extras {
    static final String TAG = "wanted";
    static final int HALF_SIDE_E7 = 200_000;
    static final int COUNT = 4096;

    private static final int STEP_E7 = 3000;
    private static final ByteString WITH_TAG = labels(TAG);
    private static final ByteString WITHOUT_TAG = labels("other");

    private static final class Extra {
        int lonE7;
        int latE7;
        boolean tagged = true;
        long seq;
        long reported;
    }

    private final Extra[] all = new Extra[COUNT];
    private final RandomGenerator random;
    private final ShardWatcher watcher;
    private int next;

    Extras(RandomGenerator random, ShardWatcher watcher, long snapshot) {
        this.random = random;
        this.watcher = watcher;
        Arrays.setAll(all, key -> new Extra());
        for (Extra extra : all) {
            jump(extra);
            extra.reported = snapshot;
        }
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            watcher.opened(shard, new Contents(shard), snapshot);
        }
    }

    /** The next so many report. Those within the radius of the middle keep the tag only by this chance. */
    void report(int count, int radiusE7, double chance, long snapshot) {
        for (int i = 0; i < count; i++, next = (next + 1) % COUNT) {
            Extra extra = all[next];
            int lonE7 = extra.lonE7;
            int latE7 = extra.latE7;
            boolean tagged = extra.tagged;
            if (random.nextInt(100) == 0) {
                jump(extra);
            } else if (next % 4 != 0) {
                extra.lonE7 += random.nextInt(-STEP_E7, STEP_E7);
                extra.latE7 += random.nextInt(-STEP_E7, STEP_E7);
            }
            extra.tagged = random.nextDouble() < (Math.hypot(extra.lonE7, extra.latE7) < radiusE7 ? chance : 0.95);
            extra.seq++;
            extra.reported = snapshot;
            watcher.placed(next, extra.tagged != tagged, true, lonE7, latE7);
        }
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            watcher.reached(shard, snapshot);
        }
        watcher.flush();
    }

    /** Most are near the middle. */
    private void jump(Extra extra) {
        extra.lonE7 = (int) random.nextGaussian(0, HALF_SIDE_E7 / 2.0);
        extra.latE7 = (int) random.nextGaussian(0, HALF_SIDE_E7 / 2.0);
    }

    private static ByteString labels(String tag) {
        return Member.newBuilder().addTags(tag).build().toByteString();
    }

    private final class Contents implements ShardWatcher.Contents {
        private final int shard;

        Contents(int shard) {
            this.shard = shard;
        }

        @Override
        public int slots() {
            return COUNT / Shards.COUNT;
        }

        @Override
        public int lonE7(int slot, long snapshot) {
            return all[keyOf(slot)].lonE7;
        }

        @Override
        public int latE7(int slot) {
            return all[keyOf(slot)].latE7;
        }

        @Override
        public void readReport(int slot, ObjectState into) {
            Extra extra = all[keyOf(slot)];
            into.key = keyOf(slot);
            into.lonE7 = extra.lonE7;
            into.latE7 = extra.latE7;
            into.speedMicros = slot % 4 * 5_000_000;
            into.headingE7 = slot * 10_000_000;
            into.seq = extra.seq;
            into.reported = extra.reported;
            into.expires = ObjectState.NEVER;
        }

        @Override
        public void readIdAndLabels(int slot, ObjectState into) {
            into.idBytes = ("an-extra-in-a-rehearsal-" + keyOf(slot)).getBytes(StandardCharsets.UTF_8);
            into.idOffset = 0;
            into.idLength = into.idBytes.length;
            into.labels = all[keyOf(slot)].tagged ? WITH_TAG : WITHOUT_TAG;
        }

        private int keyOf(int slot) {
            return slot * Shards.COUNT + shard;
        }
    }
}
