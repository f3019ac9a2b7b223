package io.starling.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import io.starling.api.WriteHeaders;
import io.starling.api.v1.DeleteSpaceRequest;
import io.starling.api.v1.ListSpacesRequest;
import io.starling.api.v1.Space;
import io.starling.api.v1.StarlingGrpc;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A call that would harm a space must say when it was meant, if another space has had the name. */
@Timeout(Served.PATIENCE_SECONDS)
class ReusedSpaceNameTest {
    private static final String PATH = "/v1/spaces/fleet";
    private static final String SENT = "Starling-Sent";
    private static final String FENCE =
            "{'op':'put','fence':'toll','version':1,'channel':'c','circle':{'lon':13,'lat':52,'meters':9}}";

    private OneNode node;
    private Served served;
    private StarlingGrpc.StarlingBlockingStub grpc;
    private long oldVersion;
    private String oldTime;

    @BeforeEach
    void makeAgain(@TempDir Path data) throws Exception {
        node = new OneNode(data);
        served = new Served(node.ports);
        grpc = StarlingGrpc.newBlockingStub(served.grpc());
        assertThat(call("PUT", PATH, "{}")).startsWith("200");
        oldVersion = version();
        oldTime = time();
        assertThat(call("PUT", PATH, "{'maxIds':1}")).startsWith("200");
        assertThat(call("DELETE", PATH, "")).startsWith("200");
        assertThat(call("PUT", PATH, "{'maxIds':9}")).startsWith("200");
    }

    @AfterEach
    void stop() throws Exception {
        served.close();
        node.close();
    }

    @Test
    void aRepeatOfARawCallSparesTheNextSpace() throws Exception {
        assertThat(call("DELETE", PATH, "")).startsWith("409").contains("`seen`");
        assertThat(call("DELETE", PATH, "", "Starling-Request-Id", "1")).startsWith("409");
        assertThat(call("DELETE", PATH, "", SENT, "-1")).startsWith("409");
        assertThat(call("DELETE", PATH, "", SENT, "12345")).startsWith("409");
        assertThat(call("PUT", PATH, "{'maxIds':1}")).startsWith("409").contains("`seen`");
        assertThatThrownBy(() -> grpc.deleteSpace(deletion())).hasMessageContaining("FAILED_PRECONDITION");
        assertThatThrownBy(
                        () -> grpc.putSpace(Space.newBuilder().setName("fleet").build()))
                .hasMessageContaining("FAILED_PRECONDITION");

        assertThat(call("GET", PATH, "")).containsPattern("\"maxIds\":9\\b");
        assertThat(call("PUT", PATH, "{'maxIds':9}")).as("it changes nothing").startsWith("200");
    }

    @Test
    void aCallFromBeforeItWasMadeSparesItToo() throws Exception {
        assertThat(call("DELETE", PATH + "?seen=" + oldVersion, "")).startsWith("409");
        assertThat(call("DELETE", PATH, "", SENT, oldTime)).startsWith("409");
        assertThat(call("PUT", PATH, "{'maxIds':1}", SENT, oldTime)).startsWith("409");
        assertThatThrownBy(() -> stamped(oldTime).deleteSpace(deletion())).hasMessageContaining("FAILED_PRECONDITION");
        assertThat(call("POST", "/v1/fences?space=fleet&seen=" + oldVersion, FENCE, "Starling-May-Repeat", "false"))
                .contains("\"refused\"");

        assertThat(call("GET", PATH, "")).containsPattern("\"maxIds\":9\\b");
    }

    @Test
    void seenOrAStampLetsACallThrough() throws Exception {
        assertThat(call("POST", "/v1/fences?space=fleet&seen=" + version(), FENCE))
                .contains("\"applied\"");
        assertThat(call("PUT", PATH + "?seen=" + version(), "{'maxIds':2}")).startsWith("200");
        assertThat(call("PUT", PATH, "{'maxIds':3}", SENT, time())).startsWith("200");
        Space four = Space.newBuilder().setName("fleet").setMaxIds(4).build();
        assertThat(stamped(time()).putSpace(four).getMaxIds()).isEqualTo(4);
        assertThat(call("DELETE", PATH, "", SENT, time())).startsWith("200");

        long made = grpc.putSpace(four).getMade();
        assertThat(call("DELETE", PATH + "?made=" + made, "")).startsWith("200");
    }

    private static DeleteSpaceRequest deletion() {
        return DeleteSpaceRequest.newBuilder().setName("fleet").build();
    }

    private StarlingGrpc.StarlingBlockingStub stamped(String time) {
        var headers = new Metadata();
        headers.put(WriteHeaders.SENT, time);
        return grpc.withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
    }

    private long version() {
        return grpc.listSpaces(ListSpacesRequest.getDefaultInstance()).getVersion();
    }

    private String time() throws Exception {
        return served.get("/v1/spaces").headers().firstValue("Starling-Time").orElseThrow();
    }

    private String call(String method, String path, String body, String... headers) throws Exception {
        var reply = served.send(method, path, body.replace('\'', '"'), headers);
        return reply.statusCode() + " " + new String(reply.body().readAllBytes(), StandardCharsets.UTF_8);
    }
}
