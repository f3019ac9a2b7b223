package io.starling.server.net;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A host's name or address with a port, written as {@code host:port} or {@code [::1]:port}. */
public record HostPort(String host, int port) {
    /** {@link java.net.URI} would refuse an underscore, which Docker puts into the names of services. */
    private static final Pattern FORM =
            Pattern.compile("(\\w[\\w.-]*|\\[[\\p{XDigit}:.]+(?:%[\\w.-]+)?]):([1-9]\\d{0,4})");

    public static HostPort parse(String text) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches() || Integer.parseInt(parts.group(2)) > 65_535) {
            throw new IllegalArgumentException(
                    "'" + text + "' is not an address. Write HOST:PORT, such as 127.0.0.1:7000.");
        }
        return new HostPort(parts.group(1), Integer.parseInt(parts.group(2)));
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
