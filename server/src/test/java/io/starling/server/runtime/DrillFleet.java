package io.starling.server.runtime;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.starling.api.rows.Columns;
import io.starling.api.rows.RunWriter;
import io.starling.api.rows.Sheet;
import io.starling.api.v1.Member;
import io.starling.cluster.env.Level;
import io.starling.cluster.rows.Handles;
import io.starling.cluster.rows.SecretHash;
import io.starling.cluster.wire.WriteBatch;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;

/**
 * The reports of a {@link LedgerDrill}. They are numbered, and each of the first shards gets the same ones. The first pass over the fleet
 * brings the ids in the order of their slots. Later passes have handles, and jump about.
 */
final class DrillFleet {
    static final int SIDE_E7 = 6_000_000;
    private static final long SEED = 7;
    /** A prime, so that each pass meets every slot. */
    private static final long JUMP = 1_000_003;

    private static final byte[] TAGS = {
        Member.TAGS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED, 4, 'f', 'r', 'e', 'e'
    };

    final int shards;
    final int slots;
    private final long[] prints;

    DrillFleet(int shards, int slots) {
        this.shards = shards;
        this.slots = slots;
        var secret = new SecretHash(SEED);
        prints = IntStream.range(0, slots)
                .mapToObj(DrillFleet::id)
                .mapToLong(id -> secret.longOf(id, 0, id.length))
                .toArray();
    }

    int slotOf(long report) {
        return (int) (report < slots ? report : report * JUMP % slots);
    }

    int seqOf(long report) {
        return (int) (1 + report / slots);
    }

    /** The reports must be all of the first pass, or all of later ones. */
    WriteBatch.Builder batch(long first, int count, Sheet sheet, RunWriter writer) {
        sheet.clear();
        boolean named = first < slots;
        long check = 0;
        for (long report = first; report < first + count; report++) {
            add(sheet, report, named);
            check = Handles.extend(check, prints[slotOf(report)]);
        }
        ByteString whole = writer.encode(sheet).whole();
        ByteString legend = whole.substring(0, writer.legendBytes());
        ByteString run = whole.substring(writer.legendBytes());
        var batch = WriteBatch.newBuilder()
                .setFormat(Level.ofThisRelease())
                .setShards(-1L >>> (Long.SIZE - shards))
                .setLegend(named ? legend : withWords(legend, SEED, Long.MAX_VALUE));
        ByteString entry = named ? run : withWords(run, check);
        for (int shard = 0; shard < shards; shard++) {
            batch.addEntries(entry);
        }
        return batch;
    }

    private void add(Sheet sheet, long report, boolean named) {
        int slot = slotOf(report);
        int row = sheet.add();
        if (named) {
            byte[] id = id(slot);
            sheet.setText(Columns.ID, row, id, 0, id.length);
        } else {
            sheet.set(Columns.HANDLE, row, slot);
        }
        long home = HashCommon.murmurHash3((long) slot);
        long noise = HashCommon.murmurHash3(report);
        sheet.set(Columns.SEQ, row, seqOf(report));
        sheet.set(Columns.LON_E7, row, ((home >>> 32) + 2_000L * seqOf(report)) % SIDE_E7);
        sheet.set(Columns.LAT_E7, row, (home & Integer.MAX_VALUE) % SIDE_E7);
        sheet.set(Columns.SPEED_MICROS, row, (noise & 0xFF) * 100_000);
        sheet.set(Columns.HEADING_E7, row, (noise >>> 57) * 10_000_000);
        sheet.set(Columns.TTL_MICROS, row, 600_000_000);
        sheet.setText(Columns.LIST, row, TAGS, 0, TAGS.length);
    }

    private static byte[] id(int slot) {
        return ("vehicle-of-a-fleet-" + slot).getBytes(StandardCharsets.UTF_8);
    }

    private static ByteString withWords(ByteString bytes, long... words) {
        ByteBuffer all =
                ByteBuffer.allocate(bytes.size() + words.length * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        bytes.copyTo(all);
        all.asLongBuffer().put(words);
        return UnsafeByteOperations.unsafeWrap(all.array());
    }
}
