package io.starling.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import com.google.common.reflect.Reflection;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.FenceOps;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.Forwarder;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.StarlingGrpc;
import io.starling.cluster.port.FencePort;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(Served.PATIENCE_SECONDS)
class FenceRefusalsTest {
    @ParameterizedTest
    @CsvSource({
        "via, 1.1 proxy, UNKNOWN",
        "starling-may-repeat, true, UNKNOWN",
        "starling-dialed, 127.0.0.1:1, UNKNOWN",
        "starling-may-repeat, false, REFUSED",
        "starling-dialed, 127.0.0.1:PORT, REFUSED"
    })
    void refusedIsSaidOnlyIfNoOtherCopyCanExist(String header, String pattern, Outcome expected) throws Exception {
        var cluster = new ScriptedPorts();
        try (var served = new Served(OnlyDefault.of(cluster, refusing()))) {
            String value = pattern.replace("PORT", String.valueOf(served.port));
            var headers = new Metadata();
            headers.put(Metadata.Key.of(header, Metadata.ASCII_STRING_MARSHALLER), value);
            var grpc = StarlingGrpc.newBlockingStub(served.grpc())
                    .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
            var ops = FenceOps.newBuilder().addOps(FenceOp.getDefaultInstance());

            assertThat(grpc.changeFences(ops.build()).getResults(0).getOutcome())
                    .isEqualTo(expected);
            assertThat(grpc.saveForwarder(Forwarder.getDefaultInstance()).getOutcome())
                    .isEqualTo(expected);
            assertThat(served.post("/v1/fences", "{\"op\":\"delete\",\"fence\":\"a\",\"version\":1}", header, value)
                            .body())
                    .containsIgnoringCase(expected.name());
            assertThat(served.post("/v1/forwarders", "{\"name\":\"a\",\"channel\":\"b\",\"version\":1}", header, value)
                            .body())
                    .containsIgnoringCase(expected.name());
        }
    }

    @Test
    void linesThatFindNoRoomAreNotTakenAndTheReplyNamesTheLimit() throws Exception {
        try (var served =
                new Served(OnlyDefault.of(new ScriptedPorts(), refusing()), Access.open(), null, 64 << 10, 100)) {
            String reply = served.post("/v1/fences", "{\"op\":\"delete\",\"fence\":\"a\",\"version\":1}\n".repeat(500))
                    .body();

            assertThat(reply.lines().toList())
                    .hasSizeBetween(2, 200)
                    .last(STRING)
                    .contains("no further line was applied", "limit");
        }
    }

    @SuppressWarnings("unchecked")
    private static FencePort refusing() {
        var refusal = FenceResult.newBuilder().setOutcome(Outcome.REFUSED).build();
        return Reflection.newProxy(FencePort.class, (port, method, arguments) -> {
            ((Consumer<Object>) arguments[arguments.length - 1])
                    .accept(
                            method.getName().equals("change")
                                    ? Collections.nCopies(((List<?>) arguments[0]).size(), refusal)
                                    : refusal);
            return port;
        });
    }
}
