package io.starling.cli.ingest;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Ends a run whose cluster stays away, even if no record waits for it. One thread uses it. */
final class Presence {
    private static final Duration ASK_EVERY = Duration.ofSeconds(10);

    private final Supplier<CompletableFuture<?>> ask;
    private CompletableFuture<?> answer = CompletableFuture.allOf();
    private long askedNanos;
    private OptionalLong awayNanos = OptionalLong.empty();

    Presence(Supplier<CompletableFuture<?>> ask, long nowNanos) {
        this.ask = ask;
        askedNanos = nowNanos - ASK_EVERY.toNanos();
    }

    /** Never waits. Throws the last failure once all calls have failed for {@link ClusterCalls#RETRY_FOR}. */
    void check(long nowNanos) {
        if (!answer.isDone()) {
            return;
        }
        awayNanos = answer.isCompletedExceptionally()
                ? OptionalLong.of(awayNanos.orElse(askedNanos))
                : OptionalLong.empty();
        if (askedNanos - awayNanos.orElse(askedNanos) >= ClusterCalls.RETRY_FOR.toNanos()) {
            answer.join();
        }
        if (nowNanos - askedNanos >= ASK_EVERY.toNanos()) {
            askedNanos = nowNanos;
            answer = ask.get();
        }
    }
}
