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
 * Lets a record pass only once the brokers, asked after the record was there, have known of no added partition, and no key
 * that was there by then is out of place. So no span of time is trusted. One answer covers a whole backlog. One thread
 * uses it.
 */
final class GrowthCheck {
    /** Asks now. The leaders of these partitions are among those who answer. */
    interface Witnesses {
        List<Layout> layoutsAt(Set<TopicPartition> partitions);
    }

    /** Checks the keys that these partitions have now, where only those settle a topic. */
    interface Scout {
        /** It has done so when the result has run, and other questions may be asked meanwhile. */
        Runnable setOut(Set<TopicPartition> existing);
    }

    private final Widths widths;
    private final Scout scout;
    private final Lag lag;
    private final Witnesses witnesses;

    /** The records below these offsets came before any growth. */
    private final Map<TopicPartition, Long> cleared = new HashMap<>();

    GrowthCheck(Widths widths, Lag lag, Witnesses witnesses, Scout scout) {
        this.scout = scout;
        this.widths = widths;
        this.lag = lag;
        this.witnesses = witnesses;
    }

    /** @throws Widths.Outgrown if a record below these offsets may have been sent for other partitions */
    void check(Map<TopicPartition, OffsetAndMetadata> polled, Layout layout) {
        Map<TopicPartition, Long> present = new HashMap<>();
        polled.forEach((partition, next) -> {
            if (next.offset() > cleared.getOrDefault(partition, 0L)) {
                present.put(partition, Math.max(next.offset(), lag.newestEnd(partition)));
            }
        });
        if (!present.isEmpty()) {
            Runnable scouting = scout.setOut(layout.partitions());
            witnesses.layoutsAt(new HashSet<>(present.keySet())).forEach(widths::check);
            scouting.run();
            cleared.putAll(present);
        } else if (polled.isEmpty()) {
            scout.setOut(layout.partitions()).run(); // So that the next record does not wait for a backlog of others.
        }
    }

    /** Offsets that are read again may have been given anew. */
    void forget() {
        cleared.clear();
    }
}
