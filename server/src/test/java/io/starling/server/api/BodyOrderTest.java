package io.starling.server.api;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The cluster refuses only the first batch of a long body. */
@Timeout(Served.PATIENCE_SECONDS)
class BodyOrderTest {
    private static final String BODY =
            "{\"op\":\"update\",\"id\":\"car\",\"seq\":1,\"lon\":0,\"lat\":0}\n".repeat(2500);

    @ParameterizedTest
    @CsvSource({"false, 0, false", "true, 7, false", "true, 0, true"})
    void onlyABodyThatMayNeverEndGoesOn(boolean chunked, long sent, boolean goesOn) throws Exception {
        var cluster = new ScriptedPorts();
        cluster.onArrival =
                arrival -> cluster.writeRefusal = Optional.of("busy").filter(why -> cluster.refusals.isEmpty());
        String rest = chunked
                ? "Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n".formatted(BODY.length(), BODY)
                : "Content-Length: %d\r\n\r\n%s".formatted(BODY.length(), BODY);
        try (var served = new Served(cluster.ports())) {
            String reply = served.raw(
                    "POST /v1/write HTTP/1.1\r\nConnection: close\r\nStarling-Sent: " + sent + "\r\n" + rest);

            assertThat(reply).contains("busy");
            assertThat(reply.contains("applied")).isEqualTo(goesOn);
        }
    }

    @Test
    @ExpectedToFail(
            value = "loss-20: in a chunked body without a stamp, later fixes overtake refused ones",
            withExceptions = AssertionError.class)
    void noFixOvertakesARefusedOneInABodyThatMayNeverEnd() throws Exception {
        var cluster = new ScriptedPorts();
        cluster.onArrival =
                arrival -> cluster.writeRefusal = Optional.of("busy").filter(why -> cluster.refusals.isEmpty());
        String fixes = IntStream.rangeClosed(1, 2500)
                .mapToObj("{\"op\":\"update\",\"id\":\"car\",\"seq\":%d,\"lon\":0,\"lat\":0}\n"::formatted)
                .collect(Collectors.joining());
        try (var served = new Served(cluster.ports())) {
            String reply = served.raw("POST /v1/write?live=false HTTP/1.1\r\nConnection: close\r\n"
                    + "Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n".formatted(fixes.length(), fixes));
            checkState(reply.contains("busy"));

            assertThat(cluster.writes).hasValue(0);
        }
    }
}
