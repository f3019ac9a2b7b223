package io.starling.cluster.ledger.table;

import static com.google.common.base.Preconditions.checkState;
import static io.starling.cluster.ledger.table.TestTable.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Circle;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every backup must restore, and take nothing from the objects that live. */
class RestoredBackupsTest {
    /** The Java client, through which {@code restore} writes, calls a larger write invalid. */
    private static final int MOST_WRITE_BYTES = 1 << 20;

    private final FencedTable steps = new FencedTable();
    private final TestTable table = steps.rows;

    @Test
    @ExpectedToFail(
            value = "loss-6: a restore removes a live object whose id was forgotten and is used again",
            withExceptions = AssertionError.class)
    void aBackupsRemovalLeavesTheNextObjectWithItsId() {
        table.write("id:'car' seq:8 lon:1 lat:2", "id:'car' op:REMOVE seq:9");
        List<Write> backup = backup();
        table.snapshot += 100 * SECOND;
        table.write("op:FORGET forget{gone_seconds:60}", "id:'car' seq:1 lon:3 lat:4");
        checkState(table.object("car").getPlaced());

        table.apply(backup);

        assertThat(table.object("car"))
                .extracting(StoredObject::getPlaced, StoredObject::getSeq)
                .containsExactly(true, 1L);
    }

    @Test
    @ExpectedToFail(
            value = "loss-7: an object inside very many fences is exported as a write that no restore takes",
            withExceptions = AssertionError.class)
    void theBackupOfACarInsideManyFencesFitsTheLimitOfAWrite() {
        int fences = 8_000;
        List<FenceOp> puts = IntStream.range(0, fences)
                .mapToObj(ride -> FenceOp.newBuilder()
                        .setPut(Fence.newBuilder()
                                .setName("%0128d".formatted(ride))
                                .setVersion(1)
                                .setCircle(
                                        Circle.newBuilder().setLon(1).setLat(2).setMeters(100)))
                        .build())
                .toList();
        steps.take(steps.after(1000).build(), puts, List.of(TestTable.parse("id:'car' seq:1 lon:1 lat:2")));
        checkState(steps.events.size() == fences);

        assertThat(backup())
                .map(Write::getSerializedSize)
                .allSatisfy(bytes -> assertThat(bytes).isLessThanOrEqualTo(MOST_WRITE_BYTES));
    }

    private List<Write> backup() {
        return table.backup().stream()
                .map(stored -> TestTable.restoring(
                        stored.toBuilder().setExported(table.snapshot).build()))
                .toList();
    }
}
