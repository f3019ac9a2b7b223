package io.starling.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Passes connections on from one port of loopback to another, and holds each reply back for a while. */
final class FarLink implements AutoCloseable {
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final ServerSocket listener;

    FarLink(int port, int toPort, long delayMs) throws IOException {
        listener = new ServerSocket(port, 50, InetAddress.getLoopbackAddress());
        run(() -> {
            while (true) {
                Socket caller = listener.accept();
                run(() -> {
                    try (caller;
                            var server = new Socket(InetAddress.getLoopbackAddress(), toPort)) {
                        run(() -> pass(caller, server, 0));
                        return pass(server, caller, delayMs);
                    }
                });
            }
        });
    }

    @Override
    public void close() throws IOException {
        listener.close();
        threads.shutdownNow();
    }

    private void run(Callable<Boolean> work) {
        var unused = threads.submit(work);
    }

    private static boolean pass(Socket from, Socket to, long delayMs) throws IOException, InterruptedException {
        to.setTcpNoDelay(true);
        var in = from.getInputStream();
        for (int first = in.read(); first >= 0; first = in.read()) {
            Thread.sleep(delayMs);
            to.getOutputStream().write(first);
            to.getOutputStream().write(in.readNBytes(in.available()));
        }
        return true;
    }
}
