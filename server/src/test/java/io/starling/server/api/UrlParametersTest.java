package io.starling.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(Served.PATIENCE_SECONDS)
class UrlParametersTest {
    private final ScriptedPorts cluster = new ScriptedPorts();

    @ParameterizedTest
    @CsvSource({
        "GET, /v1/objects/car?snapshot=5, snapshot, takes only absent",
        "GET, /v1/status?verbose, verbose, takes none",
        "POST, /v1/query?k=3, k, takes none",
        "POST, /v1/drain?undo=true, undo, takes only seen",
        "POST, /v1/watch/stream?reports=true, reports, takes only post",
        "POST, /v1/watch?reports=true&moves=true, moves, takes only reports",
        "POST, /v1/watch?reports=yes, reports, true or false",
        "POST, /v1/write?life=false, life, takes only live",
        "POST, /v1/write?live=false&live=true, live, more than once"
    })
    void aParameterThatWouldBeIgnoredIsRefused(String method, String path, String name, String remedy)
            throws Exception {
        try (var served = new Served(cluster.ports())) {
            var reply = method.equals("GET") ? served.get(path) : served.post(path, "{}");

            assertThat(reply.statusCode()).isEqualTo(400);
            assertThat(reply.body()).contains("URL parameter", name, remedy);
        }
    }

    @Test
    void aWebSocketWithAnUnknownParameterIsNotOpened() throws Exception {
        try (var served = new Served(cluster.ports())) {
            assertThat(served.raw("""
                    GET /v1/watch?moves=true HTTP/1.1\r
                    Upgrade: websocket\r
                    Connection: Upgrade\r
                    Sec-WebSocket-Version: 13\r
                    Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
                    \r
                    """)).startsWith("HTTP/1.1 400").contains("moves", "takes only reports");
        }
    }

    @Test
    void aBrokenEscapeIsTheCallersError() throws Exception {
        try (var served = new Served(cluster.ports())) {
            assertThat(served.raw("GET /v1/status?a=%zz HTTP/1.1\r\nConnection: close\r\n\r\n"))
                    .startsWith("HTTP/1.1 400")
                    .contains("broken escape");
        }
    }
}
