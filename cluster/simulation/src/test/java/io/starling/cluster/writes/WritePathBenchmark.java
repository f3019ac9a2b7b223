package io.starling.cluster.writes;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import io.starling.api.rows.Columns;
import io.starling.api.rows.RunWriter;
import io.starling.api.rows.Sheet;
import io.starling.api.rows.WriteRows;
import io.starling.api.v1.Tags;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Level;
import io.starling.cluster.ledger.catalog.Spaces;
import io.starling.cluster.ledger.table.Applier;
import io.starling.cluster.ledger.table.Entries;
import io.starling.cluster.ledger.table.Table;
import io.starling.cluster.ledger.table.TableImage;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Writes;
import io.starling.cluster.rows.BatchLegend;
import io.starling.cluster.rows.GrowthLimit;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.sim.World;
import io.starling.cluster.spaces.Accounts;
import io.starling.cluster.wire.BatchOutcome;
import io.starling.cluster.wire.ImagePart;
import io.starling.cluster.wire.ShardExceptions;
import io.starling.cluster.wire.Step;
import io.starling.cluster.wire.WriteBatch;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Times each stage from a client's sheet to one copy's tables, and counts the bytes. A round has a batch from each of five
 * gateways, which share their hints here, so the clock runs five times as fast.
 * The caches are emptied before each round, as a node's other work would.
 * Run by hand, with the names of some fleets. The properties {@code ids} and {@code rows} size the fleet and a batch.
 * With {@code inTurn} the objects report in the order in which they came, as those of the bench do, and not at random.
 */
final class WritePathBenchmark {
    private static final int IDS = Integer.getInteger("ids", 4_000_000);
    private static final int BATCH_ROWS = Integer.getInteger("rows", 3000);
    private static final boolean IN_TURN = Boolean.getBoolean("inTurn");
    private static final int REQUESTS_PER_BATCH = 3;
    private static final int GATEWAYS = 5;
    private static final int ROUNDS = 1200;

    private enum Fleet {
        /** Random ids of 20 to 36 bytes, and one report in 100 with tags. */
        RUSH,
        /** Each also has its own epoch, seq and fix time, and uneven speeds and headings. */
        PHONES,
        /** Random ids of 64 bytes. */
        LONG_IDS,
        /** Three tags on every report, in 5,000 sets. */
        TAGGED,
        /** Three more, as for a vehicle's equipment. */
        EQUIPPED
    }

    private enum Stage {
        REQUEST,
        CHECK,
        BATCH,
        APPLY,
        LEARN
    }

    private final Fleet fleet;
    private final SplittableRandom random = new SplittableRandom(1);
    private final Sheet sheet = new Sheet();
    private final RunWriter writer = new RunWriter();
    private final Packers packers;
    private final BatchEncoder encoder;
    private final Applier applier = new Applier(null);
    private final List<Table> tables = IntStream.range(0, Shards.COUNT)
            .mapToObj(shard -> new Table(shard, shard))
            .toList();
    private final long[] otherWork = new long[4 << 20];
    private final Map<Stage, long[]> nanos = new EnumMap<>(Stage.class);
    private final int[] seqs = new int[IDS];
    private long snapshot;
    private int round;
    private long reports;
    private long requestBytes;
    private long batchBytes;

    private WritePathBenchmark(Fleet fleet) {
        this.fleet = fleet;
        var node = new World(1).node("a");
        node.boot().spawn(Address.WRITES, own -> (from, message) -> {});
        Env env = node.env(Address.WRITES);
        snapshot = env.wallMicros();
        packers = new Packers(env);
        encoder = new BatchEncoder(env, packers.seed, () -> snapshot);
        tables.forEach(table -> table.spaces.beforeRows(new Spaces(), Step.getDefaultInstance(), false, applier));
        Stream.of(Stage.values()).forEach(stage -> nanos.put(stage, new long[ROUNDS]));
    }

    public static void main(String[] args) {
        for (Fleet fleet : args.length > 0 ? Stream.of(args).map(Fleet::valueOf).toList() : List.of(Fleet.values())) {
            System.out.println(fleet + ": " + new WritePathBenchmark(fleet).run());
        }
    }

    private String run() {
        while (reports < 2L * IDS) {
            playRound();
        }
        return measure();
    }

    private String measure() {
        requestBytes = 0;
        batchBytes = 0;
        nanos.values().forEach(all -> all[0] = 0);
        for (; round < ROUNDS; round++) {
            for (int i = 0; i < otherWork.length; i += 8) {
                otherWork[i]++;
            }
            playRound();
        }
        double rows = GATEWAYS * BATCH_ROWS;
        var text = new StringBuilder("median ns a row:");
        nanos.forEach((stage, all) -> text.append(" %s %.0f"
                .formatted(stage, (double) LongStream.of(all).sorted().toArray()[ROUNDS / 2] / rows)));
        Table table = tables.get(0);
        double imageBytes = TableImage.partsOf(table).stream()
                .mapToInt(ImagePart::getSerializedSize)
                .sum();
        return text
                + "; bytes: request %.1f, batch %.1f, image %.1f, table %.1f"
                        .formatted(
                                (double) requestBytes / rows / ROUNDS,
                                (double) batchBytes / rows / ROUNDS,
                                imageBytes / table.ids(),
                                (double) table.size().getHeld() / table.ids());
    }

    private void playRound() {
        snapshot += 40_000;
        List<EncodedBatch> batches =
                Stream.generate(this::batch).limit(GATEWAYS).toList();
        List<WriteBatch> parts = batches.stream()
                .map(batch -> batch.addTo(WriteBatch.newBuilder(), Masks.ALL).build())
                .toList();
        List<BatchLegend> legends =
                parts.stream().map(part -> new BatchLegend(part.getLegend())).toList();
        List<BatchOutcome.Builder> outcomes = Stream.generate(
                        () -> BatchOutcome.newBuilder().setShards(Masks.ALL).setSnapshot(snapshot))
                .limit(GATEWAYS)
                .toList();
        parts.forEach(part -> batchBytes += part.getSerializedSize());
        long start = System.nanoTime();
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            applier.apply(tables.get(shard), new OwnEntries(shard, parts, legends, outcomes), snapshot);
        }
        start = charge(Stage.APPLY, start);
        for (int gateway = 0; gateway < GATEWAYS; gateway++) {
            batches.get(gateway).onOutcome(outcomes.get(gateway).build());
        }
        charge(Stage.LEARN, start);
    }

    private EncodedBatch batch() {
        List<SortedRows> pieces = Stream.generate(this::request)
                .limit(REQUESTS_PER_BATCH)
                .flatMap(List::stream)
                .toList();
        long start = System.nanoTime();
        EncodedBatch batch = encoder.encode(pieces);
        charge(Stage.BATCH, start);
        pieces.forEach(piece -> packers.recycle(piece));
        return batch;
    }

    private List<SortedRows> request() {
        sheet.clear();
        while (sheet.rows() < BATCH_ROWS / REQUESTS_PER_BATCH) {
            addReport(reports < 2L * IDS || IN_TURN ? (int) (reports % IDS) : random.nextInt(IDS));
            reports++;
        }
        long start = System.nanoTime();
        ByteString packed = writer.encode(sheet).whole();
        charge(Stage.REQUEST, start);
        requestBytes += packed.size();
        Writes request = Writes.of(WriteRequest.newBuilder().setPacked(packed).build());
        start = System.nanoTime();
        List<SortedRows> rows = packers.pack(
                request,
                new Request(
                        new Accounts().named("default").orElseThrow(),
                        new Arrival(0, Arrival.Kind.BULK),
                        request,
                        0,
                        0,
                        new EncodedReply(request, () -> 0),
                        reply -> {}));
        charge(Stage.CHECK, start);
        return rows;
    }

    private void addReport(int object) {
        var own = new SplittableRandom(object);
        boolean phone = fleet == Fleet.PHONES;
        byte[] id = HexFormat.of().toHexDigits(own.nextLong()).repeat(4).getBytes(US_ASCII);
        int row = sheet.add();
        sheet.setText(Columns.ID, row, id, 0, fleet == Fleet.LONG_IDS ? id.length : own.nextInt(20, 37));
        sheet.set(Columns.EPOCH, row, 1_800_000_000_000L - (phone ? own.nextLong(1L << 32) : 0));
        sheet.set(Columns.SEQ, row, phone ? reports / BATCH_ROWS + own.nextInt(100_000) : ++seqs[object]);
        sheet.set(Columns.LON_E7, row, random.nextLong(130_000_000, 138_000_000));
        sheet.set(Columns.LAT_E7, row, random.nextLong(522_000_000, 527_000_000));
        sheet.set(Columns.SPEED_MICROS, row, phone ? random.nextLong(30_000_000) : 100_000 * random.nextLong(300));
        sheet.set(Columns.HEADING_E7, row, WriteRows.headingE7(phone ? random.nextDouble(360) : random.nextInt(360)));
        sheet.set(Columns.TTL_MICROS, row, 600_000_000);
        if (phone) {
            sheet.set(Columns.FIX_MILLIS, row, snapshot / 1000 - random.nextInt(2000));
        }
        boolean tagged = fleet == Fleet.TAGGED || fleet == Fleet.EQUIPPED;
        if (tagged || reports < IDS || random.nextInt(100) == 0) {
            var tags = Tags.newBuilder().addValues(random.nextInt(tagged ? 200 : 2) == 0 ? "busy" : "free");
            if (fleet == Fleet.EQUIPPED) {
                tags.addAllValues(List.of("not-van", object % 3 == 0 ? "electric" : "not-electric", "night"));
            }
            if (tagged) {
                tags.addValues("fleet:" + object % 5000).addValues("kind:" + object % 4);
            }
            byte[] list = tags.build().toByteArray();
            sheet.setText(Columns.LIST, row, list, 0, list.length);
        }
    }

    /** Returns the time. */
    private long charge(Stage stage, long startNanos) {
        long now = System.nanoTime();
        nanos.get(stage)[round] += now - startNanos;
        return now;
    }

    private record OwnEntries(
            int shard, List<WriteBatch> parts, List<BatchLegend> legends, List<BatchOutcome.Builder> outcomes)
            implements Entries {
        @Override
        public int count() {
            return parts.size();
        }

        @Override
        public ByteString rows(int entry) {
            return parts.get(entry).getEntries(shard);
        }

        @Override
        public BatchLegend legend(int entry) {
            return legends.get(entry);
        }

        @Override
        public int format(int entry) {
            return Level.ofThisRelease();
        }

        @Override
        public int limit(int entry) {
            return GrowthLimit.ANY;
        }

        @Override
        public void onApplied(int entry, @Nullable ShardExceptions exceptions) {
            if (exceptions != null) {
                outcomes.get(entry).addExceptions(exceptions);
            }
        }
    }
}
