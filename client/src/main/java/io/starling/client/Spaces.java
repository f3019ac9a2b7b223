package io.starling.client;

import io.grpc.Status;
import io.starling.api.v1.DeleteSpaceRequest;
import io.starling.api.v1.ListSpacesRequest;
import io.starling.api.v1.Space;
import io.starling.api.v1.SpaceList;
import io.starling.api.v1.StarlingGrpc;
import io.starling.client.internal.gateways.Calls;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The cluster's spaces. The futures fail with a {@link StarlingException}: with {@code FAILED_PRECONDITION} if another call has
 * put or deleted the same name meanwhile. Each change first reads the list, so that no late attempt undoes what came after it.
 */
public final class Spaces {
    private final Calls calls;

    Spaces(Calls calls) {
        this.calls = calls;
    }

    /** Makes a space, or replaces all its limits. Once this completes, every gateway goes by it. */
    public CompletableFuture<Space> put(Space space) {
        return read().thenCompose(seen -> calls.call(
                StarlingGrpc.getPutSpaceMethod(),
                Space.newBuilder().setSeen(seen.getVersion()).mergeFrom(space).build(),
                parts -> parts.get(0)));
    }

    /** By name, each with its use. */
    public CompletableFuture<List<Space>> list() {
        return read().thenApply(SpaceList::getSpacesList);
    }

    /** Removes a space with all its data. Completes with whether there was one. */
    public CompletableFuture<Boolean> delete(String name) {
        return read().thenCompose(seen -> delete(name, seen));
    }

    private CompletableFuture<SpaceList> read() {
        return calls.call(
                StarlingGrpc.getListSpacesMethod(), ListSpacesRequest.getDefaultInstance(), parts -> parts.get(0));
    }

    /** An absent space is deleted too, since a put of it may be on its way. One that was there may be gone by an earlier attempt. */
    private CompletableFuture<Boolean> delete(String name, SpaceList seen) {
        Optional<Space> found = seen.getSpacesList().stream()
                .filter(space -> space.getName().equals(name))
                .findAny();
        var request = DeleteSpaceRequest.newBuilder()
                .setName(name)
                .setMade(found.map(Space::getMade).orElse(0L))
                .setSeen(seen.getVersion())
                .build();
        return calls.call(StarlingGrpc.getDeleteSpaceMethod(), request, parts -> true)
                .exceptionallyCompose(
                        failure -> failure instanceof StarlingException known && known.code() == Status.Code.NOT_FOUND
                                ? CompletableFuture.completedFuture(found.isPresent())
                                : CompletableFuture.failedFuture(failure));
    }
}
