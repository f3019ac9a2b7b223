package io.starling.server.api.grpc;

import com.google.common.base.Suppliers;
import io.starling.api.Exports;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.ExportRequest;
import io.starling.api.v1.MapInfo;
import io.starling.cluster.port.WritePort;
import io.starling.model.SpaceRules;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An export, which asks the ledger for a part only when the client has room for it. The last part is empty. */
final class ExportCall extends SingleCall<ExportRequest> {

    private final AtomicBoolean wantsPart = new AtomicBoolean();
    private volatile WritePort.@Nullable Export export;

    /** Read at the first part, when the read barrier of the export has passed. */
    private volatile Supplier<List<MapInfo>> maps = List::of;

    ExportCall(Start start) {
        super(start);
    }

    @Override
    void answer(ExportRequest request) {
        boolean all = request.getAllSpaces() && scope.spansAll();
        maps = Suppliers.memoize(
                () -> all ? scope.ports.spaces().allMaps() : scope.ports.maps().known())::get;
        export = all ? scope.ports.spaces().exportAll() : scope.ports.writes().export();
        wantsPart.set(true);
        drained();
    }

    @Override
    void drained() {
        WritePort.Export open = export;
        if (open != null && !isClosed() && waitingBytes() == 0 && wantsPart.getAndSet(false)) {
            open.next(reply(part -> onWorker(() -> sendPart(part))));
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
        List<MapInfo> named = maps.get();
        if (Exports.isLast(part)) {
            ExportPart.Builder last = part.toBuilder().addAllMaps(named);
            send((scope.space.equals(SpaceRules.DEFAULT) ? last : last.setSpace(scope.space)).build());
            finish();
        } else {
            send(part);
            wantsPart.set(true);
            drained();
        }
    }
}
