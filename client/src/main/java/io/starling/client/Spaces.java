package io.starling.client;

import io.grpc.Status;
import io.starling.api.v1.DeleteSpaceRequest;
import io.starling.api.v1.ListSpacesRequest;
import io.starling.api.v1.Space;
import io.starling.api.v1.StarlingGrpc;
import io.starling.client.internal.gateways.Calls;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The cluster's spaces. The futures fail with a {@link StarlingException}. */
public final class Spaces {
    private final Calls calls;

    Spaces(Calls calls) {
        this.calls = calls;
    }

    /** Makes a space, or replaces all its limits. Once this completes, every gateway goes by it. */
    public CompletableFuture<Space> put(Space space) {
        return calls.call(StarlingGrpc.getPutSpaceMethod(), space, parts -> parts.get(0));
    }

    /** By name, each with its use. */
    public CompletableFuture<List<Space>> list() {
        return calls.call(
                StarlingGrpc.getListSpacesMethod(),
                ListSpacesRequest.getDefaultInstance(),
                parts -> parts.get(0).getSpacesList());
    }

    /** Removes a space with all its data. Completes with whether there was one. */
    public CompletableFuture<Boolean> delete(String name) {
        return list().thenCompose(all -> all.stream()
                .filter(space -> space.getName().equals(name))
                .findAny()
                .map(this::delete)
                .orElse(CompletableFuture.completedFuture(false)));
    }

    /** It names this very space, so a late attempt spares the next of that name. An earlier attempt may have deleted it. */
    private CompletableFuture<Boolean> delete(Space space) {
        var request = DeleteSpaceRequest.newBuilder()
                .setName(space.getName())
                .setMade(space.getMade())
                .build();
        return calls.call(StarlingGrpc.getDeleteSpaceMethod(), request, parts -> true)
                .exceptionallyCompose(
                        failure -> failure instanceof StarlingException known && known.code() == Status.Code.NOT_FOUND
                                ? CompletableFuture.completedFuture(true)
                                : CompletableFuture.failedFuture(failure));
    }
}
