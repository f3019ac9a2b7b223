import java.io.DataInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * What a round's parts cost between real machines, with nothing but blocking sockets.
 *
 * <pre>
 * java benchmarks/Hops.java echo PORT                           answers every message with one as long
 * java benchmarks/Hops.java fan PERIOD_MS BYTES HOST:PORT...    sends each host a message in every round
 * java benchmarks/Hops.java wake PERIOD_MS                      only sleeps and wakes
 * java benchmarks/Hops.java sync PERIOD_MS BYTES FILE           appends and syncs in every round
 * </pre>
 */
public final class Hops {
    private static final long RUN_NANOS = 6_000_000_000L;

    private interface Round {
        void run() throws Exception;
    }

    public static void main(String[] args) throws Exception {
        int number = Integer.parseInt(args[1]);
        switch (args[0]) {
            case "echo" -> echo(number);
            case "fan" -> fan(number, Integer.parseInt(args[2]), List.of(args).subList(3, args.length));
            case "wake" -> measure("a wake-up", number, () -> {});
            case "sync" -> sync(number, Integer.parseInt(args[2]), Path.of(args[3]));
            default -> throw new IllegalArgumentException("Unknown mode " + args[0]);
        }
    }

    private static void echo(int port) throws IOException {
        try (var server = new ServerSocket(port)) {
            while (true) {
                try (Socket socket = server.accept()) {
                    socket.setTcpNoDelay(true);
                    var in = new DataInputStream(socket.getInputStream());
                    byte[] message = new byte[in.readInt()];
                    long cpuNanos = threadNanos();
                    int count = 0;
                    for (; in.readNBytes(message, 0, message.length) == message.length; count++) {
                        socket.getOutputStream().write(message);
                    }
                    System.out.printf(
                            "echo of %d bytes: %d us of CPU%n", message.length, (threadNanos() - cpuNanos) / count / 1000);
                }
            }
        }
    }

    private static void fan(int periodMs, int bytes, List<String> hosts) throws Exception {
        List<Socket> sockets = new ArrayList<>();
        for (String host : hosts) {
            var socket = new Socket(host.split(":")[0], Integer.parseInt(host.split(":")[1]));
            socket.setTcpNoDelay(true);
            socket.getOutputStream().write(ByteBuffer.allocate(4).putInt(bytes).array());
            sockets.add(socket);
        }
        byte[] message = new byte[bytes];
        measure(bytes + " bytes to and from " + hosts.size() + " hosts", periodMs, () -> {
            for (Socket socket : sockets) {
                socket.getOutputStream().write(message);
            }
            for (Socket socket : sockets) {
                socket.getInputStream().readNBytes(message, 0, bytes);
            }
        });
    }

    private static void sync(int periodMs, int bytes, Path file) throws Exception {
        try (var log = FileChannel.open(
                file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE, StandardOpenOption.DELETE_ON_CLOSE)) {
            ByteBuffer batch = ByteBuffer.allocateDirect(bytes);
            measure("a sync of " + bytes + " bytes", periodMs, () -> {
                log.write(batch.clear());
                log.force(false);
            });
        }
    }

    private static void measure(String what, int periodMs, Round round) throws Exception {
        long periodNanos = periodMs * 1_000_000L;
        long[] nanos = new long[(int) (RUN_NANOS / periodNanos)];
        long cpuNanos = threadNanos();
        for (int number = 0; number < nanos.length; number++) {
            long start = System.nanoTime();
            round.run();
            nanos[number] = System.nanoTime() - start;
            LockSupport.parkNanos(periodNanos - nanos[number]);
        }
        long usedNanos = (threadNanos() - cpuNanos) / nanos.length;
        Arrays.sort(nanos);
        System.out.printf(
                "%s: p50 %d us, p99 %d us, %d us of CPU%n",
                what, nanos[nanos.length / 2] / 1000, nanos[nanos.length * 99 / 100] / 1000, usedNanos / 1000);
    }

    private static long threadNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
