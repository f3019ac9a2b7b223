package io.starling.cluster.ledger;

import io.starling.cluster.copies.Mail;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.ledger.table.TableImage;
import io.starling.cluster.wire.ImageAsk;
import io.starling.cluster.wire.ImageChunk;
import io.starling.cluster.wire.ImagePart;
import io.starling.cluster.wire.LedgerMessage;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Hands images of this node's tables to stranded copies, a chunk for each ask. */
final class ImageServer {
    private static final int MOST_TRANSFERS = 4;
    private static final int CHUNK_BYTES = 512 << 10;
    /** An asker that waits sends reminders far more often. */
    private static final long KEPT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final Env env;
    private final ShardCopies copies;
    private final CopyChecks checks;
    private final Map<Long, Transfer> transfers = new HashMap<>();

    private record Transfer(long step, long snapshot, TableImage image, long abandonedNanos) {}

    ImageServer(Env env, ShardCopies copies, CopyChecks checks) {
        this.env = env;
        this.copies = copies;
        this.checks = checks;
    }

    void onAsk(Address from, ImageAsk ask) {
        var chunk = ImageChunk.newBuilder().setToken(ask.getToken()).setAfter(ask.getAfter());
        Transfer transfer = transfers.remove(ask.getToken());
        if (ask.getReminder()) {
            if (transfer != null) {
                keep(ask.getToken(), transfer);
            }
            boolean queued = env.backlog(from, Traffic.REPAIR) > 0;
            Mail.send(
                    env,
                    from,
                    LedgerMessage.newBuilder()
                            .setImageChunk(chunk.setQueued(queued).setAsk(ask.getNumber())),
                    queued ? Traffic.URGENT : Traffic.REPAIR);
            return;
        }
        ShardCopy copy = copies.get(ask.getShard());
        if (transfer == null
                && ask.getAfter() == 0
                && transfers.size() < MOST_TRANSFERS
                && copy != null
                && !checks.isInDoubt(copy.shard)
                && copy.step >= ask.getLeastStep()) {
            transfer = new Transfer(copy.step, copy.snapshot, copy.table.image(), 0);
        }
        if (transfer != null) {
            TableImage image = transfer.image;
            int next = Math.max(0, ask.getAfter());
            for (int bytes = 0; next < image.partCount() && bytes < CHUNK_BYTES; next++) {
                ImagePart part = image.part(next);
                chunk.addParts(part);
                bytes += part.getSerializedSize();
            }
            chunk.setStep(transfer.step).setSnapshot(transfer.snapshot).setLast(next >= image.partCount());
            if (chunk.getLast()) {
                image.close();
            } else {
                keep(ask.getToken(), transfer);
            }
        }
        Mail.send(env, from, LedgerMessage.newBuilder().setImageChunk(chunk), Traffic.REPAIR);
    }

    private void keep(long token, Transfer transfer) {
        transfers.put(token, new Transfer(transfer.step, transfer.snapshot, transfer.image, env.nanos() + KEPT_NANOS));
    }

    void tick() {
        for (Iterator<Transfer> all = transfers.values().iterator(); all.hasNext(); ) {
            Transfer transfer = all.next();
            if (env.nanos() - transfer.abandonedNanos > 0) {
                transfer.image.close();
                all.remove();
            }
        }
    }
}
