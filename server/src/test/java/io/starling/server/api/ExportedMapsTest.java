package io.starling.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ExportRequest;
import io.starling.api.v1.MapInfo;
import io.starling.api.v1.StarlingGrpc;
import io.starling.cluster.port.Ports;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExportedMapsTest {
    @Test
    void anExportNamesTheMapsThatItsReadBarrierHasBrought() throws IOException {
        var cluster = new ScriptedPorts();
        Ports ports = cluster.ports();
        List<MapInfo> current = List.of(MapInfo.newBuilder().setName("city").build());
        cluster.onExportPart = () -> ((NoMaps) ports.maps()).known = current;
        try (var served = new Served(ports)) {
            var parts = StarlingGrpc.newBlockingStub(served.grpc()).export(ExportRequest.getDefaultInstance());
            assertThat(parts.next().getMapsList()).isEqualTo(current);
        }
    }
}
