package io.starling.cli.ingest;

import com.google.common.math.LongMath;
import io.starling.api.v1.Space;
import io.starling.client.StarlingClient;
import java.util.concurrent.CompletableFuture;

/** How many records may be under way. They share their space's rate, so with too many no batch would be done for long. */
final class Allowance {
    private static final int SECONDS_OF_RATE = 2;
    private static final long WHILE_UNKNOWN = 500;

    private final StarlingClient client;
    private final String space;
    private final Presence presence = new Presence(this::ask, System.nanoTime());
    private volatile long records = WHILE_UNKNOWN;

    Allowance(StarlingClient client, String space) {
        this.client = client;
        this.space = space;
    }

    /** Throws once the cluster has been away for too long. */
    long records() {
        presence.check(System.nanoTime());
        return records;
    }

    private CompletableFuture<?> ask() {
        return client.status()
                .thenAccept(status -> records = status.getSpacesList().stream()
                        .filter(each -> each.getName().equals(space))
                        .filter(Space::hasWritesPerSecond)
                        .mapToLong(each ->
                                Math.max(1, LongMath.saturatedMultiply(SECONDS_OF_RATE, each.getWritesPerSecond())))
                        .findAny()
                        .orElse(Long.MAX_VALUE));
    }
}
