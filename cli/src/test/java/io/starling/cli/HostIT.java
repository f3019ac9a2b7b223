package io.starling.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** A file in the place of the temporary folder stands for one that is read-only or {@code noexec}. */
@EnabledOnOs(OS.LINUX)
class HostIT extends WithKafka {
    private static final int UPLOADED = 400_000;

    @Test
    void nodesAndIngestNeedNoTemporaryFolder() throws Exception {
        Path file = Files.createFile(folder.resolve("no-folder"));
        starling.environment.put("STARLING_JAVA_OPTS", "-Djava.io.tmpdir=" + file);
        upWithTopic(1);
        for (String codec : new String[] {"zstd", "snappy", "lz4"}) {
            try (var producer = new KafkaProducer<>(
                    Map.of("bootstrap.servers", broker.address, "compression.type", codec),
                    new StringSerializer(),
                    new StringSerializer())) {
                producer.send(new ProducerRecord<>("fixes", codec, update(codec, 1, "")))
                        .get();
            }
        }

        assertThat(starling.run(ingest + " --until-caught-up")).contains("3 applied");
        assertThat(outcomesOfAnUploadThatReadsLast()).isEqualTo(UPLOADED);
        String pid = Files.readString(folder.resolve("cluster/node-0/pid")).strip();
        assertThat(Files.readString(Path.of("/proc", pid, "maps"))).contains("libnetty_transport_native_epoll");
    }

    /** They are more than the sockets hold, so they wait in a file. */
    private long outcomesOfAnUploadThatReadsLast() throws IOException {
        URI write = URI.create("http://127.0.0.1:" + starling.port + "/v1/write?live=false");
        var call = (HttpURLConnection) write.toURL().openConnection();
        call.setDoOutput(true);
        try (var body = new OutputStreamWriter(call.getOutputStream(), UTF_8)) {
            for (int seq = 1; seq <= UPLOADED; seq++) {
                body.write(update("car", seq, "") + "\n");
            }
        }
        try (var replies = new BufferedReader(new InputStreamReader(call.getInputStream(), UTF_8))) {
            return replies.lines().filter(line -> line.contains("outcome")).count();
        }
    }
}
