package io.starling.server.api.grpc;

import io.starling.api.Exports;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.ExportRequest;
import io.starling.api.v1.MapInfo;
import io.starling.cluster.port.WritePort;
import io.starling.model.SpaceRules;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** An export, which asks the ledger for a part only when the client has room for it. The last part is empty. */
final class ExportCall extends SingleCall<ExportRequest> {

    private final AtomicBoolean wantsPart = new AtomicBoolean();
    private volatile WritePort.@Nullable Export export;
    private volatile List<MapInfo> maps = List.of();

    ExportCall(Start start) {
        super(start);
    }

    @Override
    void answer(ExportRequest request) {
        boolean all = request.getAllSpaces() && scope.spansAll();
        maps = all ? scope.ports.spaces().allMaps() : scope.ports.maps().known();
        export = all ? scope.ports.spaces().exportAll() : scope.ports.writes().export();
        wantsPart.set(true);
        drained();
    }

    @Override
    void drained() {
        WritePort.Export open = export;
        if (open != null && !isClosed() && waitingBytes() == 0 && wantsPart.getAndSet(false)) {
            open.next(reply(part -> workers.execute(() -> sendPart(part))));
        }
    }

    @Override
    void release() {
        WritePort.Export open = export;
        if (open != null) {
            open.close();
        }
    }

    private void sendPart(ExportPart part) {
        if (Exports.isLast(part)) {
            ExportPart.Builder last = part.toBuilder().addAllMaps(maps);
            send((scope.space.equals(SpaceRules.DEFAULT) ? last : last.setSpace(scope.space)).build());
            finish();
        } else {
            send(part);
            wantsPart.set(true);
            drained();
        }
    }
}
