package io.starling.server.net;

import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;

/**
 * A node's TLS settings. Between nodes, both ends must show a certificate from the cluster's authority, and the one
 * that is called must have its host's name in it. Clients show tokens instead.
 */
public record Tls(SslContext toNodes, SslContext fromNodes, SslContext fromClients, Path folder) {
    public static final String AUTHORITY_FILE = "ca.crt";
    public static final String CERTIFICATE_FILE = "tls.crt";
    public static final String KEY_FILE = "tls.key";

    private static final String NODE_PROTOCOL = "TLSv1.3";

    /** Reads the three PEM files of a folder. */
    public static Tls load(Path folder) throws IOException {
        File authority = folder.resolve(AUTHORITY_FILE).toFile();
        File certificate = folder.resolve(CERTIFICATE_FILE).toFile();
        File key = folder.resolve(KEY_FILE).toFile();
        return new Tls(
                SslContextBuilder.forClient()
                        .keyManager(certificate, key)
                        .trustManager(authority)
                        .endpointIdentificationAlgorithm("HTTPS")
                        .protocols(NODE_PROTOCOL)
                        .build(),
                SslContextBuilder.forServer(certificate, key)
                        .trustManager(authority)
                        .clientAuth(ClientAuth.REQUIRE)
                        .protocols(NODE_PROTOCOL)
                        .build(),
                SslContextBuilder.forServer(certificate, key)
                        .applicationProtocolConfig(httpBeforeGrpc())
                        .build(),
                folder);
    }

    /** For the JDK's HTTP client, when it calls another node's public port. */
    public SSLContext toPublicPorts() throws IOException {
        return ((JdkSslContext) SslContextBuilder.forClient()
                        .sslProvider(SslProvider.JDK)
                        .trustManager(folder.resolve(AUTHORITY_FILE).toFile())
                        .build())
                .context();
    }

    /** Browsers and curl offer both protocols and so get HTTP/1.1. A gRPC client offers only HTTP/2. */
    private static ApplicationProtocolConfig httpBeforeGrpc() {
        return new ApplicationProtocolConfig(
                ApplicationProtocolConfig.Protocol.ALPN,
                ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                ApplicationProtocolNames.HTTP_1_1,
                ApplicationProtocolNames.HTTP_2);
    }
}
