package io.starling.verify.drive;

import com.fasterxml.jackson.databind.JsonNode;
import io.grpc.stub.StreamObserver;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import io.starling.api.v1.WatchFrame;
import io.starling.api.v1.WatchRequest;
import java.net.http.WebSocket;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A stream of standing queries over a WebSocket, each of whose lines is heard as the frame that says the same. */
@SuppressWarnings("FutureReturnValueIgnored") // A failure ends the stream.
final class SocketWatch implements GatewayWatch.Link, WebSocket.Listener {
    private final Loop loop;
    private final StreamObserver<WatchFrame> frames;
    private final StringBuilder message = new StringBuilder();

    /** Numbers for the names of queries, and keys for ids. */
    private final Map<String, Integer> numbers = new HashMap<>();

    private final CompletableFuture<WebSocket> opened;
    private CompletableFuture<WebSocket> sent;

    SocketWatch(Gateway gateway, StreamObserver<WatchFrame> frames) {
        this.loop = gateway.loop;
        this.frames = frames;
        opened = gateway.openWebSocket(this);
        sent = opened;
    }

    @Override
    public void send(WatchRequest request) {
        String lines = request.getOpsList().stream().map(JsonForms::line).collect(Collectors.joining());
        sent = sent.thenCompose(socket -> socket.sendText(lines, true));
        sent.exceptionally(failure -> {
            loop.execute(() -> frames.onError(failure));
            return null;
        });
    }

    @Override
    public void cancel() {
        opened.thenAccept(WebSocket::abort);
    }

    @Override
    public @Nullable CompletionStage<?> onText(WebSocket socket, CharSequence text, boolean last) {
        message.append(text);
        if (last) {
            String line = message.toString();
            message.setLength(0);
            loop.execute(() -> onLine(JsonForms.parse(line)));
        }
        socket.request(1);
        return null;
    }

    @Override
    public @Nullable CompletionStage<?> onClose(WebSocket socket, int code, String reason) {
        loop.execute(frames::onCompleted);
        return null;
    }

    @Override
    public void onError(WebSocket socket, Throwable failure) {
        loop.execute(() -> frames.onError(failure));
    }

    private void onLine(JsonNode line) {
        var frame = WatchFrame.newBuilder();
        if (line.has("progress")) {
            var progress = frame.getProgressBuilder()
                    .setSnapshot(line.get("progress").asLong())
                    .setStale(line.get("stale").asBoolean())
                    .setPong(line.path("pong").asLong());
            line.get("except").forEach(name -> progress.addExcept(number(name)));
        } else if (line.has("snapshot")) {
            frame.setSnapshot(line.get("snapshot").asLong())
                    .setStale(line.get("stale").asBoolean())
                    .addResultsBuilder()
                    .setNumber(number(line.get("query")))
                    .setChange(change(line));
        } else if (line.has("query")) {
            frame.addReceiptsBuilder()
                    .setName(line.get("query").asText())
                    .setVersion(line.path("version").asLong())
                    .setError(line.path("error").asText())
                    .setNoRoom(line.path("noRoom").asBoolean())
                    .setNumber(number(line.get("query")));
        } else {
            return; // The stream's id, or word of its end.
        }
        frames.onNext(frame.build());
    }

    private Change.Builder change(JsonNode line) {
        if (line.has("count")) {
            return Change.newBuilder().setReset(true).setCount(line.get("count").asInt());
        }
        var change = Change.newBuilder().setReset(line.has("objects"));
        change.setMap(line.path("map").asText()).setOffRoad(line.path("offRoad").asBoolean());
        line.path(change.getReset() ? "objects" : "entered").forEach(object -> change.addEntered(member(object)));
        line.path("moved").forEach(object -> change.addMoved(member(object)));
        line.path("left").forEach(id -> change.addLeft(number(id)));
        return change;
    }

    private Member.Builder member(JsonNode object) {
        return JsonForms.member(object).setKey(number(object.get("id")));
    }

    private int number(JsonNode name) {
        return numbers.computeIfAbsent(name.asText(), unused -> numbers.size());
    }
}
