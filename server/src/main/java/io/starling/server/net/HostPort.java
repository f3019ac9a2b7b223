package io.starling.server.net;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;

/** A host's name or address with a port, written as {@code host:port} or {@code [::1]:port}. */
public record HostPort(String host, int port) {
    public static HostPort parse(String text) {
        String complaint = "'" + text + "' is not an address. Write HOST:PORT, such as 127.0.0.1:7000.";
        try {
            URI uri = new URI("tcp://" + text);
            var parsed = new HostPort(String.valueOf(uri.getHost()), uri.getPort());
            if (parsed.port < 1 || parsed.port > 65_535 || !parsed.toString().equals(text)) {
                throw new IllegalArgumentException(complaint);
            }
            return parsed;
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException(complaint, e);
        }
    }

    /** The host without the brackets of an IPv6 address. */
    public String bareHost() {
        return host.startsWith("[") ? host.substring(1, host.length() - 1) : host;
    }

    /** Whether {@link #resolve} needs no look-up. */
    public boolean numeric() {
        return NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    }

    /** Blocks while a name is looked up. */
    @SuppressWarnings("AddressSelection") // A node's name stands for one address.
    public InetSocketAddress resolve() throws UnknownHostException {
        return new InetSocketAddress(InetAddress.getByName(host), port);
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
