package io.starling.cli.ingest;

import io.starling.cli.ingest.Topics.Layout;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Lets a record pass only once the brokers, asked after the record was there, have known of no added partition. So no span
 * of time is trusted. One answer covers a whole backlog. One thread uses it.
 */
final class GrowthCheck {
    /** Asks now. The leaders of these partitions are among those who answer. */
    interface Witnesses {
        List<Layout> layoutsAt(Set<TopicPartition> partitions);
    }

    private final Widths widths;
    private final Lag lag;
    private final Witnesses witnesses;

    /** The records below these offsets came before any growth. */
    private final Map<TopicPartition, Long> cleared = new HashMap<>();

    GrowthCheck(Widths widths, Lag lag, Witnesses witnesses) {
        this.widths = widths;
        this.lag = lag;
        this.witnesses = witnesses;
    }

    /** @throws Widths.Outgrown if a record below these offsets may have been sent for other partitions */
    void check(Map<TopicPartition, OffsetAndMetadata> polled) {
        Map<TopicPartition, Long> present = new HashMap<>();
        polled.forEach((partition, next) -> {
            if (next.offset() > cleared.getOrDefault(partition, 0L)) {
                present.put(partition, Math.max(next.offset(), lag.newestEnd(partition)));
            }
        });
        if (!present.isEmpty()) {
            witnesses.layoutsAt(new HashSet<>(present.keySet())).forEach(widths::check);
            cleared.putAll(present);
        }
    }

    /** Offsets that are read again may have been given anew. */
    void forget() {
        cleared.clear();
    }
}
