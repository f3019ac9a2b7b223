package io.starling.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.starling.api.v1.Area;
import io.starling.api.v1.ExportRequest;
import io.starling.api.v1.Forget;
import io.starling.api.v1.GetRequest;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Polygon;
import io.starling.api.v1.Query;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.Ring;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Tags;
import io.starling.api.v1.Watch;
import io.starling.api.v1.WatchOp;
import io.starling.api.v1.WatchRequest;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteDetail;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Writes;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Both interfaces in front of a real node. Each test keeps to its own part of the globe. */
@Timeout(Served.PATIENCE_SECONDS)
class RealNodeTest {
    private static final Pattern EXAMPLE =
            Pattern.compile("(?m)^\\$ curl (?:-N )?localhost:\\d+(\\S+)(?: --data-binary '([^']*)')?\n((?:\\{.*\n)*)"
                    + "|^# The stream goes on:\n((?:\\{.*\n)+)");

    private static OneNode node;
    private static Served served;

    @BeforeAll
    @Timeout(Served.PATIENCE_SECONDS)
    static void start(@TempDir Path data) throws Exception {
        node = new OneNode(data);
        served = new Served(node.ports);
    }

    @AfterAll
    static void stop() throws Exception {
        served.close();
        node.close();
    }

    @Test
    void theReferencesExamplesGiveWhatItShows() throws Exception {
        String reference = Files.readString(Path.of("../docs/api.md"));
        Served.Watcher stream = null;
        int commands = 0;
        for (Matcher example = EXAMPLE.matcher(reference); example.find(); ) {
            String path = example.group(1);
            String body = example.group(2);
            commands += path == null ? 0 : 1;
            if (path == null) {
                expectOn(stream, example.group(4));
            } else if (path.equals("/v1/watch")) {
                stream = served.watch(body);
                expectOn(stream, example.group(3).replaceFirst("\\{\"stream\".*\n", ""));
            } else {
                path = path.startsWith("/v1/watch/") ? "/v1/watch/" + stream.id : path;
                var response = body == null ? served.get(path) : served.post(path, body);
                assertThat(timeless(response.body())).as(example.group()).isEqualTo(timeless(example.group(3)));
            }
        }
        stream.close();
        assertThat(commands)
                .isEqualTo(
                        reference.lines().filter(line -> line.startsWith("$ ")).count());
    }

    @Test
    void aWriteThatComesAfterItsDeadlineIsRefusedWithTheTimeForItsRetry() throws Exception {
        String report = "{\"op\":\"update\",\"id\":\"stamped\",\"seq\":1,\"lon\":-120,\"lat\":-61}";
        String path = "/v1/write?live=false"; // So that the other tests' results stay fresh.
        long sent = served.get("/readyz")
                        .headers()
                        .firstValueAsLong("Starling-Time")
                        .orElseThrow()
                - 60_000;

        var late = served.post(
                path,
                report,
                "Starling-Sent",
                "" + sent,
                "Starling-Deadline",
                "" + (sent + 1000),
                "Starling-May-Repeat",
                "false");
        long now = late.headers().firstValueAsLong("Starling-Time").orElseThrow();
        var retry = served.post(path, report, "Starling-Sent", "" + now, "Starling-Deadline", "" + (now + 600_000));

        assertThat(late.body()).contains("\"refused\"", "deadline");
        assertThat(retry.body()).contains("\"applied\"");
        assertThat(served.post(path, report, "Starling-Sent", "soon").body()).contains("whole milliseconds");
    }

    @Test
    void aReplyGrantsCreditAndARequestSaysHowLongItWaitedForThat() throws Exception {
        String report = "{\"op\":\"update\",\"id\":\"kept\",\"seq\":1,\"lon\":-120,\"lat\":-62}";
        String path = "/v1/write?live=false";

        var reply = served.post(path, report, "Starling-Held", "700");

        assertThat(reply.body()).contains("\"applied\"");
        assertThat(reply.headers().firstValueAsLong("Starling-Credit").orElse(0))
                .isGreaterThanOrEqualTo(250);
        assertThat(served.post(path, report, "Starling-Held", "-1").body()).contains("whole milliseconds");
    }

    @Test
    void aChangeOfOnlyAValueEntersMovesAndLeaves() throws Exception {
        String report =
                "{\"op\":\"update\",\"id\":\"cab\",\"seq\":%d,\"lon\":99,\"lat\":-9,\"fields\":{\"battery\":%s}}";
        String mark = "{\"fields\":{\"battery\":%s},\"op\":\"mark\",\"id\":\"cab\",\"key\":\"%1$s\"}";
        try (var watch = served.watch(
                "{\"op\":\"watch\",\"query\":\"q\",\"changes\":true,\"include\":[\"fields\"],"
                        + "\"nearest\":{\"lon\":99,\"lat\":-9,\"k\":1,\"maxMeters\":9},\"filter\":{\"where\":{\"battery\":{\"min\":0.3}}}}")) {
            assertThat(watch.news()).contains("accepted");
            assertThat(watch.news()).endsWith("\"objects\":[]}");
            served.post("/v1/write", report.formatted(1, "0.29999999999999993"));
            served.post("/v1/write", report.formatted(2, "0.3"));
            assertThat(watch.news()).contains("\"entered\":[{\"id\":\"cab\",\"seq\":2", "\"fields\":{\"battery\":0.3}");
            served.post("/v1/write", report.formatted(3, "0.30000000000000004"));
            assertThat(watch.news()).contains("\"moved\":[{", "\"fields\":{\"battery\":0.30000000000000004}");
            served.post("/v1/write", mark.formatted("-1e300"));
            assertThat(watch.news()).contains("\"left\":[\"cab\"]");
            assertThat(served.get("/v1/objects/cab").body())
                    .contains("\"fields\":{\"battery\":-1.0E300},\"markFields\":[\"battery\"]");
            served.post("/v1/write", mark.formatted("null"));
            assertThat(watch.news()).contains("\"entered\":[{\"id\":\"cab\",\"seq\":3");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            write | "fields":{"a":"1"}                           | fields.a must be a number
            write | "fields":{"a":null}                          | fields.a must be a number
            write | "fields":{"a":1e999}                         | fields.a is too large
            write | "fields":{"a":1,"a":2}                       | fields.a is given twice
            write | "fields":{"":1}                              | each name in fields must have 1 to 64 bytes
            query | "filter":{"where":{"a":{"min":2,"max":1}}}   | where.a is empty
            query | "filter":{"where":{"a":{"above":2}}}         | filter.where.a.above
            query | "filter":{"where":{"a":2}}                   | filter.where.a must be an object
            query | "include":["tags"]                           | include may have fields, speed and heading
            """)
    void anErrorNamesTheField(String call, String part, String error) throws Exception {
        String rest = call.equals("write")
                ? "\"op\":\"update\",\"id\":\"bad\",\"seq\":1,\"lon\":0,\"lat\":0"
                : "\"ids\":[\"bad\"]";
        assertThat(served.post("/v1/" + call, "{" + rest + "," + part + "}").body())
                .contains(error);
    }

    @Test
    void aCountIsToldWhenItChangesAndAnIdIsFollowedAnywhere() throws Exception {
        String report = "{\"op\":\"update\",\"id\":\"followed\",\"seq\":%d,\"lon\":%s,\"lat\":-33}";
        String watch = "{\"op\":\"watch\",\"query\":\"q\",%s}";
        try (var counted = served.watch(
                        watch.formatted("\"count\":true,\"circle\":{\"lon\":70,\"lat\":-33,\"meters\":500}"));
                var followed = served.watch(watch.formatted("\"ids\":[\"followed\"],\"changes\":true"))) {
            assertThat(List.of(counted.news(), followed.news())).allMatch(line -> line.contains("accepted"));
            assertThat(counted.news()).endsWith("\"count\":0}");
            assertThat(followed.news()).endsWith("\"objects\":[]}");
            served.post("/v1/write", report.formatted(1, "70"));
            assertThat(counted.news()).endsWith("\"count\":1}");
            assertThat(followed.news())
                    .contains("\"entered\":[{\"id\":\"followed\"")
                    .doesNotContain("meters");
            served.post("/v1/write", report.formatted(2, "70.001"));
            assertThat(followed.news()).contains("\"moved\":[{\"id\":\"followed\",\"seq\":2");
            served.post("/v1/write", report.formatted(3, "-110"));
            assertThat(followed.news()).contains("\"lon\":-110.0");
            assertThat(counted.news()).endsWith("\"count\":0}");
        }
    }

    @Test
    void aClaimBelongsToItsHolder() throws Exception {
        String mark = "{'op':'mark','id':'held','holder':";
        String body = String.join(
                "\n",
                "{'op':'update','id':'held','seq':1,'lon':-20,'lat':-70}",
                mark + "'a','add':['claimed'],'key':'a','ttlSeconds':60}",
                mark + "'b','add':['claimed'],'key':'b'}",
                mark + "'b','drop':['claimed'],'key':'b'}",
                mark + "'a','renew':true,'ttlSeconds':600}",
                mark + "'a','add':['more']}",
                mark + "'','drop':['claimed'],'key':'c'}",
                mark + "'a','drop':['claimed']}");
        List<String> lines =
                served.post("/v1/write", body.replace('\'', '"')).body().lines().toList();

        long snapshot = Long.parseLong(lines.get(0).replaceAll("\\D", ""));
        assertThat(lines.get(1)).endsWith("\"expires\":" + (snapshot + 60_000_000) + "}");
        assertThat(lines.get(2)).contains("conflict").endsWith("\"reason\":\"holder\"}");
        assertThat(lines.get(3)).contains("applied");
        assertThat(lines.get(4)).endsWith("\"expires\":" + (snapshot + 600_000_000) + "}");
        assertThat(lines.get(5)).contains("invalid", "key is missing");
        assertThat(lines.get(6)).contains("invalid", "holder");
        assertThat(lines.get(7)).contains("invalid", "key is missing");
        assertThat(served.get("/v1/objects/held").body()).contains("\"markHolders\":{\"claimed\":\"a\"}");
    }

    @Test
    void aMalformedEntryOfAGrpcRequestFailsAlone() throws Exception {
        ByteString good = Write.newBuilder()
                .setId("whole")
                .setSeq(1)
                .setLon(-60)
                .setLat(-60)
                .build()
                .toByteString();
        var entries = UnknownFieldSet.Field.newBuilder()
                .addLengthDelimited(good.substring(0, good.size() - 1))
                .addLengthDelimited(good.concat(ByteString.fromHex("1201ff"))) // An id that is no UTF-8.
                .addLengthDelimited(good.concat(ByteString.fromHex("2801"))) // lon as a varint.
                .addLengthDelimited(good.concat(ByteString.fromHex("52020a05"))) // A tag that passes its field's end.
                .addLengthDelimited(good);
        var call = StarlingGrpc.newBlockingV2Stub(served.grpc()).write();
        call.write(requestOf(entries));
        WriteReply reply = call.read();
        assertThat(reply.getOutcomesList().subList(0, 4)).containsOnly(Outcome.INVALID);
        assertThat(reply.getOutcomes(4)).isEqualTo(Outcome.APPLIED);
        assertThat(reply.getDetailsList()).extracting(WriteDetail::getIndex).containsExactly(0, 1, 2, 3);
        assertThat(reply.getDetails(0).getError()).contains("no valid Write", "middle of a field");

        call.write(requestOf(UnknownFieldSet.Field.newBuilder().addGroup(UnknownFieldSet.getDefaultInstance())));
        assertThatThrownBy(call::read).hasMessageContainingAll("INVALID_ARGUMENT", "no valid WriteRequest");
    }

    @Test
    void aMalformedWriteFailsAloneInACompressedBatch() throws Exception {
        ByteString good = Write.newBuilder()
                .setId("zipped")
                .setSeq(1)
                .setLon(-71)
                .setLat(-71)
                .build()
                .toByteString();
        var call = StarlingGrpc.newBlockingV2Stub(served.grpc())
                .withCompression("gzip")
                .write();

        call.write(requestOf(UnknownFieldSet.Field.newBuilder()
                .addLengthDelimited(good.substring(0, good.size() - 1))
                .addLengthDelimited(good)));

        assertThat(call.read().getOutcomesList()).containsExactly(Outcome.INVALID, Outcome.APPLIED);
    }

    @Test
    void aTagOfTheWrongTypeIsInvalid() throws Exception {
        var tags = Tags.newBuilder().setUnknownFields(number(Tags.VALUES_FIELD_NUMBER));
        var call = StarlingGrpc.newBlockingV2Stub(served.grpc()).write();

        call.write(WriteRequest.newBuilder()
                .addWrites(Write.newBuilder()
                        .setId("lax")
                        .setSeq(1)
                        .setLon(-70)
                        .setLat(-70)
                        .setTags(tags))
                .build());

        assertThat(call.read().getOutcomesList()).containsExactly(Outcome.INVALID);
    }

    @Test
    void aWatchWithAnUnknownFieldOrTooHighAVersionIsRejected() throws Exception {
        var ring = Ring.newBuilder().addAllLonLat(List.of(-70.0, -70.0, -69.0, -70.0, -70.0, -69.0, -70.0, -70.0));
        var polygon = Polygon.newBuilder().addRings(ring);
        List<Watch.Builder> watches = List.of(
                watchOf(polygon).setUnknownFields(number(99)),
                watchOf(polygon).setVersion(-1),
                watchOf(polygon.clone().setUnknownFields(number(99))),
                watchOf(Polygon.newBuilder().addRings(ring.clone().setUnknownFields(number(1)))),
                watchOf(polygon));
        var call = StarlingGrpc.newBlockingV2Stub(served.grpc()).watch();
        List<Receipt> receipts = new ArrayList<>();

        for (Watch.Builder watch : watches) {
            call.write(WatchRequest.newBuilder()
                    .addOps(WatchOp.newBuilder().setWatch(watch))
                    .build());
        }
        while (receipts.size() < watches.size()) {
            receipts.addAll(call.read().getReceiptsList());
        }

        assertThat(receipts)
                .map(receipt -> receipt.getError().isEmpty())
                .containsExactly(false, false, false, false, true);
        call.cancel("done", null);
    }

    @Test
    void anUnknownFieldOutsideAnyEntryFailsItsCall() throws Exception {
        var stub = StarlingGrpc.newBlockingV2Stub(served.grpc());
        var write = stub.write();
        write.write(WriteRequest.newBuilder().setUnknownFields(number(99)).build());

        assertThatThrownBy(write::read).hasMessageContainingAll("INVALID_ARGUMENT", "99");
        assertThatThrownBy(() -> stub.get(GetRequest.newBuilder()
                        .setId("lax")
                        .setUnknownFields(number(99))
                        .build()))
                .hasMessageContainingAll("INVALID_ARGUMENT", "99");
        var watch = stub.watch();
        watch.write(WatchRequest.newBuilder()
                .addOps(WatchOp.newBuilder().setUnknownFields(number(99)))
                .build());
        assertThatThrownBy(() -> {
                    while (watch.read() != null) {}
                })
                .hasMessageContainingAll("INVALID_ARGUMENT", "99");
    }

    private static Watch.Builder watchOf(Polygon.Builder polygon) {
        return Watch.newBuilder()
                .setName("q")
                .setQuery(Query.newBuilder().setWithin(Area.newBuilder().addPolygons(polygon)));
    }

    private static UnknownFieldSet number(int field) {
        return UnknownFieldSet.newBuilder()
                .addField(field, UnknownFieldSet.Field.newBuilder().addVarint(7).build())
                .build();
    }

    @Test
    void anAdminsOpIsInvalidForOthersWhereverItStandsInItsWrite() throws Exception {
        ByteString forget = Write.newBuilder()
                .setForget(Forget.newBuilder().setGoneSeconds(60))
                .build()
                .toByteString()
                .concat(Write.newBuilder().setOp(Write.Op.FORGET).build().toByteString());
        var writes = Writes.of(requestOf(UnknownFieldSet.Field.newBuilder().addLengthDelimited(forget)));
        assertThat(writes.restrict()).isFalse();
        var reply = new CompletableFuture<ByteString>();
        node.ports.writes().write(writes, Arrival.live(node.ports.writes().nanos()), reply::complete);
        assertThat(WriteReply.parseFrom(reply.get()).getDetails(0).getError()).contains("the role admin");
    }

    private static WriteRequest requestOf(UnknownFieldSet.Field.Builder entries) {
        var fields = UnknownFieldSet.newBuilder().addField(WriteRequest.WRITES_FIELD_NUMBER, entries.build());
        return WriteRequest.newBuilder().setUnknownFields(fields.build()).build();
    }

    /** The reference leaves most progress lines out. */
    private static void expectOn(Served.Watcher stream, String lines) throws Exception {
        for (String wanted : lines.lines().toList()) {
            if (wanted.startsWith("{\"progress\"")) {
                while (!timeless(stream.line()).equals(timeless(wanted))) {}
            } else {
                assertThat(timeless(stream.news())).isEqualTo(timeless(wanted));
            }
        }
    }

    /** On a busy machine a result may rightly be stale, so that is masked with the times. */
    private static String timeless(String lines) {
        return lines.replaceAll("\"(snapshot|progress|ageMs|expires|stale)\":\\w+", "$1");
    }

    private static List<String> all(String field, String json) {
        return Pattern.compile("\"" + field + "\":\"([^\"]*)\"")
                .matcher(json)
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    /** Takes JSON with single quotes, and returns the outcomes. */
    private static List<String> write(String... lines) throws Exception {
        return all(
                "outcome",
                served.post("/v1/write", String.join("\n", lines).replace('\'', '"'))
                        .body());
    }

    private static String at(String id, int seq, double lon, double lat, String more) {
        return "{'op':'update','id':'" + id + "','seq':" + seq + ",'lon':" + lon + ",'lat':" + lat + more + "}";
    }

    /** Asks once and as a standing query, which must agree. */
    private static List<String> ask(String fields) throws Exception {
        String json = fields.replace('\'', '"');
        List<String> once = all("id", served.post("/v1/query", "{" + json + "}").body());
        try (var stream = served.watch("{\"op\":\"watch\",\"query\":\"q\"," + json + "}")) {
            assertThat(stream.news()).contains("accepted");
            List<String> standing = all("id", stream.news());
            assertThat(standing).containsExactlyInAnyOrderElementsOf(once);
            assertThat(!json.contains("nearest") || standing.equals(once)).isTrue();
        }
        return once;
    }

    @Test
    void nearestRanksByMetresAcrossTheMeridianThenByIdBytesAndFiltersFirst() throws Exception {
        write(
                at("east", 1, -179.9995, 70, ",'tags':['van']"),
                at("north", 1, 179.9995, 70.0006, ",'tags':['van']"),
                at("\uff5e", 1, 179.9995, 70.0001, ""),
                at("\ud83d\ude95", 1, 179.9995, 70.0001, ""));
        String nearest = "'nearest':{'lon':179.9995,'lat':70,'maxMeters':500,'k':";
        assertThat(ask(nearest + "3}")).containsExactly("\uff5e", "\ud83d\ude95", "east");
        assertThat(ask(nearest + "1},'filter':{'any':['van']},'exclude':['east']"))
                .containsExactly("north");
    }

    @Test
    void anAreaHoldsItsBoundaryButNotItsHole() throws Exception {
        write(at("edge", 1, 40, 11, ""), at("hole", 1, 42, 12, ""), at("rim", 1, 41, 12, ""), at("out", 1, 45, 12, ""));
        assertThat(ask("'within':{'geometry':{'coordinates':[[[40,10],[40,14],[44,14],[44,10],[40,10]],"
                        + "[[41,11],[43,11],[43,13],[41,13],[41,11]]],'type':'Polygon'},'type':'Feature'}"))
                .containsExactlyInAnyOrder("edge", "rim");
    }

    @Test
    void lateAndBadLinesChangeNothingAndFailAlone() throws Exception {
        assertThat(write(
                        at("late", 5, -60, -30, ""),
                        at("late", 4, -61, -30, ""),
                        at("late", 6, -30, -120, ""),
                        "{'op':'update','id':'late','seq':7,",
                        at("late", 5, -60, -30, ""),
                        "{'op':'remove','id':'gone','seq':9}",
                        at("gone", 8, -60, -30, "")))
                .containsExactly("applied", "superseded", "invalid", "invalid", "duplicate", "applied", "superseded");
        assertThat(ask("'circle':{'lon':-60,'lat':-30,'meters':1}")).containsExactly("late");
    }

    @Test
    void anObjectExpiresAndAnotherIsSeenAhead() throws Exception {
        write(at("brief", 1, 100, 0, ",'ttlSeconds':0.2"), at("coming", 1, 100.009, 0, ",'speed':20,'heading':270"));
        while (served.get("/v1/objects/brief").statusCode() == 200) {
            Thread.sleep(20);
        }
        assertThat(ask("'circle':{'lon':100,'lat':0,'meters':50}")).isEmpty();
        assertThat(ask("'circle':{'lon':100,'lat':0,'meters':50},'aheadSeconds':50"))
                .containsExactly("coming");
    }

    @Test
    void aReportThatHasExpiredSaysSoInJsonAndInABriefReply() throws Exception {
        long anHourAgo = System.currentTimeMillis() - 3_600_000;
        String line = at("expired", 1, -101, 40, ",'ttlSeconds':1,'fixTime':" + anHourAgo);
        assertThat(served.post("/v1/write", line.replace('\'', '"')).body())
                .contains("\"outcome\":\"applied\"", "\"expired\":true");

        var call = StarlingGrpc.newBlockingV2Stub(served.grpc()).write();
        var report = Write.newBuilder().setId("expired").setSeq(2).setLon(-101).setLat(40);
        call.write(WriteRequest.newBuilder()
                .setBriefReply(true)
                .addWrites(report.setTtlSeconds(1).setFixTime(anHourAgo))
                .build());
        call.halfClose();
        assertThat(call.read().getDetails(0).getExpired()).isTrue();
    }

    @Test
    void whatGrpcWritesHttpReadsUnderItsEncodedId() throws Exception {
        String id = "a/b+c é?%";
        var channel = served.grpc();
        var call = StarlingGrpc.newBlockingV2Stub(channel).write();
        call.write(WriteRequest.newBuilder()
                .addWrites(Write.newBuilder().setId(id).setSeq(1).setLon(-100).setLat(40))
                .addWrites(Write.newBuilder()
                        .setId(id)
                        .setSeq(2)
                        .setLon(Double.NaN)
                        .setLat(40))
                .build());
        call.halfClose();
        assertThat(call.read().getOutcomesList()).containsExactly(Outcome.APPLIED, Outcome.INVALID);
        assertThat(call.read()).isNull();
        assertThat(all("id", served.get("/v1/objects/a%2Fb+c%20%C3%A9%3F%25").body()))
                .containsExactly(id);
        assertThat(served.get("/v1/objects/%ff").statusCode()).isEqualTo(400);
        var stub = StarlingGrpc.newBlockingStub(channel);
        StoredObject stored =
                stub.get(GetRequest.newBuilder().setId(id).build()).getObject();
        List<StoredObject> exported = new ArrayList<>();
        stub.export(ExportRequest.getDefaultInstance())
                .forEachRemaining(part -> exported.addAll(part.getObjectsList()));
        assertThat(exported).map(each -> each.toBuilder().clearTies().build()).contains(stored);
    }
}
