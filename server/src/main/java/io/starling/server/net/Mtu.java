package io.starling.server.net;

import com.google.common.base.Supplier;
import com.google.common.base.Suppliers;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.time.Duration;
import java.util.Collections;
import java.util.Objects;

/**
 * A link with a wrong MTU carries small packets and loses full ones, so a message that tests it must fill one. It should
 * fill no more, since each further packet may wait its own turn in a congested queue.
 */
public final class Mtu {
    private static final int ETHERNET_BYTES = 1500;
    private static final int JUMBO_BYTES = 9216;

    private static final Supplier<Integer> LARGEST =
            Suppliers.memoizeWithExpiration(Mtu::lookUp, Duration.ofSeconds(10));

    private Mtu() {}

    /** The largest of this machine's networks. Any thread may ask. */
    public static int bytes() {
        return Objects.requireNonNull(LARGEST.get());
    }

    private static int lookUp() {
        try {
            int largest = ETHERNET_BYTES;
            for (NetworkInterface network : Collections.list(NetworkInterface.getNetworkInterfaces())) {
                if (network.isUp() && !network.isLoopback()) {
                    largest = Math.max(largest, network.getMTU());
                }
            }
            return Math.min(largest, JUMBO_BYTES);
        } catch (SocketException removedMeanwhile) {
            return ETHERNET_BYTES;
        }
    }
}
