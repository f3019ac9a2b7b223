package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.starling.api.Cursor;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.StoredObject;
import io.starling.cluster.ledger.LoneCopy;
import io.starling.cluster.ledger.catalog.Catalog;
import io.starling.cluster.ledger.catalog.Edition;
import io.starling.cluster.rows.RowResult;
import io.starling.cluster.wire.CatalogHead;
import io.starling.cluster.wire.ImagePart;
import io.starling.cluster.wire.ShardExceptions;
import io.starling.cluster.wire.Step;
import io.starling.cluster.wire.StoredEdition;
import io.starling.cluster.wire.WriteBatch;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * One step in the log of a shard, from format 5 on, with a digest of all that its release made of it.
 *
 * @param recoveredFrom the id of the former cluster, if the step is the leap of a recovery, and else 0
 */
record RecordedStep(
        Step step, long recoveredFrom, List<WriteBatch> batches, long digest, Optional<Checkpoint> checkpoint) {
    record Checkpoint(CatalogHead head, List<StoredEdition> editions, List<ImagePart> table) {
        static Checkpoint of(LoneCopy copy) {
            return new Checkpoint(
                    copy.catalog.head(),
                    copy.catalog.editions.all().stream().map(Edition::stored).toList(),
                    TableImage.partsOf(copy.table));
        }

        LoneCopy load(Step last) {
            return new LoneCopy(new Catalog(head, editions), TableImage.load(0, 2, table), last);
        }
    }

    static LoneCopy emptyCopy() {
        return new LoneCopy(new Catalog(), new Table(0, 1), Step.getDefaultInstance());
    }

    /** Has the copy take a step, and returns the digest. */
    static long take(LoneCopy copy, Step step, long recoveredFrom, List<WriteBatch> batches) throws IOException {
        if (recoveredFrom != 0) {
            copy.table.noteLoss(List.of(recoveredFrom), copy.snapshot(), step.getSnapshot());
        }
        var sum = new CheckedOutputStream(OutputStream.nullOutputStream(), new CRC32C());
        CodedOutputStream out = CodedOutputStream.newInstance(sum);
        out.useDeterministicSerialization();
        spell(copy.take(step, batches), out);
        spell(copy.table, step.getSnapshot(), out);
        out.flush();
        return sum.getChecksum().getValue();
    }

    /** The words of errors are no part of the format. */
    private static void spell(LoneCopy.Told told, CodedOutputStream out) throws IOException {
        for (FenceResult result : told.common()) {
            out.writeEnumNoTag(result.getOutcomeValue());
            out.writeInt64NoTag(result.getSnapshot());
        }
        var result = new RowResult();
        for (ShardExceptions exceptions : told.exceptions()) {
            byte[] rows = exceptions.getRows().toByteArray();
            for (Cursor in = new Cursor().open(rows, 0, rows.length); result.read(in); ) {
                out.writeInt32NoTag(result.row);
                out.writeEnumNoTag(result.outcome.getNumber());
                out.writeInt64NoTag(result.snapshot);
            }
        }
        writeAll(out, told.events());
    }

    private static void spell(Table table, long snapshot, CodedOutputStream out) throws IOException {
        out.writeInt64NoTag(table.weight());
        try (TableImage image = table.image()) {
            for (int slot = 0; slot < image.slots(); slot++) {
                out.writeMessageNoTag(image.stored(slot, snapshot).orElse(StoredObject.getDefaultInstance()));
                out.writeInt32NoTag(image.space(slot));
            }
            for (int run = 0; run < image.keyRuns(); run++) {
                for (Exported key : image.keys(run, snapshot)) {
                    out.writeMessageNoTag(key.stored());
                    out.writeInt32NoTag(key.space());
                }
            }
        }
    }

    static List<RecordedStep> read(Path file) throws IOException {
        List<RecordedStep> steps = new ArrayList<>();
        try (var stream = new GZIPInputStream(Files.newInputStream(file))) {
            for (CodedInputStream in = CodedInputStream.newInstance(stream); !in.isAtEnd(); ) {
                steps.add(new RecordedStep(
                        Step.parseFrom(in.readBytes()),
                        in.readInt64(),
                        readAll(in, WriteBatch.parser()),
                        in.readInt64(),
                        in.readBool() ? Optional.of(readCheckpoint(in)) : Optional.empty()));
            }
        }
        return steps;
    }

    static void write(List<RecordedStep> steps, Path file) throws IOException {
        try (var stream = new GZIPOutputStream(Files.newOutputStream(file))) {
            CodedOutputStream out = CodedOutputStream.newInstance(stream);
            for (RecordedStep each : steps) {
                out.writeMessageNoTag(each.step);
                out.writeInt64NoTag(each.recoveredFrom);
                writeAll(out, each.batches);
                out.writeInt64NoTag(each.digest);
                out.writeBoolNoTag(each.checkpoint.isPresent());
                if (each.checkpoint.isPresent()) {
                    out.writeMessageNoTag(each.checkpoint.get().head);
                    writeAll(out, each.checkpoint.get().editions);
                    writeAll(out, each.checkpoint.get().table);
                }
            }
            out.flush();
        }
    }

    private static Checkpoint readCheckpoint(CodedInputStream in) throws IOException {
        ByteString head = in.readBytes();
        return new Checkpoint(
                CatalogHead.parseFrom(head), readAll(in, StoredEdition.parser()), readAll(in, ImagePart.parser()));
    }

    private static <T> List<T> readAll(CodedInputStream in, Parser<T> parser) throws IOException {
        List<T> all = new ArrayList<>();
        for (int left = in.readInt32(); left > 0; left--) {
            all.add(parser.parseFrom(in.readBytes()));
        }
        return all;
    }

    private static void writeAll(CodedOutputStream out, List<? extends MessageLite> all) throws IOException {
        out.writeInt32NoTag(all.size());
        for (MessageLite message : all) {
            out.writeMessageNoTag(message);
        }
    }
}
