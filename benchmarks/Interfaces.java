import static java.nio.charset.StandardCharsets.UTF_8;

import io.grpc.netty.NettyChannelBuilder;
import io.starling.api.v1.GetRequest;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Query;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.WatchRequest;
import io.starling.api.v1.WriteRequest;
import io.starling.server.api.json.Line;
import io.starling.server.api.json.Lines;
import io.starling.server.api.json.QueryReader;
import java.io.BufferedReader;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Times each feature through HTTP and gRPC, on a small input and on a large one, against an empty cluster. Run it with
 * the package's jars: {@code java -cp 'lib/*' benchmarks/Interfaces.java HOST:PORT}. Requests are built before the clock
 * starts. The gRPC side decodes its replies, and the HTTP side only reads them.
 */
public final class Interfaces {
    private static final int OBJECTS = 200_000;
    private static final String CENTRE = "\"lon\":13.4,\"lat\":52.5";
    private static final Random RANDOM = new Random(1);

    private static String server;
    private static StarlingGrpc.StarlingBlockingV2Stub grpc;
    private static long seq;

    /** Builds a request, and returns the call to time. */
    private interface Trial extends Callable<Callable<?>> {}

    public static void main(String[] args) throws Exception {
        server = args[0];
        grpc = StarlingGrpc.newBlockingV2Stub(NettyChannelBuilder.forTarget(server)
                .usePlaintext()
                .maxInboundMessageSize(64 << 20)
                .build());
        for (long applied = 0; applied < OBJECTS; ) { // A cold cluster may refuse some.
            applied = applied(post("/v1/write", lines(OBJECTS, Interfaces::update)));
        }
        System.out.println("| Feature | HTTP, ms | gRPC, ms |\n|---|---|---|");
        for (int n : new int[] {1, 10_000}) {
            write(n + " updates", n, Interfaces::update);
            write(n + " marks", n, i -> "{\"op\":\"mark\",\"id\":\"car-" + i + "\",\"add\":[\"m\"],\"key\":\"" + ++seq + "\"}");
            write(n + " claims with a holder", n, i -> mark(i, "\"add\":[\"c\"],\"key\":\"" + ++seq + "\""));
            write(n + " renewals", n, i -> mark(i, "\"renew\":true"));
        }
        for (int n : new int[] {1, 1_000}) {
            String ids = "\"ids\":[" + join(n, i -> "\"car-" + i + "\"") + "]";
            query(n + " ids", ids);
            watch("first result of a watch of " + n + " ids", 1, i -> ids);
        }
        for (int meters : new int[] {200, 50_000}) {
            query("count within " + meters + " m", circle(meters) + ",\"count\":true");
            watch("first count within " + meters + " m", 1, i -> circle(meters) + ",\"count\":true");
        }
        for (int k : new int[] {5, 1_000}) {
            query("nearest " + k, nearest(k));
            query("nearest " + k + ", 60 s ahead", nearest(k) + ",\"aheadSeconds\":60");
        }
        query("nearest 5, 10000 excluded", nearest(5) + ",\"exclude\":[" + join(10_000, i -> "\"car-" + i + "\"") + "]");
        query("circle of 200 m", circle(200));
        query("circle of all " + OBJECTS, circle(50_000));
        query("polygon of 5 corners", polygon(5));
        query("polygon of 50000 corners", polygon(50_000));
        row("get", () -> () -> post("/v1/objects/car-1", null).readAllBytes(),
                () -> () -> grpc.get(GetRequest.newBuilder().setId("car-1").build()));
        watch("first result of 1 watch", 1, i -> nearest(5));
        watch("first results of 10000 watches", 10_000, i -> "\"nearest\":{" + place() + ",\"k\":5}");
        watch("first result of a watch of all " + OBJECTS, 1, i -> circle(50_000));
    }

    private static void write(String name, int count, IntFunction<String> line) throws Exception {
        var call = grpc.write();
        row(name, () -> {
            byte[] body = lines(count, line);
            return () -> require(applied(post("/v1/write", body)) == count);
        }, () -> {
            var request = WriteRequest.newBuilder();
            parse(lines(count, line)).forEach(parsed -> request.addWrites(((Line.Writing) parsed).write()));
            return () -> require(call.write(request.build())
                    && call.read().getOutcomesList().stream().allMatch(Outcome.APPLIED::equals));
        });
        call.halfClose();
    }

    private static long applied(InputStream replies) throws Exception {
        return new String(replies.readAllBytes(), UTF_8).lines().filter(reply -> reply.contains("\"applied\"")).count();
    }

    private static void query(String name, String fields) throws Exception {
        byte[] body = ("{" + fields + "}").getBytes(UTF_8);
        Query query = QueryReader.parse(body);
        row(name, () -> () -> post("/v1/query", body).readAllBytes(), () -> () -> {
            for (var parts = grpc.query(query); parts.read() != null; ) {}
            return null;
        });
    }

    private static void watch(String name, int count, IntFunction<String> fields) throws Exception {
        byte[] body = lines(count, i -> "{\"op\":\"watch\",\"query\":\"q" + i + "\"," + fields.apply(i) + "}");
        var request = WatchRequest.newBuilder();
        parse(body).forEach(parsed -> request.addOps(((Line.Watching) parsed).op()));
        row(name, () -> () -> {
            HttpURLConnection stream = open("/v1/watch", body);
            var reader = new BufferedReader(new InputStreamReader(stream.getInputStream(), UTF_8));
            require(reader.lines().filter(line -> line.contains("\"snapshot\"")).limit(count).count() == count);
            stream.disconnect();
            return null;
        }, () -> () -> {
            var call = grpc.watch();
            call.write(request.build());
            for (long whole = 0; whole < count; ) {
                whole += call.read().getResultsList().stream().filter(result -> !result.getMore()).count();
            }
            call.cancel("done", null);
            return null;
        });
    }

    private static void row(String name, Trial http, Trial rpc) throws Exception {
        System.out.printf("| %s | %.1f | %.1f |%n", name, medianMs(http), medianMs(rpc));
    }

    /** The median of the last 5 of 9 runs. */
    private static double medianMs(Trial trial) throws Exception {
        double[] times = new double[9];
        for (int i = 0; i < times.length; i++) {
            Callable<?> call = trial.call();
            long start = System.nanoTime();
            call.call();
            times[i] = (System.nanoTime() - start) / 1e6;
        }
        return Arrays.stream(times).skip(4).sorted().toArray()[2];
    }

    private static InputStream post(String path, byte[] body) throws Exception {
        return open(path, body).getInputStream();
    }

    private static HttpURLConnection open(String path, byte[] body) throws Exception {
        var connection = (HttpURLConnection) URI.create("http://" + server + path).toURL().openConnection();
        if (body != null) {
            connection.setDoOutput(true);
            connection.getOutputStream().write(body);
        }
        return connection;
    }

    private static Object require(boolean holds) {
        if (!holds) {
            throw new IllegalStateException("The cluster did not do all that it was asked");
        }
        return null;
    }

    private static List<Line> parse(byte[] body) {
        return new String(body, UTF_8).lines().map(line -> Lines.parse(line.getBytes(UTF_8), 0, line.length())).toList();
    }

    private static byte[] lines(int count, IntFunction<String> line) {
        return IntStream.range(0, count).mapToObj(line).collect(Collectors.joining("\n")).getBytes(UTF_8);
    }

    private static String join(int count, IntFunction<String> item) {
        return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(","));
    }

    private static String place() {
        return "\"lon\":" + (13.3f + RANDOM.nextFloat() / 5) + ",\"lat\":" + (52.45f + RANDOM.nextFloat() / 10);
    }

    private static String update(int i) {
        return "{\"op\":\"update\",\"id\":\"car-" + i + "\",\"seq\":" + ++seq + "," + place()
                + ",\"speed\":12,\"heading\":" + i % 360 + ",\"tags\":[\"free\"]}";
    }

    private static String mark(int i, String fields) {
        return "{\"op\":\"mark\",\"id\":\"car-" + i + "\",\"holder\":\"ride\",\"ttlSeconds\":600," + fields + "}";
    }

    private static String nearest(int k) {
        return "\"nearest\":{" + CENTRE + ",\"k\":" + k + "}";
    }

    private static String circle(int meters) {
        return "\"circle\":{" + CENTRE + ",\"meters\":" + meters + "}";
    }

    private static String polygon(int corners) {
        return "\"within\":{\"type\":\"Polygon\",\"coordinates\":[[" + join(corners + 1, i -> {
            double angle = 2 * Math.PI * (i % corners) / corners;
            return "[" + (13.4 + Math.cos(angle) / 200) + "," + (52.5 + Math.sin(angle) / 300) + "]";
        }) + "]]}";
    }
}
