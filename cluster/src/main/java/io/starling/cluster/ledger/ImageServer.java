package io.starling.cluster.ledger;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Shards;
import io.starling.cluster.wire.ImageAsk;
import io.starling.cluster.wire.ImageChunk;
import io.starling.cluster.wire.ImagePart;
import io.starling.cluster.wire.LedgerMessage;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Hands images of this node's tables to backups, a chunk for each ask. */
final class ImageServer {
    private static final int MOST_TRANSFERS = 4;
    private static final int CHUNK_BYTES = 512 << 10;
    private static final long ABANDONED_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** How long a backup gets to save an image and ask for the entries that follow it. */
    private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Env env;
    private final Copies copies;
    private final Map<Long, Transfer> transfers = new HashMap<>();
    private final long[] askedNanos = new long[Shards.COUNT];

    private record Transfer(long image, List<ImagePart> parts, long askedNanos) {}

    ImageServer(Env env, Copies copies) {
        this.env = env;
        this.copies = copies;
        Arrays.fill(askedNanos, env.nanos() - GRACE_NANOS);
    }

    /** Whether a backup will soon need the entries that follow an image of this shard. */
    boolean isServing(int shard, long nowNanos) {
        return nowNanos - askedNanos[shard] < GRACE_NANOS;
    }

    void onAsk(Address from, ImageAsk ask) {
        Copy copy = copies.get(ask.getShard());
        Transfer known = transfers.get(ask.getToken());
        boolean possible = ask.getAfter() == 0
                ? known != null || transfers.size() < MOST_TRANSFERS
                : known != null && known.image() == ask.getImage();
        if (copy == null || copy.epoch > ask.getEpoch() || !possible) {
            return;
        }
        long image = known != null ? known.image() : env.random().nextLong();
        List<ImagePart> parts =
                known != null ? known.parts() : copy.table.image().parts();
        var chunk = ImageChunk.newBuilder()
                .setShard(copy.shard)
                .setToken(ask.getToken())
                .setImage(image)
                .setAfter(ask.getAfter());
        int next = Math.max(0, ask.getAfter());
        for (int bytes = 0; next < parts.size() && bytes < CHUNK_BYTES; next++) {
            chunk.addParts(parts.get(next));
            bytes += parts.get(next).getSerializedSize();
        }
        askedNanos[copy.shard] = env.nanos();
        if (next < parts.size()) {
            transfers.put(ask.getToken(), new Transfer(image, parts, env.nanos()));
        } else {
            transfers.remove(ask.getToken());
            chunk.setLast(true);
        }
        Mail.send(env, from, LedgerMessage.newBuilder().setImageChunk(chunk));
    }

    void tick() {
        transfers.values().removeIf(transfer -> env.nanos() - transfer.askedNanos() > ABANDONED_NANOS);
    }
}
