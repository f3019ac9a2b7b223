package io.starling.cluster.ledger;

import io.starling.cluster.copies.Mail;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.Shard;
import io.starling.cluster.wire.Step;
import io.starling.cluster.wire.View;
import io.starling.cluster.wire.WriteBatch;
import io.starling.cluster.wire.WriterRun;
import java.util.List;

/**
 * Decides which copies go on from an image. One that lags catches up from its peers' logs, however slowly, unless that
 * takes more bytes than an image or the logs are gone. A last witness uses the logs for as long as there are any.
 * Ticks are counted, not time, so a pause of this node strands none.
 */
final class Laggards {
    /** A copy that has lacked something for this long will not get it from a socket or a peer's first answer. */
    private static final int STUCK_TICKS = 4;
    /** By then every peer has been asked, and even a full link has carried something. */
    private static final int HOPELESS_TICKS = 40;
    /** An image has no index, and its columns are packed. */
    private static final int TABLE_PER_IMAGE = 2;
    /** What an image costs besides its bytes: it is synced, and compared with the other copies. */
    private static final int IMAGE_OVERHEAD_BYTES = 64 << 10;

    private final ShardCopies copies;
    private final StepBacklog backlog;
    private List<Shard> shards = List.of();
    private long unweighedBytes;
    private long unweighedEntries;
    /** It doubles until the next tick, since each weighing goes through all the missed steps. */
    private long enoughBytes = Mail.ENOUGH_BYTES;

    Laggards(ShardCopies copies, StepBacklog backlog) {
        this.copies = copies;
        this.backlog = backlog;
    }

    static boolean isStuck(ShardCopy copy) {
        return copy.stranded || copy.idleTicks > STUCK_TICKS;
    }

    void onView(View view) {
        shards = view.getShardsList();
    }

    /** Whether only one peer is sound, so that this table may be all that could show a fault of that one. */
    private boolean isLastWitness(ShardCopy copy) {
        return copy.shard < shards.size()
                && shards.get(copy.shard).getOneWitness()
                && copy.step > 0
                && copy.table.clonedFrom.isEmpty();
    }

    void tick() {
        enoughBytes = Mail.ENOUGH_BYTES;
        weigh();
        for (ShardCopy copy : copies) {
            boolean moves = copy.step != copy.seenStep
                    || copy.step >= backlog.head().getNumber()
                    || backlog.ready(copy.step + 1, copy.shard) != null;
            copy.seenStep = copy.step;
            copy.idleTicks = moves ? 0 : copy.idleTicks + 1;
            boolean forgotten = copy.step
                            < Math.max(backlog.head().getKept(), backlog.base().getNumber())
                    && (isStuck(copy) || (copy.step == 0 && backlog.step(1) == null));
            if (copy.step < backlog.stored() && (forgotten || copy.idleTicks > HOPELESS_TICKS)) {
                copy.strand();
            }
        }
    }

    /** What a peer sends shows how large the missed batches are, and on a wide link much of it comes within one tick. */
    void onPulled(WriteBatch part) {
        unweighedBytes += part.getSerializedSize();
        unweighedEntries += part.getEntriesCount();
        if (unweighedBytes > enoughBytes) {
            enoughBytes *= 2;
            weigh();
        }
    }

    private void weigh() {
        double entryBytes =
                Math.max(backlog.usualEntryBytes(), (double) unweighedBytes / Math.max(1, unweighedEntries));
        unweighedBytes = 0;
        unweighedEntries = 0;
        long[] lacking = lackingBatches();
        for (ShardCopy copy : copies) {
            boolean dearer = (double) lacking[copy.shard] * entryBytes
                    > copy.table.bytes() / TABLE_PER_IMAGE + IMAGE_OVERHEAD_BYTES;
            if (copy.step < backlog.stored() && dearer && !isLastWitness(copy)) {
                copy.strand();
            }
        }
    }

    /** By shard. A step that has yet to come is taken to have as many batches as the others. */
    private long[] lackingBatches() {
        long[] counts = new long[Shards.COUNT];
        int[] knownSteps = new int[Shards.COUNT];
        long batches = 0;
        List<Step> steps = backlog.stepsBetween(Math.min(copies.applied(), backlog.stored()), backlog.stored());
        for (Step step : steps) {
            long behind = 0;
            for (ShardCopy copy : copies) {
                behind |= !copy.stranded && copy.step < step.getNumber() ? Masks.of(copy.shard) : 0;
            }
            Masks.forEach(behind, shard -> knownSteps[shard]++);
            for (WriterRun run : step.getWritersList()) {
                batches += run.getThrough() - run.getAfter();
                for (long number = run.getAfter() + 1; behind != 0 && number <= run.getThrough(); number++) {
                    Masks.forEach(behind & ~backlog.heldShards(run.getWriter(), number), shard -> counts[shard]++);
                }
            }
        }
        for (ShardCopy copy : copies) {
            long unknownSteps = Math.max(0, backlog.stored() - copy.step - knownSteps[copy.shard]);
            counts[copy.shard] += unknownSteps * batches / Math.max(1, steps.size());
        }
        return counts;
    }
}
