package io.starling.server.api.grpc;

import io.grpc.Status;
import io.starling.api.v1.MapPiece;
import io.starling.cluster.port.MapPort;
import io.starling.model.MapRules;
import org.jspecify.annotations.Nullable;

/** Takes a map's file, no faster than the node's disk does. */
final class PutMapCall extends Call<MapPiece> {
    private volatile MapPort.@Nullable Upload upload;

    PutMapCall(Start start) {
        super(start);
    }

    @Override
    synchronized void take(MapPiece piece) {
        MapPort.Upload own = upload;
        int bytes = piece.getContent().size();
        if (isClosed()) {
            return;
        } else if (!memory.take(bytes)) {
            fail(Status.RESOURCE_EXHAUSTED, memory.refusal());
            return;
        } else if (own == null) {
            MapRules.checkName(piece.getName());
            own = scope.ports
                    .maps()
                    .put(
                            piece.getName(),
                            scope.ports.seenOfMaps(piece.getSeen(), stamp()),
                            reply(map -> {
                                send(map);
                                finish();
                            }),
                            error -> fail(Status.INVALID_ARGUMENT, error));
            upload = own;
        }
        own.add(piece.getContent(), () -> {
            memory.give(bytes);
            requestNext();
        });
    }

    @Override
    void tookAll() {
        MapPort.Upload own = upload;
        if (own == null) {
            fail(Status.INVALID_ARGUMENT, "the call has no request");
        } else {
            own.end();
        }
    }

    @Override
    void release() {
        MapPort.Upload own = upload;
        if (own != null) {
            own.close();
        }
    }
}
