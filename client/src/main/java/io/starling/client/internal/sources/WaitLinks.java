package io.starling.client.internal.sources;

import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.WriteRequest;
import io.starling.client.internal.gateways.Directory;
import io.starling.client.internal.transport.Loop;
import java.util.List;
import java.util.function.Supplier;

/** Tells each gateway how long this sender's writes have waited. Its links exist only around such waits. */
public final class WaitLinks extends WordLinks {
    private static final long EVERY_NANOS = 50 * Loop.MILLI;
    private static final long LINGER_NANOS = 30_000 * Loop.MILLI;

    /** A node keeps a word for so long. */
    private static final long KEPT_NANOS = 1_000 * Loop.MILLI;

    private final Supplier<WriteRequest> word;
    private boolean waiting;
    private long waitedNanos = -LINGER_NANOS;

    public WaitLinks(Loop loop, Directory directory, Supplier<WriteRequest> word) {
        super(loop, directory, StarlingGrpc.getWriteMethod());
        this.word = word;
    }

    /** The end of a wait is told once. */
    public void tick(boolean waits) {
        long now = loop.now();
        if (waits) {
            waitedNanos = now;
            tend(true);
        } else if (now - waitedNanos < KEPT_NANOS) {
            tend(false); // A new link withdraws what a broken one has said.
        } else if (now - waitedNanos >= LINGER_NANOS) {
            close();
        }
        for (WordLink link : List.copyOf(links)) {
            if (link.keepsToCluster() && (waits ? now - link.spokeNanos >= EVERY_NANOS : waiting)) {
                link.speak();
            }
        }
        waiting = waits;
    }

    @Override
    List<String> wanted() {
        return directory.listeners();
    }

    @Override
    byte[] word() {
        return word.get().toByteArray();
    }
}
