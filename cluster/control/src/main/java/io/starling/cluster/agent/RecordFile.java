package io.starling.cluster.agent;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.starling.cluster.env.Disk;
import io.starling.cluster.storage.Records;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.slf4j.LoggerFactory;

/** A file of one record, which is replaced whole. */
final class RecordFile {
    private RecordFile() {}

    /** Empty, if the file is missing or damaged. */
    static ByteBuffer read(Disk disk, String name) {
        if (!disk.list().contains(name)) {
            return ByteBuffer.allocate(0);
        }
        try (Disk.File file = disk.open(name)) {
            return Objects.requireNonNullElse(new Records.Reader(file, 0).next(), ByteBuffer.allocate(0));
        }
    }

    static <T> T parse(Disk disk, String name, Parser<T> parser) {
        try {
            return parser.parseFrom(read(disk, name));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("The file " + name + " in " + disk.place() + " cannot be read.", e);
        }
    }

    static void write(Disk disk, String name, ByteBuffer record) {
        try {
            try (Disk.File draft = disk.open(name + ".new")) {
                draft.truncate(0);
                Records.append(draft, 0, record);
                draft.sync();
            }
            disk.rename(name + ".new", name);
        } catch (UncheckedIOException e) {
            LoggerFactory.getLogger(RecordFile.class).warn("Cannot remember the {}: {}", name, e.getMessage());
        }
    }
}
