package io.starling.verify.drive;

import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.MetadataUtils;
import io.starling.api.CallHeaders;
import io.starling.api.Urls;
import io.starling.api.WriteHeaders;
import io.starling.api.v1.Answer;
import io.starling.api.v1.GetReply;
import io.starling.api.v1.GetRequest;
import io.starling.api.v1.Query;
import io.starling.api.v1.StarlingGrpc;
import io.starling.verify.history.Event;
import io.starling.verify.history.Event.Kind;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/** One gateway, spoken to directly whatever its state, so that no failover hides what it says. */
final class Gateway {
    /** Longer than a usual pause, to hear what a node says when it wakes. */
    static final long PATIENCE_SECONDS = 10;

    final String address;
    final Loop loop;
    final ManagedChannel channel;
    final StarlingGrpc.StarlingStub stub;
    private final Target target;
    private final HttpClient http;
    private final HttpRequest readyz;
    private OptionalLong clockOffsetMillis = OptionalLong.empty();

    Gateway(Loop loop, Target target, HttpClient http, String address) throws IOException {
        this.loop = loop;
        this.address = address;
        this.target = target;
        this.http = http;
        URI origin = Urls.forClient(URI.create((target.tls() ? "https://" : "http://") + address));
        channel = Grpc.newChannelBuilder(origin.getRawAuthority(), target.credentials())
                .executor(loop)
                .disableRetry()
                .build();
        var headers = new Metadata();
        target.headers()
                .forEach((name, value) -> headers.put(Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER), value));
        stub = StarlingGrpc.newStub(channel).withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
        readyz = HttpRequest.newBuilder(origin.resolve("/readyz"))
                .timeout(Duration.ofSeconds(1))
                .build();
    }

    void onTime(long millis) {
        clockOffsetMillis = OptionalLong.of(millis - loop.nowMicros() / 1000);
    }

    /** The clock for stamps, once a reply has told it. */
    OptionalLong time() {
        return clockOffsetMillis.isEmpty()
                ? clockOffsetMillis
                : OptionalLong.of(loop.nowMicros() / 1000 + clockOffsetMillis.getAsLong());
    }

    /** A space that was made again refuses writes without a stamp at first. Elsewhere they go without, which tests more. */
    boolean needsStamps(Failover cluster) {
        return cluster.isMadeAgain(target.headers().getOrDefault(CallHeaders.SPACE.name(), ""));
    }

    void query(Query query, LongConsumer whenAnsweredAt) {
        long sent = loop.nowMicros();
        var answer = Answer.newBuilder();
        withDeadline().query(query, new Replies<Answer>(answer::mergeFrom, status -> {
            record(Event.of(Kind.QUERY, address, sent, loop.nowMicros(), query, answer.build()), status);
            if (status.isOk()) {
                whenAnsweredAt.accept(answer.getSnapshot());
            }
        }));
    }

    void get(String id) {
        long sent = loop.nowMicros();
        var request = GetRequest.newBuilder().setId(id).build();
        var reply = GetReply.newBuilder();
        withDeadline()
                .get(
                        request,
                        new Replies<GetReply>(
                                reply::mergeFrom,
                                status -> record(
                                        Event.of(Kind.GET, address, sent, loop.nowMicros(), request, reply.build()),
                                        status)));
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    void askIfReady() {
        long sent = loop.nowMicros();
        http.sendAsync(readyz, HttpResponse.BodyHandlers.discarding())
                .whenCompleteAsync(
                        (reply, failure) -> {
                            String note = reply == null
                                    ? "no reply"
                                    : reply.statusCode() == 200 ? "" : "HTTP " + reply.statusCode();
                            loop.record(Event.noted(Kind.READY, address, sent, loop.nowMicros(), note));
                        },
                        loop);
    }

    CompletableFuture<WebSocket> openWebSocket(WebSocket.Listener listener) {
        var builder = http.newWebSocketBuilder().connectTimeout(Duration.ofSeconds(PATIENCE_SECONDS));
        target.headers().forEach(builder::header);
        return builder.buildAsync(
                URI.create((target.tls() ? "wss://" : "ws://") + readyz.uri().getRawAuthority() + "/v1/watch"),
                listener);
    }

    /** Blocks, so it is not for the loop. */
    Socket connect(int sendBufferBytes) throws IOException {
        int patienceMs = (int) TimeUnit.SECONDS.toMillis(PATIENCE_SECONDS);
        URI uri = readyz.uri();
        Socket socket = target.tls() ? http.sslContext().getSocketFactory().createSocket() : new Socket(Proxy.NO_PROXY);
        try {
            if (socket instanceof SSLSocket secure) {
                SSLParameters checked = secure.getSSLParameters();
                checked.setEndpointIdentificationAlgorithm("HTTPS");
                secure.setSSLParameters(checked);
            }
            socket.setSendBufferSize(sendBufferBytes);
            socket.setTcpNoDelay(true);
            socket.setSoTimeout(patienceMs);
            socket.connect(new InetSocketAddress(uri.getHost(), uri.getPort()), patienceMs);
            return socket;
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    /** The head of a POST in HTTP/1.0, whose reply is not chunked and ends with the connection. */
    String head(String path, int bodyBytes, boolean mayRepeat, OptionalLong stamp) {
        var common = new StringBuilder();
        stamp.ifPresent(millis -> common.append(WriteHeaders.SENT.name() + ": " + millis + "\r\n"));
        target.headers().forEach((name, value) -> common.append(name + ": " + value + "\r\n"));
        return "POST " + path + " HTTP/1.0\r\nHost: " + address + "\r\n" + common + WriteHeaders.MAY_REPEAT.name()
                + ": " + mayRepeat + "\r\nContent-Length: " + bodyBytes + "\r\n\r\n";
    }

    private void record(Event event, Status status) {
        loop.record(
                status.isOk()
                        ? event
                        : Event.noted(
                                event.kind(),
                                address,
                                event.sent(),
                                event.got(),
                                status.getCode().name()));
    }

    private StarlingGrpc.StarlingStub withDeadline() {
        return stub.withDeadlineAfter(PATIENCE_SECONDS, TimeUnit.SECONDS);
    }
}
