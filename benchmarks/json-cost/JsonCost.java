import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.ThreadMXBean;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.env.NoMeters;
import io.starling.server.api.Access;
import io.starling.server.api.ApiServer;
import io.starling.server.api.json.Line;
import io.starling.server.api.json.Lines;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.function.LongSupplier;

/** Runs the real public port before a made-up gateway, and counts the CPU time and the garbage of the port's threads. */
public final class JsonCost {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final int WARM_SECONDS = 7;
    private static final int TIMED_SECONDS = 3;
    private static final Random RANDOM = new Random(1);

    /** For each item. */
    private record Cost(double nanos, double garbageBytes) {}

    public static void main(String[] args) throws Exception {
        System.out.printf(
                "%-8s %9s %9s %9s %9s %9s %9s %9s%n",
                "ns each", "gRPC", "JSON", "beyond", "Jackson", "exchange", "allowed", "garbage B");
        for (String name : args.length > 0 ? List.of(args) : List.of("batches", "singles", "changes", "wholes")) {
            var gateway = new MadeUpGateway();
            var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
            var setup = new ApiServer.Setup(address, "localhost:1", Access.open(), null, 2, new NoMeters(), () -> "");
            try (gateway;
                    var server = ApiServer.start(new OneSpace(gateway).ports, setup)) {
                int port = server.address().getPort();
                switch (name) {
                    case "batches" -> writes(name, gateway, port, 1000, 3);
                    case "singles" -> writes(name, gateway, port, 1, 200);
                    case "changes", "wholes" -> results(name, gateway, port);
                    default -> throw new IllegalArgumentException("There is no case " + name);
                }
            }
        }
        System.exit(0);
    }

    private static void writes(String name, MadeUpGateway gateway, int port, int size, int callers) throws Exception {
        List<String> lines = new ArrayList<>();
        List<String> outcomes = new ArrayList<>();
        var request = WriteRequest.newBuilder();
        for (int i = 0; i < 1000; i++) {
            lines.add(report());
            byte[] line = lines.get(i).getBytes(UTF_8);
            Write write = ((Line.Writing) Lines.parse(line, 0, line.length)).write();
            outcomes.add("{\"id\":\"" + write.getId() + "\",\"outcome\":\"applied\",\"snapshot\":1799097673120000}");
            if (i < size) {
                request.addWrites(write);
            }
        }
        String body = String.join("\n", lines.subList(0, size)) + "\n";
        Cost grpc = cost(Callers.grpcWriters(port, request.build(), callers), gateway.writes::sum);
        Cost json = cost(Callers.posters(port, body, callers), gateway.writes::sum);
        double exchangeNanos = 0;
        if (size == 1) {
            try (var empty = new EmptyServer(gateway)) {
                exchangeNanos = cost(Callers.posters(empty.port(), "", callers), empty.requests::sum).nanos;
            }
        }
        print(name, grpc, json, JacksonAlone.readNanos(lines) + JacksonAlone.writeNanos(outcomes), exchangeNanos);
    }

    /** Areas always have changes, since nobody would have 140 members repeated several times a second. */
    private static void results(String name, MadeUpGateway gateway, int port) throws Exception {
        Cost grpc = cost(Callers.grpcWatcher(port), gateway.results::sum);
        List<String> lines = new ArrayList<>();
        Cost json = cost(Callers.webSocketWatcher(port, name.equals("changes"), lines), gateway.results::sum);
        print(name, grpc, json, JacksonAlone.writeNanos(lines), 0);
    }

    private static void print(String name, Cost grpc, Cost json, double jacksonNanos, double exchangeNanos) {
        System.out.printf(
                "%-8s %9.0f %9.0f %9.0f %9.0f %9.0f %9.0f %9.0f%n",
                name,
                grpc.nanos,
                json.nanos,
                json.nanos - grpc.nanos,
                jacksonNanos,
                exchangeNanos,
                2 * jacksonNanos + exchangeNanos,
                json.garbageBytes);
    }

    private static String report() {
        return String.format(
                Locale.ROOT,
                "{\"op\":\"update\",\"id\":\"%s\",\"seq\":%d,\"lon\":%.7f,\"lat\":%.7f,\"speed\":%.1f,\"heading\":%d,"
                        + "\"ttlSeconds\":30%s}",
                MadeUpResults.id(RANDOM),
                RANDOM.nextInt(5000),
                13 + RANDOM.nextDouble(),
                52 + RANDOM.nextDouble(),
                30 * RANDOM.nextDouble(),
                RANDOM.nextInt(360),
                RANDOM.nextInt(10) == 0 ? ",\"tags\":[\"free\"]" : "");
    }

    /** The median of several seconds. */
    private static Cost cost(AutoCloseable callers, LongSupplier items) throws Exception {
        try (callers) {
            Thread.sleep(WARM_SECONDS * 1000L);
            Cost[] seconds = new Cost[TIMED_SECONDS];
            for (int second = 0; second < seconds.length; second++) {
                long itemsBefore = items.getAsLong();
                Map<Long, Cost> before = usage();
                Thread.sleep(1000);
                double count = items.getAsLong() - itemsBefore;
                double nanos = 0;
                double bytes = 0;
                for (Map.Entry<Long, Cost> thread : usage().entrySet()) {
                    Cost earlier = before.getOrDefault(thread.getKey(), new Cost(0, 0));
                    nanos += thread.getValue().nanos - earlier.nanos;
                    bytes += thread.getValue().garbageBytes - earlier.garbageBytes;
                }
                seconds[second] = new Cost(nanos / count, bytes / count);
            }
            Arrays.sort(seconds, Comparator.comparingDouble(Cost::nanos));
            return seconds[seconds.length / 2];
        }
    }

    private static Map<Long, Cost> usage() {
        Map<Long, Cost> usage = new HashMap<>();
        for (ThreadInfo thread : THREADS.getThreadInfo(THREADS.getAllThreadIds())) {
            if (thread != null && thread.getThreadName().matches("(public|api|empty)-.*")) {
                long id = thread.getThreadId();
                usage.put(id, new Cost(THREADS.getThreadCpuTime(id), THREADS.getThreadAllocatedBytes(id)));
            }
        }
        return usage;
    }
}
