package io.starling.server.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StreamOpeningsTest {
    @ParameterizedTest
    @CsvSource({
        "POST /v1/watch, true",
        "POST /v1/watch?reports=true, true",
        "GET /v1/watch?reports=true, true",
        "POST /v1/watch/1234, false",
        "POST /v1/write, false"
    })
    void aStreamIsKnownWithOrWithoutParameters(String request, boolean opens) {
        assertThat(StreamOpenings.startsWithOne(Unpooled.copiedBuffer(request + " HTTP/1.1", US_ASCII)))
                .isEqualTo(opens);
    }
}
