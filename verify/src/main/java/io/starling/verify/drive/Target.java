package io.starling.verify.drive;

import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.TlsChannelCredentials;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * The gateways to talk to, and how.
 *
 * @param headers those that every call has, by their names in lower case
 * @param authority a PEM file, or null for the authorities that Java trusts
 */
public record Target(
        List<String> gateways,
        Map<String, String> headers,
        boolean tls,
        @Nullable Path authority) {
    ChannelCredentials credentials() throws IOException {
        if (authority != null) {
            return TlsChannelCredentials.newBuilder()
                    .trustManager(authority.toFile())
                    .build();
        }
        return tls ? TlsChannelCredentials.create() : InsecureChannelCredentials.create();
    }

    HttpClient http() throws IOException {
        var builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        if (authority == null) {
            return builder.build();
        }
        try (InputStream pem = Files.newInputStream(authority)) {
            var store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
                store.setCertificateEntry("authority-" + store.size(), certificate);
            }
            var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(store);
            var context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return builder.sslContext(context).build();
        } catch (GeneralSecurityException e) {
            throw new IOException(authority + " does not hold certificates: " + e.getMessage(), e);
        }
    }
}
