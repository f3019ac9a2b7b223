package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.starling.api.v1.StoredObject;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import java.util.zip.GZIPInputStream;

/** The log of one shard as a release of format 1 to 4 packed it, with what that release's table held after each step. */
record RecordedLog(int format, List<Step> steps) {
    /** The checkpoint is the encoded parts of an image. Most steps have none. */
    record Step(long snapshot, int limit, List<ByteString> entries, long digest, List<ByteString> checkpoint) {}

    /** Takes a table's slots in their order, with an empty object for a free one, and then its keys. */
    static long digest(List<StoredObject> contents) throws IOException {
        var sum = new CheckedOutputStream(OutputStream.nullOutputStream(), new CRC32C());
        CodedOutputStream out = CodedOutputStream.newInstance(sum);
        out.useDeterministicSerialization();
        for (StoredObject stored : contents) {
            out.writeMessageNoTag(stored);
        }
        out.flush();
        return sum.getChecksum().getValue();
    }

    static RecordedLog read(Path file) throws IOException {
        try (var stream = new GZIPInputStream(Files.newInputStream(file))) {
            CodedInputStream in = CodedInputStream.newInstance(stream);
            var log = new RecordedLog(in.readInt32(), new ArrayList<>());
            while (!in.isAtEnd()) {
                log.steps.add(new Step(in.readInt64(), in.readInt32(), readAll(in), in.readInt64(), readAll(in)));
            }
            return log;
        }
    }

    private static List<ByteString> readAll(CodedInputStream in) throws IOException {
        List<ByteString> all = new ArrayList<>();
        for (int left = in.readInt32(); left > 0; left--) {
            all.add(in.readBytes());
        }
        return all;
    }
}
