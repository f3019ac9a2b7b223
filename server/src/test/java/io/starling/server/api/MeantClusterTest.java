package io.starling.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import io.starling.api.CallHeaders;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.StatusRequest;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class MeantClusterTest {
    @Test
    void aCallThatNamesAClusterIsServedOnlyByAKnownMemberOfIt() throws IOException {
        var ports = new ScriptedPorts();
        var headers = new Metadata();
        headers.put(CallHeaders.CLUSTER, "ab");
        try (var served = new Served(ports.ports())) {
            var stub = StarlingGrpc.newBlockingStub(served.grpc())
                    .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
            var request = StatusRequest.getDefaultInstance();

            ports.cluster = 0;
            assertThatThrownBy(() -> stub.status(request)).hasMessageContaining("UNAVAILABLE: The node has not joined");
            ports.cluster = 0xcd;
            assertThatThrownBy(() -> stub.status(request)).hasMessageContaining("of another cluster");
            ports.cluster = 0xab;
            var replied = new AtomicReference<Metadata>();
            var capture = MetadataUtils.newCaptureMetadataInterceptor(replied, new AtomicReference<>());
            assertThat(stub.withInterceptors(capture).status(request).getNodesCount())
                    .isOne();
            assertThat(replied).hasValueMatching(named -> "ab".equals(named.get(CallHeaders.CLUSTER)));
        }
    }

    @Test
    void soIsARequestOverHttpAndTheNodeSaysWhoseItIs() throws Exception {
        var ports = new ScriptedPorts();
        try (var served = new Served(ports.ports())) {
            ports.cluster = 0;
            assertThat(served.get("/readyz").headers().firstValue("Starling-Cluster"))
                    .isEmpty();
            ports.cluster = 0xcd;
            assertThat(served.get("/readyz").headers().firstValue("Starling-Cluster"))
                    .hasValue("cd");
            var refusal =
                    served.post("/v1/write", "{\"op\":\"remove\",\"id\":\"a\",\"seq\":1}", "Starling-Cluster", "ab");
            assertThat(refusal.statusCode()).isEqualTo(503);
            assertThat(refusal.headers().firstValue("Starling-Cluster")).hasValue("cd");
            assertThat(served.get("/v1/status", "Starling-Cluster", "cd").statusCode())
                    .isEqualTo(200);
        }
    }

    @Test
    void everyRefusalNamesTheCluster() throws Exception {
        var ports = new ScriptedPorts();
        ports.cluster = 0xcd;
        try (var served = new Served(ports.ports())) {
            for (var refusal : List.of(served.get("/v1/v1/objects/a"), served.post("/v1/query", "{"))) {
                assertThat(refusal.statusCode()).isBetween(400, 404);
                assertThat(refusal.headers().firstValue("Starling-Cluster")).hasValue("cd");
            }
        }
    }
}
