package io.starling.cli.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cli.ingest.Batches.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** A backlog of ten transactions, each with nine records and a marker. */
class HolesTest {
    private static final TopicPartition FIXES = new TopicPartition("fixes", 0);

    private final List<Batch> log = new ArrayList<>();
    private final Holes holes = new Holes(new Stored());
    private int fetches;

    HolesTest() {
        for (long first = 0; first < 100; first += 10) {
            log.add(new Batch(first, first + 8, false, false));
            log.add(new Batch(first + 9, first + 9, true, true));
        }
    }

    @Test
    void oneFetchServesThePollsThatFollow() {
        for (long first = 0; first < 100; first += 10) {
            assertThat(poll(first, first)).isEmpty();
        }

        assertThat(fetches).isEqualTo(1);
    }

    @Test
    void aRecordThatIsDeletedAfterThatFetchIsFound() {
        assertThat(poll(0, 0)).isEmpty();

        assertThat(poll(10, 11)).isEqualTo(Map.of(FIXES, 10L));
    }

    @Test
    void aTransactionThatWasHiddenInThatFetchIsLookedUpAgain() {
        log.replaceAll(batch -> new Batch(batch.first(), batch.last(), true, batch.marker()));
        assertThat(poll(0, 0)).isEmpty();
        log.set(2, new Batch(10, 18, false, false));

        assertThat(poll(10, 11)).isEqualTo(Map.of(FIXES, 10L));
    }

    @Test
    void aLogThatIsReadAgainMayHaveOtherRecordsWhereItsMarkersWere() {
        assertThat(poll(0, 0)).isEmpty();
        assertThat(poll(10, 10)).isEmpty();
        log.replaceAll(batch -> new Batch(batch.first(), batch.last(), false, false));

        assertThat(poll(10, 10)).isEqualTo(Map.of(FIXES, 19L));
    }

    /** Passes one transaction, whose first records may be missing. */
    private Map<TopicPartition, Long> poll(long from, long firstRecord) {
        List<ConsumerRecord<String, String>> records = LongStream.range(firstRecord, from + 9)
                .mapToObj(offset -> new ConsumerRecord<>("fixes", 0, offset, "car", "report"))
                .toList();
        return holes.firstDeleted(
                new ConsumerRecords<>(Map.of(FIXES, records), Map.of(FIXES, new OffsetAndMetadata(from + 10))),
                Map.of(FIXES, from));
    }

    private final class Stored extends Batches {
        Stored() {
            super(null, null, null);
        }

        @Override
        Map<TopicPartition, List<Batch>> from(Map<TopicPartition, Long> offsets) {
            fetches++;
            return Map.of(
                    FIXES,
                    log.stream()
                            .filter(batch -> batch.last() >= offsets.get(FIXES))
                            .toList());
        }
    }
}
