package io.starling.client;

import java.time.Duration;
import java.util.List;

/**
 * Says that everything that a queue held {@code lag} ago has had its outcome.
 *
 * @param parts how many parts the queue has, such as Kafka's partitions
 * @param reads those that this is true of, from 0
 * @param noMoreParts whether it is certain that the queue had no further part at that time
 */
public record SourceLag(String source, Duration lag, int parts, List<Integer> reads, boolean noMoreParts) {
    public SourceLag {
        reads = List.copyOf(reads);
        if (source.isEmpty()
                || lag.isNegative()
                || parts < 1
                || reads.stream().anyMatch(part -> part < 0 || part >= parts)) {
            throw new IllegalArgumentException("A source needs a name, a lag that is not negative, and parts that count"
                    + " from 0, but \"%s\" has %s and reads %s of %d".formatted(source, lag, reads, parts));
        }
    }

    /** For a queue that this process reads whole. */
    public static SourceLag of(String source, Duration lag) {
        return of(source, lag, 1, List.of(0));
    }

    /** For a queue whose parts several processes share. Each part counts, whether or not any process reads it. */
    public static SourceLag of(String source, Duration lag, int parts, List<Integer> reads) {
        return new SourceLag(source, lag, parts, reads, false);
    }
}
