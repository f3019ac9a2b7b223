package io.starling.cli.local;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Random;
import java.util.stream.IntStream;

/** Finds ports for a cluster whose user has named none. */
public final class FreePorts {
    private static final int LOWEST = 25_000;

    /** The kernel hands out ports from 32,768 on, and could take one of those at any moment. */
    private static final int BEYOND = 32_000;

    private static final int TRIES = 100;

    private static int next = new Random().nextInt(LOWEST, BEYOND);

    private FreePorts() {}

    /**
     * Returns the first of so many consecutive ports that are free on loopback now. Each call goes on from where the last
     * ended, since that caller may not listen yet.
     */
    public static int find(int count) {
        return IntStream.generate(() -> advance(count))
                .limit(TRIES)
                .filter(first -> IntStream.range(first, first + count).allMatch(FreePorts::isFree))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException(
                        "Found no " + count + " free ports from " + LOWEST + " to " + BEYOND + ". Give --port."));
    }

    private static synchronized int advance(int count) {
        int first = next + count <= BEYOND ? next : LOWEST;
        next = first + count;
        return first;
    }

    private static boolean isFree(int port) {
        try (var socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return socket.isBound();
        } catch (IOException e) {
            return false;
        }
    }
}
