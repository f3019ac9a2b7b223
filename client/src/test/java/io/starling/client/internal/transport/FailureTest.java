package io.starling.client.internal.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import java.nio.channels.ClosedChannelException;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;

/** The statuses are those that gRPC gives at a real node's ports. */
class FailureTest {
    @Test
    void aPortThatHangsUpMayNeedTlsOrBeForNodes() {
        assertThat(words(Status.UNAVAILABLE.withDescription("Network closed for unknown reason")))
                .contains("needs TLS", "port for clients");
        assertThat(words(Status.UNAVAILABLE.withCause(new ClosedChannelException())))
                .contains("port for clients")
                .doesNotContain("null");
    }

    @Test
    void aPlainAnswerToTlsIsNotQuoted() {
        assertThat(words(Status.UNAVAILABLE.withCause(new SSLException("not an SSL/TLS record: 48545450"))))
                .isEqualTo("a:7000 does not use TLS");
    }

    private static String words(Status status) {
        return new Failure("a:7000", status).message();
    }
}
