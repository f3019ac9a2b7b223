package io.starling.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.api.v1.RecoverReply;
import io.starling.api.v1.RecoverRequest;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.StatusRequest;
import io.starling.cluster.port.Reply;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class PartingsTest {
    private final ScriptedPorts ports = new ScriptedPorts();

    @Test
    void aRecoveryOutlastsTheOtherCallsAtANodeThatKeepsRefusing() throws Exception {
        ports.leader = unanswered -> {};
        try (var node = new Served(ports.ports())) {
            var recovery = StarlingGrpc.newFutureStub(node.grpc()).recover(RecoverRequest.getDefaultInstance());
            Reply<RecoverReply> reply = ports.recoveries.take();
            ports.outage = Optional.of("no majority");
            ports.lasting = true;

            var later = StarlingGrpc.newBlockingV2Stub(node.grpc());
            assertThatThrownBy(() -> later.status(StatusRequest.getDefaultInstance()))
                    .hasMessageContaining("UNAVAILABLE");
            reply.done(RecoverReply.newBuilder().setClusterId("new").build());

            assertThat(recovery.get().getClusterId()).isEqualTo("new");
        }
    }
}
