package io.starling.cluster.ledger;

import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Shards;
import io.starling.cluster.ledger.rows.Malformed;
import io.starling.cluster.ledger.table.Applier;
import io.starling.cluster.ledger.table.Table;
import io.starling.cluster.ledger.table.TableImage;
import io.starling.cluster.storage.Records;
import io.starling.cluster.wire.CheckpointHead;
import io.starling.cluster.wire.EpochAdopted;
import io.starling.cluster.wire.ImagePart;
import io.starling.cluster.wire.LogFact;
import io.starling.cluster.wire.LogRecord;
import io.starling.cluster.wire.LogStep;
import io.starling.cluster.wire.StepApplied;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds a node's copies from its checkpoints and its log, off the actor's thread.
 *
 * <p>A fact applies only to the state that it names. So whatever is damaged or missing, each copy comes out as an
 * earlier state of itself, which the sequencer can judge and a primary can bring up to date.
 */
final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    /** Enough for the backups of a restarted cluster to catch up without images. */
    private static final long KEPT_BYTES = 256 << 10;

    final Copies copies = new Copies();
    final List<Long> segments = new ArrayList<>();

    private final Disk disk;
    private final long hashSeed;
    private final long nowNanos;
    private final Applier applier = new Applier(null);

    Recovery(Disk disk, long hashSeed, long nowNanos) {
        this.disk = disk;
        this.hashSeed = hashSeed;
        this.nowNanos = nowNanos;
    }

    void run() {
        List<String> names = disk.list();
        for (int shard = 0; shard < Shards.COUNT && !names.isEmpty(); shard++) {
            String name = LedgerFiles.checkpoint(shard);
            try {
                if (names.contains(name)) {
                    copies.set(shard, readCheckpoint(shard, name));
                }
            } catch (Malformed | InvalidProtocolBufferException e) {
                LOG.error(
                        "The checkpoint {} is damaged ({}). It is set aside, and the shard must come from another node.",
                        name,
                        e.getMessage());
                disk.rename(name, name + ".damaged");
            }
        }
        for (String name : names) {
            long segment = LedgerFiles.segmentNumber(name);
            if (segment >= 0) {
                segments.add(segment);
                replay(segment, name);
            }
        }
        for (Copy copy : copies) {
            copy.durable = copy.state();
            copy.reached = copy.table.snapshot();
        }
    }

    private Copy readCheckpoint(int shard, String name) throws InvalidProtocolBufferException {
        try (Disk.File file = disk.open(name)) {
            var reader = new Records.Reader(file, 0);
            ByteBuffer first = reader.next();
            if (first == null) {
                throw new Malformed("it has no head");
            }
            CheckpointHead head = CheckpointHead.parseFrom(first);
            LedgerFiles.checkFormat(name, head.getFormat());
            List<ImagePart> parts = new ArrayList<>();
            for (ByteBuffer record = reader.next(); record != null; record = reader.next()) {
                parts.add(ImagePart.parseFrom(record));
            }
            Malformed.unless(head.getTail().getShard() == shard, "it is another shard's");
            Copy copy = new Copy(shard, TableImage.load(shard, hashSeed, parts));
            copy.epoch = head.getTail().getEpoch();
            copy.extend(head.getTail(), nowNanos);
            return copy;
        }
    }

    private void replay(long segment, String name) {
        try (Disk.File file = disk.open(name)) {
            // A process that was killed leaves writes that can be read, but that a power cut would still lose.
            file.sync();
            var reader = new Records.Reader(file, 0);
            for (ByteBuffer bytes = reader.next(); bytes != null; bytes = reader.next()) {
                LogRecord record = LogRecord.parseFrom(bytes);
                LedgerFiles.checkFormat(name, record.getFormat());
                if (record.getSegment() != segment) {
                    return;
                }
                for (LogFact fact : record.getFactsList()) {
                    Copy changed = replay(fact);
                    if (changed != null) {
                        changed.unsavedSegment = Math.min(changed.unsavedSegment, segment);
                    }
                }
                if (record.getLast()) {
                    return;
                }
            }
            LOG.info(
                    "{} ends at byte {} of {} without a last record: the node stopped there, or the rest is damaged.",
                    name,
                    reader.offset(),
                    file.size());
        } catch (InvalidProtocolBufferException e) {
            LOG.error("{} holds a record that cannot be read ({}). The rest of it is skipped.", name, e.getMessage());
        }
    }

    /** Returns the copy that the fact changed, if any. */
    private @Nullable Copy replay(LogFact fact) {
        return switch (fact.getOfCase()) {
            case ENTRIES -> {
                Copy copy = copies.get(fact.getEntries().getShard());
                yield copy != null && copy.extend(fact.getEntries(), nowNanos) ? copy : null;
            }
            case ADOPTED -> replay(fact.getAdopted());
            case STEPPED -> replay(fact.getStepped());
            case OF_NOT_SET -> null;
        };
    }

    private @Nullable Copy replay(EpochAdopted adopted) {
        int shard = adopted.getShard();
        Copy copy = copies.get(shard);
        if (copy == null && shard >= 0 && shard < Shards.COUNT && adopted.getFromEpoch() == 0) {
            copy = new Copy(shard, new Table(shard, hashSeed));
            copies.set(shard, copy);
        }
        if (copy == null || adopted.getEpoch() <= copy.epoch) {
            return null;
        }
        copy.adopt(adopted.getEpoch(), adopted.getFromEpoch() == copy.epoch ? adopted.getKeep() : 0);
        return copy;
    }

    private @Nullable Copy replay(StepApplied stepped) {
        Copy copy = copies.get(stepped.getShard());
        LogStep step = stepped.getStep();
        if (copy == null
                || copy.epoch != stepped.getEpoch()
                || copy.applied() != step.getFrom()
                || step.getTo() <= step.getFrom()
                || copy.log.length() < step.getTo()) {
            return null;
        }
        copy.apply(applier, step, exceptions -> {});
        copy.log.learn(step);
        copy.log.dropOld(copy.applied(), nowNanos, KEPT_BYTES);
        return copy;
    }
}
