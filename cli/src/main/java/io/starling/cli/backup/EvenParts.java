package io.starling.cli.backup;

import io.starling.api.Fields;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.StoredObject;
import io.starling.cluster.rows.IdBytes;
import io.starling.cluster.shards.Shards;
import io.starling.model.BadInput;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * Reads a backup in small parts that take the shards in turn. The file has one shard after another, and a cluster
 * refuses to let one shard grow far beyond the others.
 */
final class EvenParts {
    private static final int ENOUGH_OBJECTS = 64;
    private static final int ENOUGH_BYTES = 32 << 10;

    /** Some whole fields of a record, which are an {@link ExportPart} too. Its turn counts its shard's earlier slices. */
    private record Slice(long offset, int length, long checksum, boolean keys, int turn) {}

    private final List<Slice> slices = new ArrayList<>();
    private final int[] objectTurns = new int[Shards.COUNT];
    private final int[] keyTurns = new int[Shards.COUNT];

    private final Path file;

    EvenParts(Path file) {
        this.file = file;
    }

    /** All objects come before the keys. */
    void read(Consumer<ExportPart> parts) throws IOException {
        slices.sort(Comparator.comparing(Slice::keys).thenComparingInt(Slice::turn));
        try (var in = new RandomAccessFile(file.toFile(), "r")) {
            for (Slice slice : slices) {
                byte[] bytes = new byte[slice.length];
                in.seek(slice.offset);
                if (in.read(bytes) != bytes.length || checksum(bytes, 0, bytes.length) != slice.checksum) {
                    throw BadInput.of("%s has changed since it was checked. Run the restore again", file);
                }
                parts.accept(ExportPart.parseFrom(bytes));
            }
        }
    }

    /** Takes a record of the file that is to be read. */
    void cut(long offset, byte[] record) throws IOException {
        int from = 0;
        int count = 0;
        for (var field = new Fields(record, 0, record.length); field.next(); ) {
            if (++count == ENOUGH_OBJECTS || field.end() - from >= ENOUGH_BYTES || field.end() == record.length) {
                add(offset, record, from, field.end() - from);
                from = field.end();
                count = 0;
            }
        }
    }

    private void add(long offset, byte[] record, int from, int length) throws IOException {
        ExportPart part = ExportPart.parser().parseFrom(record, from, length);
        boolean keys = part.getObjectsCount() == 0;
        List<StoredObject> held = keys ? part.getKeysList() : part.getObjectsList();
        if (!held.isEmpty()) {
            int shard = shardOf(held.get(0));
            // In a space other than default the id alone does not tell the shard, so those slices come in a random
            // order.
            int turn = shard == shardOf(held.get(held.size() - 1))
                    ? (keys ? keyTurns : objectTurns)[shard]++
                    : (int) checksum(record, from, length) >>> 1;
            slices.add(new Slice(offset + from, length, checksum(record, from, length), keys, turn));
        }
    }

    private static long checksum(byte[] bytes, int from, int length) {
        var checksum = new CRC32C();
        checksum.update(bytes, from, length);
        return checksum.getValue();
    }

    private static int shardOf(StoredObject stored) {
        return IdBytes.shard(stored.getIdBytes().toByteArray());
    }
}
