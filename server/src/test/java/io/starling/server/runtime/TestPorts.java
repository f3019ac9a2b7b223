package io.starling.server.runtime;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/**
 * Ports that no other test takes, even while nothing listens on them. A process owns a block of ports by listening on
 * its first, and gives each of the others out once. All lie below the kernel's ports and those of {@code FreePorts}.
 */
public final class TestPorts {
    private static final int LOWEST = 10_000;
    private static final int BEYOND = 20_000;
    private static final int BLOCK = 100;

    /** Kept, since a socket that is collected is closed. */
    private static final List<ServerSocket> CLAIMS = new ArrayList<>();

    private static int next = LOWEST;

    private TestPorts() {}

    public static synchronized int take() throws IOException {
        while (next < BEYOND) {
            int port = next++;
            boolean startsBlock = port % BLOCK == 0;
            try {
                var socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
                if (!startsBlock) {
                    socket.close();
                    return port;
                }
                CLAIMS.add(socket);
            } catch (BindException taken) {
                next = startsBlock ? port + BLOCK : next;
            }
        }
        throw new IOException("No port below " + BEYOND + " is left. This process has " + CLAIMS.size() + " blocks.");
    }
}
