package io.starling.client.internal.transport;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How servers and addresses are written. A server is a {@code HOST:PORT} that the user gives or a node advertises. An
 * address is one place to connect to: the server itself, or {@code HOST:PORT at IP} for each IP address of a name.
 */
public final class Addresses {
    private static final String AT = " at ";

    /** {@link java.net.URI} would refuse an underscore, which Docker puts into the names of services. */
    private static final Pattern SERVER = Pattern.compile("([\\w.-]+|\\[[\\p{XDigit}:.]+(?:%[\\w.-]+)?]):(\\d{1,5})");

    private Addresses() {}

    public static boolean isServer(String text) {
        Matcher parts = SERVER.matcher(text);
        int port = parts.matches() ? Integer.parseInt(parts.group(2)) : 0;
        return port > 0 && port <= 0xFFFF;
    }

    /** The host and the port of a server, unresolved. */
    static InetSocketAddress split(String server) {
        int colon = server.lastIndexOf(':');
        return InetSocketAddress.createUnresolved(
                server.substring(0, colon), Integer.parseInt(server.substring(colon + 1)));
    }

    static String of(String server, InetAddress ip) {
        return server + AT + ip.getHostAddress();
    }

    public static String serverOf(String address) {
        int at = address.indexOf(AT);
        return at < 0 ? address : address.substring(0, at);
    }

    /** As {@code IP:PORT}, if the IP address is known. */
    public static String dialed(String address) {
        String ip = ipOf(address);
        return ip == null
                ? address
                : NetUtil.toSocketAddressString(ip, split(serverOf(address)).getPort());
    }

    /** Null if the address is the server itself. */
    static @Nullable String ipOf(String address) {
        int at = address.indexOf(AT);
        return at < 0 ? null : address.substring(at + AT.length());
    }
}
