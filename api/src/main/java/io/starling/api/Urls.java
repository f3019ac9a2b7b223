package io.starling.api;

import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The JDK's HTTP client and gRPC's resolver refuse a host with an underscore, which Docker puts into the names of services. */
public final class Urls {
    private static final Pattern UNDERSCORED = Pattern.compile("http://([\\w.-]*_[\\w.-]*)((?:[:/?].*)?)");

    private Urls() {}

    /** Puts such a host's address in its place, unless TLS must check the name. Blocks for the look-up. */
    @SuppressWarnings("AddressSelection") // The client too takes the first.
    public static URI forClient(URI url) throws UnknownHostException {
        Matcher parts = UNDERSCORED.matcher(url.toString());
        if (url.getHost() != null || !parts.matches()) {
            return url;
        }
        InetAddress found = InetAddress.getByName(parts.group(1));
        String host = found instanceof Inet6Address ? "[" + found.getHostAddress() + "]" : found.getHostAddress();
        return URI.create("http://" + host + parts.group(2));
    }
}
