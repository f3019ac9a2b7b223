package io.starling.client;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.starling.api.v1.DeleteMapRequest;
import io.starling.api.v1.ListMapsRequest;
import io.starling.api.v1.MapInfo;
import io.starling.api.v1.MapList;
import io.starling.api.v1.StarlingGrpc;
import io.starling.client.internal.gateways.Calls;
import io.starling.client.internal.gateways.MapUpload;
import io.starling.client.internal.transport.Loop;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The space's road maps, which only an admin may change. The futures fail with a {@link StarlingException}: with
 * {@code FAILED_PRECONDITION} if another call has put or deleted the same name meanwhile.
 */
public final class RoadMaps {
    private final Loop loop;
    private final Calls calls;
    private final Executor executor;

    RoadMaps(Loop loop, Calls calls, Executor executor) {
        this.loop = loop;
        this.calls = calls;
        this.executor = executor;
    }

    /**
     * Adds or replaces a map. Once this completes, the nodes have it and every gateway goes by it. It has no time limit.
     *
     * @param file what {@code starling maps build} has made. It is copied, and free for reuse on return.
     */
    public CompletableFuture<MapInfo> put(String name, ByteBuffer file) {
        return put(name, ByteString.copyFrom(file.duplicate()));
    }

    /** The same without a copy. */
    public CompletableFuture<MapInfo> put(String name, ByteString file) {
        return read().thenCompose(seen -> new MapUpload(loop, calls, executor, name, seen.getVersion(), file).start());
    }

    /** By name. */
    public CompletableFuture<List<MapInfo>> list() {
        return read().thenApply(MapList::getMapsList);
    }

    /** Completes with whether there was such a map. */
    public CompletableFuture<Boolean> delete(String name) {
        return read().thenCompose(seen -> {
            boolean listed =
                    seen.getMapsList().stream().anyMatch(map -> map.getName().equals(name));
            var request = DeleteMapRequest.newBuilder().setName(name).setSeen(seen.getVersion());
            // An earlier attempt may have deleted it.
            return calls.call(StarlingGrpc.getDeleteMapMethod(), request.build(), parts -> true)
                    .exceptionallyCompose(failure -> has(failure, Status.Code.NOT_FOUND)
                            ? CompletableFuture.completedFuture(listed)
                            : CompletableFuture.failedFuture(failure));
        });
    }

    private CompletableFuture<MapList> read() {
        return calls.call(
                StarlingGrpc.getListMapsMethod(), ListMapsRequest.getDefaultInstance(), parts -> parts.get(0));
    }

    private static boolean has(Throwable failure, Status.Code code) {
        return failure instanceof StarlingException known && known.code() == code;
    }
}
