package io.starling.cli.ingest;

import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.Collection;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * Knows whether a key's unread records may be in several partitions of one topic. They may after it has got more, until the
 * group has caught up with producers that all know of it. The commits pass it on.
 */
final class Growth {
    /** Kafka's producers look for added partitions every five minutes. */
    static final long PRODUCERS_LEARN_NANOS = MINUTES.toNanos(6);

    private static final String SETTLED = " settled-partitions:";
    private static final String YOUNG = " young-group";

    private final int firstWidth;

    /** All unread records were spread over at least so many partitions. 0 until the group has first caught up. */
    private int settled;

    /** The topic may have grown just before the group began, and some producers may not know yet. */
    private boolean young;

    private int width;
    private long widthSeenNanos;

    /** @param firstWidth how many partitions the topic had when the group began with it */
    Growth(int firstWidth, Collection<OffsetAndMetadata> commits) {
        this.firstWidth = firstWidth;
        settled = commits.stream()
                .mapToInt(
                        each -> Partitions.numberAfter(SETTLED, each).orElse(0L).intValue())
                .min()
                .orElse(0);
        young = settled == 0
                || commits.stream().anyMatch(each -> each.metadata().contains(YOUNG));
    }

    void onWidth(int present, long nowNanos) {
        if (present > width) {
            width = present;
            widthSeenNanos = nowNanos;
        }
    }

    /** The group has done all that the topic held at this time. */
    void onCaughtUp(long nanos) {
        if (nanos - widthSeenNanos >= (isCertain() ? PRODUCERS_LEARN_NANOS : 0)) {
            settled = width;
        }
        young &= nanos - widthSeenNanos < PRODUCERS_LEARN_NANOS;
    }

    /** Kafka does not tell whether a topic grew before the group began with it. */
    boolean isPossible() {
        return Math.max(settled, 1) < width;
    }

    /** So long, each process merges at least its own partitions. */
    boolean isYoung() {
        return young && width > 1;
    }

    boolean isCertain() {
        return Math.max(settled, firstWidth) < width;
    }

    String inWords() {
        return SETTLED + settled + (isYoung() ? YOUNG : "");
    }
}
