package io.starling.client;

import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.VouchRequest;
import io.starling.client.internal.gateways.Calls;
import java.util.concurrent.CompletableFuture;

/** The snapshot that all attempts of a change name, so that no late one undoes what came after it. */
final class Seen {
    private Seen() {}

    /** A token that may write will do. */
    static CompletableFuture<Long> read(Calls calls) {
        return calls.call(
                StarlingGrpc.getVouchMethod(),
                VouchRequest.getDefaultInstance(),
                replies -> replies.get(0).getSnapshot());
    }
}
