package io.starling.client;

import io.starling.api.v1.Answer;
import io.starling.api.v1.Answered;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.EndWatchReply;
import io.starling.api.v1.EndWatchRequest;
import io.starling.api.v1.ExportRequest;
import io.starling.api.v1.GetReply;
import io.starling.api.v1.GetRequest;
import io.starling.api.v1.ListWatchesRequest;
import io.starling.api.v1.Query;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.StatusRequest;
import io.starling.api.v1.UpgradeRequest;
import io.starling.api.v1.WatchList;
import io.starling.api.v1.Write;
import io.starling.client.internal.gateways.AskLink;
import io.starling.client.internal.gateways.Calls;
import io.starling.client.internal.gateways.Directory;
import io.starling.client.internal.gateways.QueryLists;
import io.starling.client.internal.transport.Failure;
import io.starling.client.internal.transport.Inputs;
import io.starling.client.internal.transport.Loop;
import io.starling.client.internal.transport.Settings;
import io.starling.client.internal.watches.Watchers;
import io.starling.client.internal.writes.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * A connection to a cluster. It finds the gateways, spreads work over them and goes round those that fail. One serves a
 * whole process, and any thread may use it.
 *
 * <pre>{@code
 * try (var starling = StarlingClient.connect("127.0.0.1:9600")) {
 *     starling.write(Writes.update("car-1", 1, 13.4049, 52.5200).build()).join();
 *     starling.watch("rider-7", Queries.nearest(13.4, 52.5, 5).build(), (query, changes) -> show(query.result()));
 * }
 * }</pre>
 *
 * <p>The futures of queries, lookups and administrative calls fail with a {@link StarlingException}.
 */
public final class StarlingClient implements AutoCloseable {
    private final Settings settings;
    private final Loop.Factory loopFactory;
    private final List<Loop> loops = new ArrayList<>();
    private final Loop callLoop;
    private final Directory directory;
    private final Calls calls;
    private final Sources sources;
    private final Writer writer;
    private final Watchers watchers;
    private final AtomicBoolean closed = new AtomicBoolean();

    private StarlingClient(ClientOptions options) {
        settings = options.settings.copy();
        loopFactory = options.loops;
        callLoop = newLoop("calls");
        directory = new Directory(callLoop, settings);
        calls = new Calls(callLoop, directory, settings);
        sources = new Sources(callLoop, directory, calls);
        writer = new Writer(newLoop("writes"), directory, settings);
        watchers = new Watchers(
                this::newLoop, callLoop, directory, settings, writer.own()::floor, writer.own()::voidPingAgeNanos);
        directory.start(this::onClusterId);
        calls.start();
        if (settings.behind != null) {
            writer.start();
        }
        if (!settings.anyStarted.get()) {
            callLoop.await(directory.started(), settings.timeout);
            settings.anyStarted.set(true);
        }
    }

    /** Connects with the default options to one or more gateways, each given as {@code HOST:PORT}. */
    public static StarlingClient connect(String... servers) {
        return connect(ClientOptions.servers(servers));
    }

    /**
     * Connects in the background. To learn whether the cluster answers, call {@link #status}.
     *
     * <p>A process's first client returns once a server has answered or all have been tried, and at the latest after
     * {@link ClientOptions#timeout}. While its code loads, it could tell nobody of a write that waits.
     */
    public static StarlingClient connect(ClientOptions options) {
        return new StarlingClient(options);
    }

    /**
     * Sends a write, in a batch with others, and retries it while it is refused or unknown. Writes to one object apply
     * in the order of these calls. Blocks while {@link ClientOptions#maxPendingBytes} are taken.
     *
     * @return a future that always completes normally, with the outcome
     */
    public CompletableFuture<WriteResult> write(Write write) {
        var result = new CompletableFuture<WriteResult>();
        write(List.of(write), results -> settings.executor.execute(() -> result.complete(results.get(0))));
        return result;
    }

    /**
     * As {@link #write(Write)}, for many writes at little cost. The list is free for reuse on return.
     *
     * @param whenSettled called once, when every write has its outcome; it must not block
     */
    public void write(List<Write> writes, Consumer<WriteResults> whenSettled) {
        var buffer = new WriteBuffer(writes.size());
        writes.forEach(buffer::add);
        write(buffer, whenSettled);
    }

    /** As {@link #write(List, Consumer)}, at the least cost. The buffer is free for reuse on return. */
    public void write(WriteBuffer writes, Consumer<WriteResults> whenSettled) {
        writer.submit(writes.submit(whenSettled, writer.now()));
    }

    /** Answers a query once, from a snapshot with every write that was acknowledged before this call. An answer that took over 500 ms to come is stale. */
    public CompletableFuture<Answer> query(Query query) {
        String fault = Inputs.faultOf(query);
        if (fault != null) {
            return CompletableFuture.failedFuture(Failure.invalid(fault));
        }
        if (AskLink.takes(query)) {
            return calls.ask(query, writer.own()::judge);
        }
        return calls.call(StarlingGrpc.getQueryMethod(), query, StarlingClient::join, writer.own()::judge);
    }

    private static Answer join(List<Answer> parts) {
        if (parts.size() == 1) {
            return parts.get(0);
        }
        var whole = Answer.newBuilder();
        parts.forEach(whole::mergeFrom);
        return whole.build();
    }

    /**
     * Answers up to 10,000 queries at one snapshot, in their order. A bad one has an error in place of its answer.
     */
    public CompletableFuture<List<Answered>> queryAll(List<Query> queries) {
        return QueryLists.ask(calls, queries, writer.own()::judge);
    }

    /** Looks up one object. The reply has none if it is absent. */
    public CompletableFuture<GetReply> get(String id) {
        return get(id, false);
    }

    /** With {@code absent}, the reply has an object that has expired in {@link GetReply#getExpired}. */
    public CompletableFuture<GetReply> get(String id, boolean absent) {
        if (!Inputs.isText(id)) {
            return CompletableFuture.failedFuture(Failure.invalid(Inputs.LONE_SURROGATE));
        }
        var request = GetRequest.newBuilder().setId(id).setAbsent(absent).build();
        return calls.call(StarlingGrpc.getGetMethod(), request, StarlingClient::only);
    }

    /** Starts a standing query. A query of this client with the same name is closed. */
    public StandingQuery watch(String name, Query query, WatchListener listener) {
        return watch(name, query, false, listener);
    }

    /**
     * As {@link #watch(String, Query, WatchListener)}.
     *
     * @param moves whether a circle or an area also follows its members' positions, as a nearest query always does
     */
    public StandingQuery watch(String name, Query query, boolean moves, WatchListener listener) {
        return watchers.watch(name, query, moves, listener);
    }

    /** Up to 500 of the space's standing queries, of all callers, dearest first. This and the next need an admin. */
    public CompletableFuture<WatchList> listWatches(int limit) {
        var request = ListWatchesRequest.newBuilder().setLimit(limit).build();
        return calls.call(StarlingGrpc.getListWatchesMethod(), request, StarlingClient::only);
    }

    /** Ends one by its id in that list. Fails with {@code NOT_FOUND} if it has gone, even by an attempt of this call. */
    public CompletableFuture<EndWatchReply> endWatch(String id) {
        var request = EndWatchRequest.newBuilder().setId(id).build();
        return calls.call(StarlingGrpc.getEndWatchMethod(), request, StarlingClient::only);
    }

    /** One for each watch thread. They show a slow listener, and how far each stream lags. */
    public List<WatchMetrics> watchMetrics() {
        return watchers.metrics();
    }

    public CompletableFuture<ClusterStatus> status() {
        return calls.callEvenWithoutCluster(
                StarlingGrpc.getStatusMethod(), StatusRequest.getDefaultInstance(), StarlingClient::only);
    }

    /** Starts to move all work off a node, given by its name or public address. {@link #status} shows when it is done. */
    public CompletableFuture<ClusterStatus> drain(String node) {
        return drain(DrainRequest.newBuilder().setNode(node));
    }

    /** Lets a draining or drained node take work again. */
    public CompletableFuture<ClusterStatus> undoDrain(String node) {
        return drain(DrainRequest.newBuilder().setNode(node).setUndo(true));
    }

    /** Retires an absent node, machine or zone even if it has the only copy of something, which is then given up. */
    public CompletableFuture<ClusterStatus> drainLostDisk(String node) {
        return drain(DrainRequest.newBuilder().setNode(node).setDiskLost(true));
    }

    /** Commits a level, after which no earlier release can run. If the status has a lower one, it says why. */
    public CompletableFuture<ClusterStatus> upgrade(int level) {
        var request = UpgradeRequest.newBuilder().setLevel(level).build();
        return calls.call(StarlingGrpc.getUpgradeMethod(), request, StarlingClient::only);
    }

    /** The stored fences, and their events. */
    public Fences fences() {
        return new Fences(callLoop, calls, settings, writer.own());
    }

    /** Makes, lists and deletes spaces. That needs an admin token without a space. */
    public Spaces spaces() {
        return new Spaces(calls);
    }

    /** The road maps by which nearest queries can rank. */
    public RoadMaps maps() {
        return new RoadMaps(callLoop, calls, settings.executor);
    }

    /** For a program that takes its writes from a queue. */
    public Sources sources() {
        return sources;
    }

    /** Starts to read all that the space holds. Writes with the {@code RESTORE} operation put it back. */
    public Export export() {
        return new Export(ExportRequest.getDefaultInstance(), callLoop, calls, settings.timeout);
    }

    /** The same for every space that this client reaches. If those are all, each part names its own. */
    public Export exportAll() {
        return new Export(ExportRequest.newBuilder().setAllSpaces(true).build(), callLoop, calls, settings.timeout);
    }

    /** Drops the standing queries, waits for the outcomes of the writes under way, and disconnects. */
    @Override
    public void close() {
        if (closed.compareAndSet(false, true)) {
            watchers.close();
            writer.close();
            callLoop.shutDown(() -> {
                sources.close();
                calls.close();
                directory.close();
            });
            loops.forEach(Loop::awaitEnd);
        }
    }

    private Loop newLoop(String name) {
        var loop = loopFactory.make(name, settings);
        synchronized (loops) {
            loop.clusterId = loops.isEmpty() ? "" : loops.get(0).clusterId;
            loops.add(loop);
        }
        return loop;
    }

    private void onClusterId(String id) {
        synchronized (loops) {
            loops.forEach(loop -> loop.clusterId = id);
        }
    }

    private CompletableFuture<ClusterStatus> drain(DrainRequest.Builder drain) {
        DrainRequest.Builder request = drain.setRequestId(UUID.randomUUID().toString());
        return status().thenCompose(seen -> calls.call(
                StarlingGrpc.getDrainMethod(),
                request.setSeen(seen.getVersion()).build(),
                StarlingClient::only));
    }

    private static <T> T only(List<T> parts) {
        return parts.get(0);
    }
}
