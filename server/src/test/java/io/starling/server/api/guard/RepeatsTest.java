package io.starling.server.api.guard;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.port.Copies;
import java.net.InetSocketAddress;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepeatsTest {
    @ParameterizedTest
    @CsvSource({
        "192.0.2.1:7000, 192.0.2.1, accept, NONE",
        "[2001:db8:0::1]:7000, 2001:db8::1, accept, NONE",
        "192.0.2.9:7000, 192.0.2.1, accept, ALL",
        "192.0.2.1:17000, 192.0.2.1, accept, ALL",
        "localhost:7000, 127.0.0.1, accept, ALL",
        ":7000, 127.0.0.1, accept, ALL",
        "192.0.2.1:7000, 192.0.2.1, x-forwarded-proto, ALL",
        "192.0.2.1:7000, 192.0.2.1, starling-may-repeat, ALL"
    })
    void onlyACallerWhoDialedTheNodeItselfCanHaveNoCopy(String dialed, String local, String other, Copies expected) {
        var headers = Map.of("starling-dialed", dialed, other, "true");

        assertThat(Repeats.possible(headers::get, new InetSocketAddress(local, 7000)))
                .isEqualTo(expected);
    }
}
