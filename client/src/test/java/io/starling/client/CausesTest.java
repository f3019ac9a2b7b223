package io.starling.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.starling.client.internal.transport.Failure;
import java.net.ConnectException;
import java.security.cert.CertificateException;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;

class CausesTest extends TwoGateways {
    @Test
    void neitherTheHandshakeNorAClosedPortHidesWhatIsWrongWithACertificate() {
        var handshake = new SSLException("General problem", new CertificateException("No name matching api"));
        var open = new Failure("api:7000 at 192.0.2.1", Status.UNAVAILABLE.withCause(handshake));
        var closed = new Failure("api:7000 at 2001:db8::1", Status.UNAVAILABLE.withCause(new ConnectException()));

        assertThat(closed.orIfMoreTelling(open).message()).contains("certificate", "No name matching api");
    }

    @Test
    void aTokenMayEndInItsFilesNewline() {
        first.requiredToken = "secret";

        assertThat(time.await(connect(options(first).token("secret\r\n")).status()))
                .isEqualTo(first.status);
    }
}
