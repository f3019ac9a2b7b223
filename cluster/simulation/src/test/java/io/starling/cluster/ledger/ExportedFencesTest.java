package io.starling.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Circle;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceDelete;
import io.starling.api.v1.FenceList;
import io.starling.api.v1.FenceOp;
import io.starling.cluster.port.WritePort;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExportedFencesTest {
    private final LedgerCluster cluster = new LedgerCluster(1);

    @Test
    void anExportHasTheFencesOfItsSnapshot() throws IOException {
        cluster.run(200);
        cluster.loaded = false;
        List<FenceOp> puts =
                IntStream.range(0, 3000).mapToObj(number -> put(number, 1)).toList();
        cluster.fences.change(puts, results -> {});
        cluster.change(delete(0));
        WritePort.Export export = cluster.router.export();
        ExportPart part = cluster.call(export::next);

        List.of(put(0, 3), put(1, 2), delete(2), put(-1, 1)).forEach(cluster::change);
        cluster.run(3000);

        List<Fence> exported = new ArrayList<>();
        int pages = 0;
        for (; part.getObjectsCount() > 0 || !part.getFences().isEmpty(); part = cluster.call(export::next)) {
            pages += exported.addAll(FenceList.parseFrom(part.getFences()).getFencesList()) ? 1 : 0;
        }
        assertThat(exported)
                .isEqualTo(puts.stream().skip(1).map(FenceOp::getPut).toList());
        assertThat(pages).isGreaterThan(1);
    }

    private static FenceOp put(int number, long version) {
        var fence = Fence.newBuilder()
                .setName(name(number))
                .setVersion(version)
                .setChannel("all")
                .setCircle(Circle.newBuilder().setLon(50).setLat(50).setMeters(10));
        return FenceOp.newBuilder().setPut(fence).build();
    }

    private static FenceOp delete(int number) {
        return FenceOp.newBuilder()
                .setDelete(FenceDelete.newBuilder().setName(name(number)).setVersion(2))
                .build();
    }

    private static String name(int number) {
        return "zone-".repeat(11) + number;
    }
}
