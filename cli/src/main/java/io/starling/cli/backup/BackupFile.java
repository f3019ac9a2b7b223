package io.starling.cli.backup;

import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.Exports;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceList;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.FenceOps;
import io.starling.api.v1.MapInfo;
import io.starling.api.v1.SpaceOrigin;
import io.starling.cli.trace.InputFile;
import io.starling.model.BadInput;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;

/**
 * The backup format, in big-endian numbers: the magic line, a version, and then records. A record is a length, an
 * {@link ExportPart}, and the CRC32C of the whole file so far, so that a lost or swapped record shows too. The last
 * record, and only it, has no spaces, objects, keys or fences.
 */
public final class BackupFile {
    private static final byte[] MAGIC = "starling backup\n".getBytes(StandardCharsets.US_ASCII);
    private static final int VERSION = 3;
    private static final int MAX_PART_BYTES = 128 << 20;
    private static final int BUFFER_BYTES = 1 << 16;

    /** What a whole backup holds. Removed and expired ids count as objects. It names a space if it has only that, and not {@code default}. */
    public record Summary(long cluster, long snapshot, long clockGapMicros, long objects, String space) {}

    /** Takes a part, with its bytes and where those lie in the file. */
    interface RecordReader {
        void read(long offset, byte[] encoded, ExportPart part) throws IOException;
    }

    private final CRC32C checksum = new CRC32C();
    private final DataOutputStream out;
    private long cluster;
    private long snapshot;
    private long clockGapMicros;
    private long objects;
    private String space = "";
    private List<SpaceOrigin> origins = List.of();
    private List<MapInfo> maps = List.of();

    /** Starts a backup on this stream. */
    BackupFile(OutputStream target) throws IOException {
        out = new DataOutputStream(new CheckedOutputStream(new BufferedOutputStream(target, BUFFER_BYTES), checksum));
        out.write(MAGIC);
        out.writeInt(VERSION);
    }

    /** Returns the number of objects so far. */
    long add(ExportPart part) throws IOException {
        if (snapshot != 0 && part.getSnapshot() != snapshot) {
            throw new IOException("The export went from snapshot " + snapshot + " to " + part.getSnapshot());
        }
        cluster = part.getCluster();
        snapshot = part.getSnapshot();
        clockGapMicros = part.getClockGapMicros();
        objects += part.getObjectsCount();
        if (Exports.isLast(part)) {
            space = part.getSpace();
            origins = part.getOriginsList();
            maps = part.getMapsList();
        } else {
            write(part);
        }
        return objects;
    }

    /** Its deletions, and then its puts. */
    static List<FenceOp> fences(ExportPart part) throws IOException {
        FenceOps.Builder ops = FenceOps.parseFrom(part.getDeletedFences()).toBuilder();
        FenceList.parseFrom(part.getFences())
                .getFencesList()
                .forEach(fence -> ops.addOpsBuilder().setPut(fence));
        return ops.getOpsList();
    }

    /** By name. */
    static Map<String, Fence> puts(ExportPart part) throws IOException {
        return FenceList.parseFrom(part.getFences()).getFencesList().stream()
                .collect(Collectors.toMap(Fence::getName, fence -> fence, (one, other) -> other));
    }

    Summary finish() throws IOException {
        write(ExportPart.newBuilder()
                .setCluster(cluster)
                .setSnapshot(snapshot)
                .setClockGapMicros(clockGapMicros)
                .setSpace(space)
                .addAllOrigins(origins)
                .addAllMaps(maps)
                .build());
        out.flush();
        return new Summary(cluster, snapshot, clockGapMicros, objects, space);
    }

    /** Passes on each part once its checksum holds. Only a return shows that the file is whole. */
    public static Summary read(Path file, Consumer<ExportPart> parts) throws IOException {
        return readRecords(file, (offset, encoded, part) -> {
            if (!Exports.isLast(part)) {
                parts.accept(part);
            }
        });
    }

    static Summary readRecords(Path file, RecordReader records) throws IOException {
        var checksum = new CRC32C();
        long offset = (long) MAGIC.length + Integer.BYTES;
        long objects = 0;
        try (var in = new DataInputStream(
                new CheckedInputStream(new BufferedInputStream(InputFile.open(file), BUFFER_BYTES), checksum))) {
            if (!Arrays.equals(in.readNBytes(MAGIC.length), MAGIC)) {
                throw BadInput.of("%s is not a Starling backup", file);
            }
            int version = in.readInt();
            if (version < 1 || version > VERSION) {
                throw BadInput.of(
                        "%s has format %d, and this program reads up to format %d. Use a newer one",
                        file, version, VERSION);
            }
            while (true) {
                int length = in.readInt();
                if (length < 0 || length > MAX_PART_BYTES) {
                    throw broken(file, "damaged", objects);
                }
                byte[] encoded = in.readNBytes(length);
                if ((int) checksum.getValue() != in.readInt()) {
                    throw broken(file, "damaged", objects);
                }
                ExportPart part = ExportPart.parseFrom(encoded);
                records.read(offset + Integer.BYTES, encoded, part);
                if (Exports.isLast(part)) {
                    if (in.read() >= 0) {
                        throw broken(file, "longer than its end mark says", objects);
                    }
                    return new Summary(
                            part.getCluster(), part.getSnapshot(), part.getClockGapMicros(), objects, part.getSpace());
                }
                objects += part.getObjectsCount();
                offset += Integer.BYTES + length + Integer.BYTES;
            }
        } catch (EOFException e) {
            throw broken(file, "cut off", objects);
        } catch (InvalidProtocolBufferException e) {
            throw broken(file, "damaged", objects);
        }
    }

    private void write(ExportPart part) throws IOException {
        out.writeInt(part.getSerializedSize());
        part.writeTo(out);
        out.writeInt((int) checksum.getValue());
    }

    private static BadInput broken(Path file, String how, long objects) {
        return BadInput.of("%s is %s, after %d objects. Copy it again, or use another backup", file, how, objects);
    }
}
