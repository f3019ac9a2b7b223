package io.starling.client.internal.sources;

import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.WriteRequest;
import io.starling.client.internal.gateways.Directory;
import io.starling.client.internal.transport.Loop;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Tells each gateway while this sender, which has no name, is behind its queue. */
public final class BehindLinks extends WordLinks {
    /** The cluster keeps the word for several times as long. */
    private static final long BEHIND_EVERY_NANOS = 50 * Loop.MILLI;

    /** Otherwise a request shows that the link will be there when it is needed, and that this sender is. */
    private static final long CHECK_EVERY_NANOS = 1_000 * Loop.MILLI;

    private final BooleanSupplier isBehind;
    private boolean behind;

    public BehindLinks(Loop loop, Directory directory, BooleanSupplier isBehind) {
        super(loop, directory, StarlingGrpc.getWriteMethod());
        this.isBehind = isBehind;
    }

    public void tick() {
        Loop.guarded(() -> behind = isBehind.getAsBoolean());
        tend(behind);
        for (WordLink link : List.copyOf(links)) {
            if (loop.now() - link.spokeNanos >= (behind ? BEHIND_EVERY_NANOS : CHECK_EVERY_NANOS)) {
                link.speak();
            }
        }
    }

    @Override
    byte[] word() {
        return WriteRequest.newBuilder().setBehind(behind).build().toByteArray();
    }
}
