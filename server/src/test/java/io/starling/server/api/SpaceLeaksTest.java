package io.starling.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.starling.api.v1.DeleteMapRequest;
import io.starling.api.v1.EndWatchRequest;
import io.starling.api.v1.EventsRequest;
import io.starling.api.v1.ExportRequest;
import io.starling.api.v1.FenceDelete;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.FenceOps;
import io.starling.api.v1.FencesAtRequest;
import io.starling.api.v1.Forwarder;
import io.starling.api.v1.GetRequest;
import io.starling.api.v1.ListFencesRequest;
import io.starling.api.v1.ListForwardersRequest;
import io.starling.api.v1.ListMapsRequest;
import io.starling.api.v1.ListWatchesRequest;
import io.starling.api.v1.MapPiece;
import io.starling.api.v1.MembersRequest;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;
import io.starling.api.v1.QueryList;
import io.starling.api.v1.Question;
import io.starling.api.v1.Questions;
import io.starling.api.v1.RetireRequest;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.StatusRequest;
import io.starling.api.v1.VouchRequest;
import io.starling.api.v1.Watch;
import io.starling.api.v1.WatchOp;
import io.starling.api.v1.WatchRequest;
import io.starling.api.v1.Watermark;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.port.AdminPort;
import io.starling.model.SpacePrefix;
import io.starling.roads.plain.Town;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Goes through every path and method with all the rights that a token of one space can have. Whatever the other spaces hold
 * has the word "secret" in it, or comes 777 times.
 */
@Timeout(2 * Served.PATIENCE_SECONDS)
class SpaceLeaksTest {
    private static final List<String> SPACES = List.of("default", "own", "secret-space");
    private static final int SECRET_COUNT = 777;
    private static final String CIRCLE = "'circle':{'lon':13,'lat':52,'meters':1000}";
    private static final String OPERATOR = "operator-0123456789";
    private static final Query NEAREST = Query.newBuilder()
            .setNearest(Nearest.newBuilder().setLon(13).setLat(52).setK(50))
            .build();

    private final StringBuilder heard = new StringBuilder();
    private final Set<String> visited = new TreeSet<>();
    private final Closer sockets = Closer.create();
    private ManagedChannel channel;
    private OneNode node;
    private Served served;
    private Path tokens;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        tokens = Files.writeString(
                folder.resolve("tokens"),
                "admin " + OPERATOR + "\nread,write plain-0123456789ab\nmonitor monitor-0123456789\n"
                        + SPACES.stream()
                                .map(space -> "admin " + token(space) + " space=" + space + "\n")
                                .collect(Collectors.joining()));
        node = new OneNode(folder.resolve("data"));
        served = new Served(node.ports, Access.fromFile(tokens), null, 64 << 20, 100);
        channel = served.grpc();
        served.metricsText = node.metrics::text;
        for (String space : SPACES) {
            assertThat(call(OPERATOR, "PUT /v1/spaces/" + space, "{'maxIds':100000}"))
                    .startsWith("200");
        }
    }

    @AfterEach
    void stop() throws Exception {
        sockets.close();
        served.close();
        node.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"own", "default"})
    void aTokenOfOneSpaceLearnsAndChangesNothingOfAnother(String own) throws Exception {
        List<String> others =
                SPACES.stream().filter(space -> !space.equals(own)).toList();
        List<String> streams = new ArrayList<>();
        for (String other : others) {
            streams.add(fill(other));
        }
        String cursor = call(token(others.get(0)), "GET /v1/events?channel=c", "")
                .replaceFirst("(?s).*?\"cursor\":\"(.*?)\".*", "$1");
        List<String> before = contents(others);
        while (!call(OPERATOR, "GET /metrics", "").contains("starling_space_ids{space=\"secret-space\"} 777")
                || !call(OPERATOR, "GET /v1/status", "")
                        .contains("In the space secret-space: The source secret-source")) {
            Thread.sleep(50);
        }
        heard.setLength(0);
        visited.clear();

        overHttp(token(own), others.get(0), streams, cursor);
        overGrpc(own);

        assertThat(visited)
                .containsAll(allPaths())
                .containsAll(StarlingGrpc.getServiceDescriptor().getMethods().stream()
                        .map(MethodDescriptor::getBareMethodName)
                        .toList());
        assertThat(heard).doesNotContainPattern("secret|\"stale\":true|stale: true|(?<![\\w.-])(77[789]|155[456])\\b");
        assertThat(contents(others)).isEqualTo(before);
    }

    @Test
    void onlyAnAdminWithoutASpaceChoosesOne() throws Exception {
        call(token("own"), "POST /v1/write", report("42", 1, "mine"));

        assertThat(call(OPERATOR, "GET /v1/objects/42?space=own", "")).startsWith("200");
        assertThat(served.get("/v1/objects/42", "Authorization", "Bearer " + OPERATOR, "Starling-Space", "own")
                        .body())
                .contains("mine");
        assertThat(call(OPERATOR, "GET /v1/objects/42", "")).startsWith("404").contains("no object");
        assertThat(call(OPERATOR, "GET /v1/objects/42?space=none", ""))
                .startsWith("404")
                .contains("no space");
        assertThat(call(OPERATOR, "GET /v1/objects/42?space=%01", "")).startsWith("400");
        assertThat(call("plain-0123456789ab", "GET /v1/objects/42?space=own", ""))
                .startsWith("403");
        assertThat(call("plain-0123456789ab", "GET /v1/objects/42?space=none", ""))
                .startsWith("403");
        assertThat(call("plain-0123456789ab", "GET /v1/status", ""))
                .contains("\"oneSpace\":true")
                .doesNotContain("secret");
        assertThat(call("monitor-0123456789", "GET /metrics", "")).contains("starling_writes_total");
        assertThat(call("monitor-0123456789", "GET /v1/objects/42", "")).startsWith("403");
        assertThat(call(OPERATOR, "DELETE /v1/spaces/default", "")).startsWith("400");
        assertThat(call(OPERATOR, "PUT /v1/spaces/own", "{'maxIDs':1}")).startsWith("400");
        assertThat(call(OPERATOR, "DELETE /v1/spaces/own", "")).startsWith("200");
        assertThat(call(token("own"), "POST /v1/write", report("42", 2, "mine")))
                .startsWith("404");
    }

    @Test
    void aTokenThatMovesToAnotherSpaceLosesItsStreams() throws Exception {
        try (Socket socket = served.connect()) {
            Served.openWebSocket(socket, "Authorization: Bearer " + token("own") + "\r\n");

            Files.writeString(tokens, "admin " + token("own") + " space=secret-space");

            assertThat(catchThrowable(socket.getInputStream()::readAllBytes) instanceof SocketTimeoutException)
                    .isFalse();
        }
    }

    @Test
    void aNodeThatStandsByHoldsItsTokensToTheirSpaces(@TempDir Path folder) throws Exception {
        call(token("own"), "POST /v1/write", report("42", 1, "mine"));
        var near = new ScriptedPorts();
        near.cluster = node.ports.admin().cluster();
        near.outage = Optional.of("stands by");
        near.duty = new AdminPort.Duty(false, List.of("127.0.0.1:" + served.port));
        String lines = "admin " + OPERATOR + " space=own\nadmin " + token("secret-space") + " space=own";
        try (var standby = new Served(
                OnlyDefault.of(near, null),
                Access.fromFile(Files.writeString(folder.resolve("t"), lines)),
                null,
                64 << 20,
                100)) {
            assertThat(standby.get("/v1/objects/42", "Authorization", "Bearer " + OPERATOR)
                            .body())
                    .contains("mine");
            assertThat(standby.get("/v1/spaces", "Authorization", "Bearer " + OPERATOR)
                            .statusCode())
                    .isEqualTo(403);
            assertThat(standby.get("/v1/objects/42", "Authorization", "Bearer " + token("secret-space"))
                            .statusCode())
                    .isEqualTo(401);
        }
    }

    private void overHttp(String token, String other, List<String> streams, String cursor) throws Exception {
        assertThat(call(token, "GET /v1/objects/42", "")).startsWith("404");
        assertThat(call(token, "GET /v1/fences/f", "")).startsWith("404");
        assertThat(
                        call(
                                token,
                                "POST /v1/write",
                                report("42", 1, "mine")
                                        + "{'op':'mark','id':'42','key':'k','add':['claimed'],'holder':'me'}\n{'op':'remove','id':'43','seq':99}"))
                .doesNotContain("superseded", "conflict", "invalid");
        assertThat(call(token, "POST /v1/fences", fence("f", 1) + "{'op':'delete','fence':'g','version':99}"))
                .doesNotContain("superseded");
        assertThat(call(token, "POST /v1/query", "{" + CIRCLE + ",'count':true}"))
                .contains("\"count\":1}");
        assertThat(call(token, "POST /v1/query", "{'ids':['42','43','44']}")).contains("mine");
        assertThat(call(
                        token,
                        "POST /v1/query",
                        "{'nearest':{'lon':13,'lat':52,'k':9},'aheadSeconds':9,'filter':{'none':['mine']}}"))
                .contains("[]");
        assertThat(call(token, "GET /v1/objects/42", "")).contains("mine");
        assertThat(call(token, "POST /v1/queries", "{" + CIRCLE + "}\n{'ids':['42','45']}"))
                .contains("mine");
        assertThat(call(token, "GET /v1/objects/45?absent=true", "")).startsWith("404");
        assertThat(call(token, "GET /v1/maps", "")).contains("\"maps\":[]");
        assertThat(call(token, "POST /v1/query", "{'nearest':{'lon':13,'lat':52,'k':9,'road':{'map':'m','max':9}}}"))
                .startsWith("400");
        assertThat(call(token, "DELETE /v1/maps/m", "")).startsWith("404");
        assertThat(call(token, "GET /v1/fences", "").lines()).hasSize(1);
        assertThat(call(token, "GET /v1/fences?lon=13&lat=52", "")).containsOnlyOnce("\"fence\":");
        assertThat(call(token, "GET /v1/fences/f/members", "")).contains("mine");
        assertThat(call(token, "GET /v1/events?channel=c", "")).containsOnlyOnce("enter\"");
        assertThat(call(token, "GET /v1/events?channel=c&after=" + cursor, "")).startsWith("400");
        assertThat(call(token, "POST /v1/watch", "{'op':'watch','query':'w','version':1," + CIRCLE + "}", "mine"))
                .contains("mine");
        assertThat(call(token, "POST /v1/forwarders", "{'name':'w','channel':'c','version':9,'retired':true}"))
                .contains("applied");
        assertThat(call(token, "GET /v1/forwarders", "")).containsOnlyOnce("\"name\"");
        assertThat(call(token, "POST /v1/waiting?sender=1&ms=0", "")).startsWith("200");
        assertThat(call(token, "POST /v1/waiting/writes?ms=1", "")).startsWith("200");
        assertThat(call(token, "POST /v1/sources", "{'source':'s'}")).startsWith("200");
        assertThat(call(token, "POST /v1/sources/retire", "{'source':'s'}")).contains("false");
        assertThat(call(token, "GET /v1/status", "")).contains("\"regions\":[]", "\"sources\":[]");
        assertThat(call(token, "GET /metrics", "").lines().skip(1))
                .isNotEmpty()
                .allMatch(line -> line.contains("starling_space_"));
        assertThat(call(token, "GET /readyz", "")).startsWith("200");
        call(token, "GET /settledz", "");
        assertThat(call(token, "GET /v1/watches?sort=cost", "")).startsWith("200");
        String listed = served.get("/v1/watches", "Authorization", "Bearer " + token(other))
                .body();
        assertThat(listed).contains("secret-watch");
        assertThat(call(token, "DELETE /v1/watches/" + listed.replaceFirst("(?s).*?\"id\":\"(.*?)\".*", "$1"), ""))
                .startsWith("404");
        assertThat(call("plain-0123456789ab", "GET /v1/watches", "")).startsWith("403");
        assertThat(call("plain-0123456789ab", "DELETE /v1/watches/x", "")).startsWith("403");
        for (String stream : streams) {
            assertThat(call(token, "POST /v1/watch/" + stream, "{'op':'unwatch','name':'w'}"))
                    .startsWith("404");
        }
        for (String forbidden : List.of(
                "GET /v1/spaces",
                "GET /v1/spaces/" + other,
                "PUT /v1/spaces/" + other,
                "DELETE /v1/spaces/" + other,
                "POST /v1/drain",
                "POST /v1/init",
                "GET /v1/objects/42?space=" + other)) {
            assertThat(call(token, forbidden, "")).as(forbidden).startsWith("403");
        }
        for (String spelled : List.of(
                "objects/%FF%00%00%0242",
                "fences/%01000002f", "fences/%01000002f/members", "events?channel=%01000002c")) {
            assertThat(call(token, "GET /v1/" + spelled, "")).as(spelled).startsWith("400");
        }
    }

    private void overGrpc(String own) throws Exception {
        var forget = WriteRequest.newBuilder();
        for (int shard = 0; shard < 64; shard++) {
            forget.addWritesBuilder()
                    .setOp(Write.Op.FORGET)
                    .getForgetBuilder()
                    .setShard(shard)
                    .setGoneSeconds(60);
        }
        forget.addWritesBuilder()
                .setOp(Write.Op.RESTORE)
                .setId("44")
                .getStoredBuilder()
                .setSeq(99);
        var watch =
                WatchOp.newBuilder().setWatch(Watch.newBuilder().setName("w").setQuery(NEAREST));
        Map<MethodDescriptor<?, ?>, Message> allowed = new LinkedHashMap<>();
        allowed.put(StarlingGrpc.getWriteMethod(), forget.build());
        allowed.put(StarlingGrpc.getQueryMethod(), NEAREST);
        allowed.put(
                StarlingGrpc.getQueryAllMethod(),
                QueryList.newBuilder().addQueries(NEAREST).build());
        allowed.put(
                StarlingGrpc.getAskMethod(),
                Questions.newBuilder()
                        .addQuestions(Question.newBuilder().setQuery(NEAREST))
                        .build());
        allowed.put(
                StarlingGrpc.getGetMethod(), GetRequest.newBuilder().setId("45").build());
        allowed.put(
                StarlingGrpc.getChangeFencesMethod(),
                FenceOps.newBuilder()
                        .addOps(FenceOp.newBuilder()
                                .setDelete(FenceDelete.newBuilder().setName("g").setVersion(100)))
                        .build());
        allowed.put(
                StarlingGrpc.getListFencesMethod(),
                ListFencesRequest.newBuilder().setAfter("\u0001000001").build());
        allowed.put(
                StarlingGrpc.getMembersMethod(),
                MembersRequest.newBuilder().setFence("f").build());
        allowed.put(
                StarlingGrpc.getEventsMethod(),
                EventsRequest.newBuilder().setChannel("c").build());
        allowed.put(
                StarlingGrpc.getSaveForwarderMethod(),
                Forwarder.newBuilder()
                        .setName("w")
                        .setChannel("c")
                        .setVersion(10)
                        .build());
        allowed.put(StarlingGrpc.getListForwardersMethod(), ListForwardersRequest.getDefaultInstance());
        allowed.put(StarlingGrpc.getStatusMethod(), StatusRequest.getDefaultInstance());
        allowed.put(
                StarlingGrpc.getVouchMethod(),
                VouchRequest.newBuilder()
                        .addWatermarks(Watermark.newBuilder().setSource("s").setRecall(true))
                        .build());
        allowed.put(
                StarlingGrpc.getRetireSourceMethod(),
                RetireRequest.newBuilder().setSource("s").build());
        allowed.put(
                StarlingGrpc.getFencesAtMethod(),
                FencesAtRequest.newBuilder()
                        .setLon(13)
                        .setLat(52)
                        .setAfter("\u0001000001")
                        .build());
        allowed.put(StarlingGrpc.getListWatchesMethod(), ListWatchesRequest.getDefaultInstance());
        assertThat(call(
                        own,
                        StarlingGrpc.getEndWatchMethod(),
                        EndWatchRequest.newBuilder().setId("x").build(),
                        ""))
                .contains("NOT_FOUND");
        allowed.put(StarlingGrpc.getListMapsMethod(), ListMapsRequest.getDefaultInstance());
        assertThat(call(
                        own,
                        StarlingGrpc.getPutMapMethod(),
                        MapPiece.newBuilder().setName("\u0001000002m").build(),
                        ""))
                .contains("INVALID_ARGUMENT");
        assertThat(call(
                        own,
                        StarlingGrpc.getDeleteMapMethod(),
                        DeleteMapRequest.newBuilder().setName("m").build(),
                        ""))
                .contains("NOT_FOUND");
        for (var each : allowed.entrySet()) {
            assertThat(call(own, each.getKey(), each.getValue(), "")).doesNotContain("Status{", "registered");
        }
        assertThat(call(
                        own,
                        StarlingGrpc.getWatchMethod(),
                        WatchRequest.newBuilder().addOps(watch).build(),
                        "mine"))
                .contains("mine");
        assertThat(call(
                        own,
                        StarlingGrpc.getExportMethod(),
                        ExportRequest.newBuilder().setAllSpaces(true).build(),
                        "Status{"))
                .contains("mine", "code=OK");
        assertThat(call(own, StarlingGrpc.getQueryMethod(), SpacePrefix.query(2, NEAREST), ""))
                .contains("INVALID_ARGUMENT");
        for (MethodDescriptor<?, ?> method : StarlingGrpc.getServiceDescriptor().getMethods()) {
            if (!visited.contains(method.getBareMethodName())) {
                assertThat(call(own, method, StatusRequest.getDefaultInstance(), ""))
                        .as(method.getBareMethodName())
                        .contains("PERMISSION_DENIED");
            }
        }
    }

    /** Returns the id of a stream that it leaves open. */
    private String fill(String space) throws Exception {
        String token = token(space);
        call(
                token,
                "POST /v1/write",
                IntStream.range(0, SECRET_COUNT)
                                .mapToObj(id -> report(id < 50 ? "" + id : "secret-" + id, 5, "secret-tag"))
                                .collect(Collectors.joining())
                        + "{'op':'mark','id':'42','key':'k','add':['claimed'],'holder':'secret-holder'}");
        var map = HttpRequest.BodyPublishers.ofByteArray(
                ByteString.copyFrom(Town.ofCars(1).map.file()).toByteArray());
        for (String name : List.of("m", "secret-map")) {
            var put = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + served.port + "/v1/maps/" + name))
                    .version(HttpClient.Version.HTTP_1_1)
                    .PUT(map);
            assertThat(statusOf(put.copy().header("Authorization", "Bearer plain-0123456789ab")))
                    .isEqualTo(403);
            assertThat(statusOf(put.header("Authorization", "Bearer " + token))).isEqualTo(200);
        }
        call(token, "POST /v1/fences", fence("f", 5) + fence("g", 5) + fence("secret-fence", 5));
        assertThat(call(token, "GET /v1/fences/secret-fence/members", "")).contains("secret-776");
        for (String name : List.of("w", "secret-forwarder")) {
            assertThat(call(token, "POST /v1/forwarders", "{'name':'" + name + "','channel':'c','version':1}"))
                    .contains("applied");
        }
        for (String name : List.of("s", "secret-source")) {
            String snapshot =
                    call(token, "POST /v1/sources", "{'source':'" + name + "'}").substring("200 {".length());
            assertThat(call(token, "POST /v1/sources", "{'source':'" + name + "'," + snapshot))
                    .startsWith("200");
        }
        String stream =
                Served.openWebSocket(sockets.register(served.connect()), "Authorization: Bearer " + token + "\r\n");
        call(token, "POST /v1/watch/" + stream, "{'op':'watch','query':'secret-watch'," + CIRCLE + ",'count':true}");
        return stream;
    }

    private static int statusOf(HttpRequest.Builder request) throws Exception {
        return HttpClient.newHttpClient()
                .send(request.build(), HttpResponse.BodyHandlers.discarding())
                .statusCode();
    }

    private List<String> contents(List<String> spaces) throws Exception {
        List<String> all = new ArrayList<>();
        var recall = VouchRequest.newBuilder()
                .addWatermarks(Watermark.newBuilder().setSource("s").setRecall(true))
                .build();
        for (String space : spaces) {
            all.add(call(space, StarlingGrpc.getExportMethod(), ExportRequest.getDefaultInstance(), "Status{"));
            all.add(call(
                    space, StarlingGrpc.getListForwardersMethod(), ListForwardersRequest.getDefaultInstance(), ""));
            all.add(call(space, StarlingGrpc.getVouchMethod(), recall, ""));
        }
        all.replaceAll(text -> text.replaceAll("(?m)^snapshot: \\d+", ""));
        return all;
    }

    private static List<String> allPaths() throws IOException {
        return Files.readAllLines(Path.of("../docs/openapi.yaml")).stream()
                .filter(line -> line.matches("  /.+:"))
                .map(line -> line.strip().replaceAll("\\{\\w+}|:", ""))
                .toList();
    }

    private String call(String token, String request, String body) throws Exception {
        return call(token, request, body, "\"progress\"");
    }

    /** Returns the status and the reply, up to its end or the first line with this text. */
    private String call(String token, String request, String body, String last) throws Exception {
        String path = request.substring(request.indexOf(' ') + 1);
        visited.add(
                path.replaceFirst("\\?.*", "").replaceFirst("(objects|fences|watch|watches|spaces|maps)/[^/]+", "$1/"));
        var response = served.send(
                request.substring(0, request.indexOf(' ')),
                path,
                body.replace('\'', '"'),
                "Authorization",
                "Bearer " + token);
        var text = new StringBuilder(response.statusCode() + " ");
        try (var lines = new BufferedReader(new InputStreamReader(response.body(), StandardCharsets.UTF_8))) {
            for (String line = lines.readLine();
                    line != null;
                    line = line.contains(last) || line.contains("error") ? null : lines.readLine()) {
                text.append(line).append('\n');
            }
        }
        heard.append(text);
        return text.toString();
    }

    /** Returns the replies up to the first with this text, or up to the call's status. */
    @SuppressWarnings("unchecked")
    private String call(String space, MethodDescriptor<?, ?> method, Message request, String last)
            throws InterruptedException {
        visited.add(method.getBareMethodName());
        var replies = new LinkedBlockingQueue<Object>();
        var headers = new Metadata();
        headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token(space));
        var call = channel.newCall((MethodDescriptor<Object, Object>) method, CallOptions.DEFAULT);
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onMessage(Object reply) {
                        replies.add(reply);
                    }

                    @Override
                    public void onClose(Status status, Metadata trailers) {
                        replies.add(status);
                    }
                },
                headers);
        call.request(Integer.MAX_VALUE);
        call.sendMessage(request);
        var text = new StringBuilder();
        Object reply;
        do {
            reply = replies.take();
            text.append(reply);
        } while (!(reply instanceof Status) && !reply.toString().contains(last));
        call.cancel("enough", null);
        heard.append(text);
        return text.toString();
    }

    private static String token(String space) {
        return "0123456789abcdef-" + space;
    }

    private static String report(String id, int seq, String tag) {
        return "{'op':'update','id':'%s','seq':%d,'lon':13,'lat':52,'tags':['%s']}\n".formatted(id, seq, tag);
    }

    private static String fence(String name, int version) {
        return "{'op':'put','fence':'%s','version':%d,'channel':'c',%s}\n".formatted(name, version, CIRCLE);
    }
}
