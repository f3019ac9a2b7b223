package io.starling.cli.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.Fence;
import io.starling.api.v1.Include;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Query;
import io.starling.api.v1.Space;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.cli.backup.Restore;
import io.starling.client.Queries;
import io.starling.client.StarlingClient;
import io.starling.client.WriteResult;
import io.starling.client.Writes;
import io.starling.model.BadInput;
import io.starling.model.WriteRules;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A space's admin may upload any object. Whatever passes the rules must harm no node and no other space, and fit the next backup. */
class OddRestoresTest {
    private static final int ROUNDS = Integer.getInteger("odd.rounds", 12);
    private static final String SOUND = """
            seq:5 placed:true lon_e7:100000000 lat_e7:500000000 speed_micros:9 heading_e7:9 tags:'a' marks:'a' marks:'b'
            mark_holders{key:'a' value:'a'} mark_expires{key:'b'} fields{values{key:'a' value:1}} mark_fields{name:'b'}
            visits{fence:'a'} visits{fence:'b'} backup{origin:1} ancestors{origin:2} target{origin:2} ties{}""";
    private static final List<String> TEXTS = List.of("a", "b", "\0", "\u0001000000a", "\uFFFF", "😀", "x".repeat(64));
    private static final Query EVERYTHING = Queries.nearest(10, 50, 100)
            .addAllInclude(List.of(Include.FIELDS, Include.SPEED, Include.HEADING))
            .build();

    private final Random random = new Random(1);
    private long now;

    @TempDir
    Path folder = Path.of("");

    @Test
    void noneStopsANodeOrReachesAnotherSpace() throws Exception {
        List<StoredObject> neighbours;
        try (var node = new FixtureNode(folder)) {
            node.client.spaces().put(Space.newBuilder().setName("odd").build()).join();
            node.client.write(Writes.update("a", 1, 10, 50).build()).join();
            neighbours = node.export().getObjectsList();
            try (var odd = node.connect("odd")) {
                putFences(odd);
                odd.watch("near", EVERYTHING, true, (query, changes) -> {});
                odd.watch("ahead", EVERYTHING.toBuilder().setAheadSeconds(30).build(), true, (query, changes) -> {});
                for (int round = 0; round < ROUNDS; round++) {
                    now = node.export().getSnapshot();
                    upload(odd, round);
                    read(odd);
                }
            }
        }
        try (var node = new FixtureNode(folder);
                var odd = node.connect("odd")) {
            read(odd);
            assertThat(node.export().getObjectsList()).isEqualTo(neighbours);
            assertThat(node.client.query(EVERYTHING).join().getMembersList()).hasSize(1);
        }
    }

    private static void putFences(StarlingClient odd) {
        var fence = Fence.newBuilder()
                .setVersion(1)
                .setChannel("all")
                .setCircle(Queries.circle(10, 50, 50).getCircle())
                .setDwellSeconds(0.01);
        odd.fences().put(fence.setName("a").build()).join();
        odd.fences().put(fence.setName("b").setLeaveAfterSeconds(60).build()).join();
    }

    private void upload(StarlingClient odd, int round) throws TextFormat.ParseException {
        List<CompletableFuture<WriteResult>> results = new ArrayList<>();
        while (results.size() < 100) {
            var stored = TextFormat.parse(SOUND, StoredObject.class).toBuilder()
                    .setSeq(5L + round)
                    .setReported(now)
                    .putMarkExpires("b", now + 50_000);
            for (int changes = 1 + random.nextInt(6); changes > 0; changes--) {
                mutate(stored);
            }
            String id = round / 3 + "-" + random.nextInt(30);
            Write write = Write.newBuilder()
                    .setOp(Write.Op.RESTORE)
                    .setId(id)
                    .setStored(stored)
                    .build();
            try {
                WriteRules.check(write);
                results.add(odd.write(
                        random.nextInt(8) == 0
                                ? Writes.update(id, 5L + round, 10, 50).build()
                                : write));
            } catch (BadInput refused) {
                assertThat(refused).hasMessageNotContaining("null");
            }
        }
        assertThat(results).extracting(each -> each.join().outcome()).doesNotContain(Outcome.UNKNOWN, Outcome.REFUSED);
    }

    private static void read(StarlingClient odd) throws InterruptedException {
        assertThat(odd.query(EVERYTHING).join().getMembersList())
                .isNotEmpty()
                .allMatch(member -> member.getId().contains("-"));
        odd.fences().members("b").join();
        ExportPart export = FixtureNode.export(odd);
        assertThat(Restore.invalidIn(export)).isEmpty();
    }

    private void mutate(Message.Builder message) {
        List<FieldDescriptor> fields = message.getDescriptorForType().getFields();
        FieldDescriptor field = fields.get(random.nextInt(fields.size()));
        if (random.nextInt(6) == 0) {
            message.clearField(field);
        } else if (!field.isRepeated()) {
            message.setField(field, odd(field, message.getField(field)));
        } else if (message.getRepeatedFieldCount(field) > 0 && random.nextBoolean()) {
            message.setRepeatedField(field, 0, odd(field, message.getRepeatedField(field, 0)));
        } else {
            boolean nested = field.getJavaType() == FieldDescriptor.JavaType.MESSAGE;
            message.addRepeatedField(
                    field, odd(field, nested ? message.newBuilderForField(field).build() : ""));
        }
    }

    private Object odd(FieldDescriptor field, Object before) {
        return switch (field.getJavaType()) {
            case INT ->
                any(List.of(0, 1, -1, 64, 1 << 26, 900_000_000, 1_800_000_000, 2_000_000_000, Integer.MIN_VALUE));
            case LONG ->
                any(List.of(
                        0L,
                        1L,
                        -1L,
                        now,
                        now / 1000,
                        2 * now,
                        1L << 48,
                        Long.MAX_VALUE - 1,
                        Long.MAX_VALUE,
                        Long.MIN_VALUE));
            case DOUBLE -> any(List.of(-0.0, Double.MIN_VALUE, -Double.MAX_VALUE, Double.NaN));
            case BOOLEAN -> random.nextBoolean();
            case STRING -> any(TEXTS);
            case ENUM -> any(field.getEnumType().getValues());
            case MESSAGE -> {
                Message.Builder changed = ((Message) before).toBuilder();
                mutate(changed);
                mutate(changed);
                yield changed.build();
            }
            default -> before;
        };
    }

    private <T> T any(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
