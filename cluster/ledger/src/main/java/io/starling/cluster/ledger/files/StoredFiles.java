package io.starling.cluster.ledger.files;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.starling.cluster.env.Disk;
import io.starling.cluster.rows.Malformed;
import io.starling.cluster.storage.Expected;
import io.starling.cluster.storage.Records;
import io.starling.cluster.wire.CheckpointHead;
import io.starling.cluster.wire.ImagePart;
import io.starling.cluster.wire.LogFact;
import io.starling.cluster.wire.LogRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads checkpoints and segments of the log, as far as every format lays them out alike. */
public final class StoredFiles {
    private static final Logger LOG = LoggerFactory.getLogger(StoredFiles.class);

    /** Takes a checkpoint's first record and the parts of its image. */
    public interface CheckpointReader {
        void read(ByteBuffer head, List<ImagePart> parts) throws InvalidProtocolBufferException;
    }

    /** Takes one record of a segment, and returns whether more should follow. */
    public interface RecordReader {
        boolean read(ByteBuffer record, long offset) throws InvalidProtocolBufferException;
    }

    private StoredFiles() {}

    /** A checkpoint that is damaged is set aside. */
    public static void readCheckpoint(Disk disk, String name, CheckpointReader into) {
        try (Disk.File file = disk.open(name)) {
            var reader = new Records.Reader(file, 0);
            ByteBuffer head = reader.next();
            if (head == null) {
                throw new Malformed("it has no head");
            }
            List<ImagePart> parts = new ArrayList<>();
            for (ByteBuffer record = reader.next(); record != null; record = reader.next()) {
                parts.add(ImagePart.parseFrom(record));
            }
            into.read(head, parts);
        } catch (Malformed | InvalidProtocolBufferException e) {
            LOG.error(
                    "The checkpoint {} is damaged ({}). It is set aside, and the shard must come from another node.",
                    name,
                    e.getMessage());
            disk.rename(name, name + ".damaged");
        }
    }

    /** Finds the last record of a checkpoint of this step or a later one. The second says how many follow it. */
    public static Expected.Ending checkpointEnding(int shard, long leastStep) {
        return new Expected.Ending() {
            private long read;
            private long all;

            @Override
            public boolean isLast(ByteBuffer record, long end) throws IOException {
                if (++read == 1) {
                    CheckpointHead head = CheckpointHead.parseFrom(record);
                    Expected.checkCurrent(head.getShard() == shard && head.getStep() >= leastStep);
                } else if (read == 2) {
                    all = read + ImagePart.parseFrom(record).getHead().getParts();
                }
                return read == all;
            }
        };
    }

    /** Finds a segment's record at this offset. Its file may have been an earlier segment's. */
    public static Expected.Ending segmentEnding(long segment, long lastOffset) {
        return (record, end) -> {
            Expected.checkCurrent(LogRecord.parseFrom(record).getSegment() == segment);
            return end > lastOffset;
        };
    }

    /** One record of the log. It is empty if it is damaged, or its segment has gone. */
    public static LogRecord readLogRecord(Disk disk, long segment, long offset) {
        if (!disk.list().contains(LedgerFiles.segment(segment))) {
            return LogRecord.getDefaultInstance();
        }
        try (Disk.File file = disk.open(LedgerFiles.segment(segment))) {
            ByteBuffer bytes = new Records.Reader(file, offset).next();
            CodedInputStream in =
                    (bytes == null ? ByteString.EMPTY : UnsafeByteOperations.unsafeWrap(bytes)).newCodedInput();
            in.enableAliasing(true);
            LogRecord record = LogRecord.parser().parseFrom(in);
            return record.getSegment() == segment ? record : LogRecord.getDefaultInstance();
        } catch (InvalidProtocolBufferException e) {
            return LogRecord.getDefaultInstance();
        }
    }

    /** The facts of a segment's records from one offset through another, up to the first damage. */
    public static List<LogFact> readLogFacts(Disk disk, long segment, long firstOffset, long lastOffset) {
        List<LogFact> facts = new ArrayList<>();
        String name = LedgerFiles.segment(segment);
        try (Disk.File file = disk.open(name)) {
            var reader = new Records.Reader(file, firstOffset);
            ByteBuffer record = reader.next();
            while (record != null) {
                facts.addAll(LogRecord.parseFrom(record).getFactsList());
                record = reader.offset() <= lastOffset ? reader.next() : null;
            }
        } catch (InvalidProtocolBufferException e) {
            LOG.error("{} has changed since it was first read ({}).", name, e.getMessage());
        }
        return facts;
    }

    /** Reads up to the first damage. */
    public static void readSegment(Disk disk, String name, RecordReader into) {
        try (Disk.File file = disk.open(name)) {
            // A process that was killed leaves writes that can be read, but that a power cut would still lose.
            file.sync();
            var reader = new Records.Reader(file, 0);
            long offset = 0;
            for (ByteBuffer record = reader.next(); record != null; record = reader.next()) {
                if (!into.read(record, offset)) {
                    return;
                }
                offset = reader.offset();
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
}
