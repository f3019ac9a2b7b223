package io.starling.cli.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class PolledTest {
    private static final TopicPartition FIXES = new TopicPartition("fixes", 0);

    @Test
    void aPartsOffsetPassesNoRecordThatIsLeft() {
        var polled = new Polled();
        LongStream.of(0, 1, 3, 4, 6, 7)
                .forEach(offset -> polled.records().add(new ConsumerRecord<>("fixes", 0, offset, null, null)));
        polled.nextOffsets().putAll(at(9));

        assertThat(polled.takeFirst(3).nextOffsets()).isEqualTo(at(4));
        assertThat(polled.takeFirst(2).nextOffsets()).isEqualTo(at(7));
        assertThat(polled.takeFirst(2).nextOffsets()).isEqualTo(at(9));
        assertThat(polled).isEqualTo(new Polled());
    }

    private static Map<TopicPartition, OffsetAndMetadata> at(long offset) {
        return Map.of(FIXES, new OffsetAndMetadata(offset));
    }
}
