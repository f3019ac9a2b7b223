package io.starling.client;

import io.grpc.Metadata;
import io.starling.api.WriteHeaders;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceDelete;
import io.starling.api.v1.FenceMembers;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.FenceOps;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.FencesAtRequest;
import io.starling.api.v1.Forwarder;
import io.starling.api.v1.ListFencesRequest;
import io.starling.api.v1.ListForwardersRequest;
import io.starling.api.v1.MembersRequest;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.StarlingGrpc;
import io.starling.client.internal.gateways.Calls;
import io.starling.client.internal.transport.Failure;
import io.starling.client.internal.transport.Inputs;
import io.starling.client.internal.transport.Loop;
import io.starling.client.internal.transport.Settings;
import io.starling.client.internal.writes.ClusterClock;
import io.starling.client.internal.writes.OwnWrites;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The areas that the cluster stores, and their events. Any thread may use it. */
public final class Fences {
    private static final int REQUEST_OPS = 2_000;
    private static final int REQUEST_BYTES = 512 << 10;

    private final Loop loop;
    private final Calls calls;
    private final Settings settings;
    private final OwnWrites own;
    private final ClusterClock clock = new ClusterClock();

    Fences(Loop loop, Calls calls, Settings settings, OwnWrites own) {
        this.own = own;
        this.loop = loop;
        this.calls = calls;
        this.settings = settings;
    }

    public CompletableFuture<FenceResult> put(Fence fence) {
        return change(List.of(FenceOp.newBuilder().setPut(fence).build())).thenApply(results -> results.get(0));
    }

    /** The version must be higher than the fence's. */
    public CompletableFuture<FenceResult> delete(String name, long version) {
        var delete = FenceDelete.newBuilder().setName(name).setVersion(version);
        return change(List.of(FenceOp.newBuilder().setDelete(delete).build())).thenApply(results -> results.get(0));
    }

    /**
     * Applies any number of operations, and retries those that are refused or unknown for the client's timeout. If the
     * future fails, some may have applied, and it is safe to send all again.
     */
    public CompletableFuture<List<FenceResult>> change(List<FenceOp> operations) {
        List<FenceOp> ops = List.copyOf(operations);
        if (!ops.stream()
                .allMatch(op -> Inputs.isText(op.getPut().getName())
                        && Inputs.isText(op.getPut().getChannel())
                        && Inputs.isText(op.getDelete().getName()))) {
            return CompletableFuture.failedFuture(Failure.invalid(Inputs.LONE_SURROGATE));
        }
        var results = new FenceResult[ops.size()];
        CompletableFuture<Boolean> done = CompletableFuture.completedFuture(true);
        for (int next = 0; next < ops.size(); ) {
            List<Integer> places = new ArrayList<>();
            for (int bytes = 0; next < ops.size() && places.size() < REQUEST_OPS && bytes < REQUEST_BYTES; next++) {
                places.add(next);
                bytes += ops.get(next).getSerializedSize();
            }
            // Once one request has used up its time, as in a full cluster, the others get one attempt each.
            done = done.thenCompose(
                    settled -> settle(ops, places, results, loop.now() + (settled ? settings.timeout.toNanos() : 0)));
        }
        return done.thenApply(unused -> List.of(results));
    }

    /** The next page of fences by name. Begin with the empty name, and go on after the last until a page is empty. */
    public CompletableFuture<List<Fence>> list(String after) {
        return list(ListFencesRequest.newBuilder().setAfter(after));
    }

    private CompletableFuture<List<Fence>> list(ListFencesRequest.Builder request) {
        return calls.call(
                StarlingGrpc.getListFencesMethod(),
                request.build(),
                parts -> parts.get(0).getFencesList());
    }

    /** All fences whose shape holds the place, by name, whatever their filters. */
    public CompletableFuture<List<Fence>> at(double lon, double lat) {
        return at(FencesAtRequest.newBuilder().setLon(lon).setLat(lat), new ArrayList<>());
    }

    private CompletableFuture<List<Fence>> at(FencesAtRequest.Builder request, List<Fence> found) {
        return calls.call(StarlingGrpc.getFencesAtMethod(), request.build(), parts -> parts.get(0))
                .thenCompose(page -> {
                    found.addAll(page.getFencesList());
                    return page.getMore()
                            ? at(request.setAfter(found.get(found.size() - 1).getName()), found)
                            : CompletableFuture.completedFuture(found);
                });
    }

    public CompletableFuture<Optional<Fence>> get(String name) {
        return list(ListFencesRequest.newBuilder().setName(name))
                .thenApply(found -> found.stream()
                        .filter(fence -> fence.getName().equals(name))
                        .findAny());
    }

    /** Who is inside, in order of arrival. Fails with {@code NOT_FOUND} if there is no such fence. */
    public CompletableFuture<FenceMembers> members(String fence) {
        return calls.call(
                StarlingGrpc.getMembersMethod(),
                MembersRequest.newBuilder().setFence(fence).build(),
                parts -> {
                    var whole = FenceMembers.newBuilder();
                    parts.forEach(whole::mergeFrom);
                    return whole.build();
                },
                own::judge);
    }

    /** Begins after a cursor, {@link EventStream#OLDEST} or {@link EventStream#NOW}. */
    public EventStream events(String channel, String after) {
        return new EventStream(loop, calls, own, channel, after);
    }

    /** Has the cluster keep a reader's place, and show in its status how far behind that is. */
    public CompletableFuture<FenceResult> save(Forwarder forwarder) {
        return Seen.read(calls)
                .thenApply(Forwarder.newBuilder()::setSeen)
                .thenCompose(seen -> calls.change(
                        StarlingGrpc.getSaveForwarderMethod(),
                        seen.mergeFrom(forwarder).build()))
                .thenApply(last -> doubted(last.reply(), last.wasRepeated()));
    }

    public CompletableFuture<List<Forwarder>> forwarders() {
        return calls.call(
                StarlingGrpc.getListForwardersMethod(),
                ListForwardersRequest.getDefaultInstance(),
                parts -> parts.get(0).getForwardersList());
    }

    private static FenceResult doubted(FenceResult last, boolean anotherMayApply) {
        return anotherMayApply && last.getOutcome() == Outcome.REFUSED
                ? last.toBuilder().setOutcome(Outcome.UNKNOWN).build()
                : last;
    }

    /** Gives whether all have a final outcome. */
    private CompletableFuture<Boolean> settle(
            List<FenceOp> ops, List<Integer> places, FenceResult[] results, long untilNanos) {
        var request =
                FenceOps.newBuilder().addAllOps(places.stream().map(ops::get).toList());
        long askedNanos = loop.now();
        long sentMillis = clock.millisAt(askedNanos);
        var stamp = new Metadata();
        stamp.put(WriteHeaders.SENT, String.valueOf(sentMillis == 0 ? -1 : sentMillis));
        return calls.change(StarlingGrpc.getChangeFencesMethod(), request.build(), stamp)
                .thenCompose(last -> {
                    clock.onReply(last.reply().getTime(), askedNanos, loop.now());
                    List<Integer> again = new ArrayList<>();
                    long delayNanos = 0;
                    for (int i = 0; i < places.size(); i++) {
                        FenceResult result = last.reply().getResults(i);
                        if (result.getOutcome() == Outcome.REFUSED || result.getOutcome() == Outcome.UNKNOWN) {
                            again.add(places.get(i));
                            delayNanos = Math.max(delayNanos, Math.max(100, result.getRetryAfterMs()) * Loop.MILLI);
                        }
                        FenceResult earlier = results[places.get(i)];
                        results[places.get(i)] = doubted(
                                result,
                                last.wasRepeated() || (earlier != null && earlier.getOutcome() == Outcome.UNKNOWN));
                    }
                    if (again.isEmpty() || loop.now() + delayNanos > untilNanos) {
                        return CompletableFuture.completedFuture(again.isEmpty());
                    }
                    return CompletableFuture.completedFuture(again)
                            .thenComposeAsync(
                                    rest -> settle(ops, rest, results, untilNanos),
                                    CompletableFuture.delayedExecutor(
                                            delayNanos, TimeUnit.NANOSECONDS, settings.executor));
                });
    }
}
