package io.starling.client;

import io.grpc.Status;
import io.starling.api.v1.RetireRequest;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.VouchReply;
import io.starling.api.v1.VouchRequest;
import io.starling.api.v1.Watermark;
import io.starling.client.internal.gateways.Calls;
import io.starling.client.internal.gateways.Directory;
import io.starling.client.internal.sources.SourceLinks;
import io.starling.client.internal.transport.Failure;
import io.starling.client.internal.transport.Loop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * For programs that take live writes from a queue. Such a queue is a source, and everybody's results are stale while it
 * is not known to be read up to 500 ms ago. That also holds once its reader has stopped, until it is ended or retired.
 * Any thread may call.
 */
public final class Sources {
    private static final long VOUCH_EVERY_NANOS = 20 * Loop.MILLI;
    private static final int MOST_TRIES_TO_END = 5;

    private final Loop loop;
    private final Directory directory;
    private final Calls calls;
    private final SourceLinks links;
    private final BookmarkSaves saves = new BookmarkSaves(this::sendBookmarks);
    private final List<Reporter> reporters = new ArrayList<>();

    private record Reporter(Supplier<List<SourceLag>> lags, Set<String> ended) {}

    Sources(Loop loop, Directory directory, Calls calls) {
        this.loop = loop;
        this.directory = directory;
        this.calls = calls;
        links = new SourceLinks(loop, directory, this::lags);
    }

    /**
     * Registers the sources that the supplier names, and keeps the cluster told of their lags until the client is closed.
     * It is asked fifty times a second, on the client's thread, and must not block.
     */
    public void report(Supplier<List<SourceLag>> lags) {
        Runnable add = () -> {
            reporters.add(new Reporter(lags, new HashSet<>()));
            if (reporters.size() == 1) {
                directory.whenSurveyed(() -> loop.startTicking(VOUCH_EVERY_NANOS, links::tick));
            }
        };
        if (!loop.execute(add)) {
            throw Failure.closed();
        }
    }

    /** Stops reporting a source whose queue is finished, and retires it. A token that may write will do. */
    public CompletableFuture<Void> end(String source) {
        loop.execute(() -> reporters.forEach(reporter -> reporter.ended.add(source)));
        return say(Watermark.newBuilder().setSource(source))
                .thenCompose(reply -> end(source, reply.getSnapshot(), MOST_TRIES_TO_END))
                .thenAccept(Sources::check);
    }

    /**
     * Retires a source whose reader has stopped for good, with the admin role. One that still runs registers it again.
     *
     * @return whether it was registered
     */
    public CompletableFuture<Boolean> retire(String source) {
        return Seen.read(calls)
                .thenCompose(seen -> calls.call(
                        StarlingGrpc.getRetireSourceMethod(),
                        RetireRequest.newBuilder()
                                .setSource(source)
                                .setSeen(seen)
                                .build(),
                        replies -> replies.get(0).getRetired()));
    }

    /**
     * Has the cluster keep up to 64 bytes for each of up to 3,000 parts, such as how far it has been read. This client's calls
     * for one source apply in their order. Those that overlap may be sent as one, and then succeed or fail together.
     */
    public CompletableFuture<Void> saveBookmarks(String source, Map<Integer, String> byPart) {
        return saves.add(Objects.requireNonNull(source), Map.copyOf(byPart));
    }

    private CompletableFuture<Void> sendBookmarks(String source, Map<Integer, String> byPart) {
        int parts = byPart.isEmpty() ? 0 : Collections.max(byPart.keySet()) + 1;
        var word = Watermark.newBuilder().setSource(source).setParts(parts).putAllBookmarks(byPart);
        return Seen.read(calls).thenCompose(seen -> say(word.setSeen(seen))).thenAccept(Sources::check);
    }

    /** By part, what was saved. A retired source keeps its bookmarks until others need the room. */
    public CompletableFuture<Map<Integer, String>> bookmarks(String source) {
        return say(Watermark.newBuilder().setSource(source).setRecall(true)).thenApply(VouchReply::getBookmarksMap);
    }

    /** Another process of the source may have registered it anew since that snapshot. */
    private CompletableFuture<VouchReply> end(String source, long snapshot, int tries) {
        return say(Watermark.newBuilder()
                        .setSource(source)
                        .setSnapshot(snapshot)
                        .setEnd(true))
                .thenCompose(reply -> reply.getError().isEmpty() || tries == 1
                        ? CompletableFuture.completedFuture(reply)
                        : end(source, reply.getSnapshot(), tries - 1));
    }

    void close() {
        reporters.clear();
        links.close();
    }

    private List<SourceLag> lags() {
        List<SourceLag> all = new ArrayList<>();
        if (directory.conflict() == null) {
            for (Reporter reporter : reporters) {
                Loop.guarded(() -> reporter.lags.get().stream()
                        .filter(lag -> !reporter.ended.contains(lag.source()))
                        .forEach(all::add));
            }
        }
        return all;
    }

    private CompletableFuture<VouchReply> say(Watermark.Builder word) {
        var request = VouchRequest.newBuilder().addWatermarks(word).build();
        return calls.call(StarlingGrpc.getVouchMethod(), request, replies -> replies.get(0));
    }

    private static void check(VouchReply reply) {
        if (!reply.getError().isEmpty()) {
            throw new StarlingException(Status.Code.FAILED_PRECONDITION, reply.getError());
        }
    }
}
