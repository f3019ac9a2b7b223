package io.starling.server.net;

import java.net.InetAddress;
import java.util.HexFormat;

/** Tells callers apart before they have shown a token. */
public final class Networks {
    private static final int IPV6_NETWORK_BYTES = 8;

    private Networks() {}

    /** A whole IPv4 address, or the network of an IPv6 one, since one machine can use all of that. */
    public static String of(InetAddress caller) {
        byte[] address = caller.getAddress();
        return HexFormat.of().formatHex(address, 0, Math.min(address.length, IPV6_NETWORK_BYTES));
    }
}
