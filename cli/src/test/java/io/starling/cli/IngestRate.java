package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

/** A benchmark of {@code ingest}, which its name keeps out of the tests. docs/benchmarks.md says how to run it. */
class IngestRate extends EndToEnd {
    private static final int RECORDS = Integer.getInteger("records", 12_000_000);
    private static final int OBJECTS = 500_000;

    @Test
    void measure() throws Exception {
        try (var broker = new KafkaBroker(folder)) {
            fill(broker);
            starling.environment.put("STARLING_NODE_SIZE", "large");
            starling.run("up --nodes 1 --dir cluster --port " + starling.port);
            long start = System.nanoTime();
            Process ingest = starling.start("ingest --until-caught-up --topic fixes --kafka %s --server 127.0.0.1:%d"
                    .formatted(broker.address, starling.port));
            Duration cpu = Duration.ZERO;
            while (!ingest.waitFor(10, TimeUnit.MILLISECONDS)) {
                cpu = ingest.info().totalCpuDuration().orElse(cpu);
            }
            double seconds = (System.nanoTime() - start) / 1e9;
            assertThat(starling.output()).contains(RECORDS + " applied");
            System.out.printf(
                    "%,d records in %.1f s and %.1f s of CPU, start included: %,.0f a second, %,.0f for each core%n",
                    RECORDS, seconds, cpu.toMillis() / 1e3, RECORDS / seconds, RECORDS * 1e3 / cpu.toMillis());
        }
    }

    private static void fill(KafkaBroker broker) throws Exception {
        var settings = new HashMap<>(broker.settings());
        settings.put("compression.type", "lz4");
        settings.put("batch.size", 1 << 16);
        var random = new SplittableRandom(1);
        try (var admin = Admin.create(broker.settings());
                var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            admin.createTopics(List.of(new NewTopic("fixes", 8, (short) 1)))
                    .all()
                    .get();
            for (int record = 0; record < RECORDS; record++) {
                String id = "vehicle-" + record % OBJECTS;
                String fix = "{\"op\":\"update\",\"id\":\"" + id + "\",\"seq\":" + record / OBJECTS + ",\"lon\":13."
                        + random.nextInt(1_000_000, 9_999_999) + ",\"lat\":52." + random.nextInt(1_000_000, 9_999_999)
                        + ",\"speed\":" + random.nextInt(30) + ".5,\"heading\":" + random.nextInt(360)
                        + ",\"tags\":[\"free\",\"car\"],\"ttlSeconds\":600}";
                var unused = producer.send(new ProducerRecord<>("fixes", id, fix));
                if (record < 100) {
                    producer.flush(); // A new partition can refuse the first batch and take the second.
                }
            }
            producer.flush();
            assertThat(producer.metrics().entrySet())
                    .filteredOn(metric -> metric.getKey().name().equals("record-error-total"))
                    .allMatch(metric -> metric.getValue().metricValue().equals(0.0), "the producer lost no record");
        }
    }
}
