package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cli.local.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;

/** A real broker in a process of its own. */
final class KafkaBroker implements AutoCloseable {
    final String address;

    /** A second address that it advertises. Nothing listens there without {@link #openFarLink}. */
    final int farPort;

    private final int controllerPort;
    private final Uuid cluster;
    private final Path log;
    private Process process;
    private String config = "";

    KafkaBroker(Path folder) throws Exception {
        int port = FreePorts.find(4);
        controllerPort = port + 1;
        farPort = port + 3;
        address = "127.0.0.1:" + port;
        cluster = Uuid.randomUuid();
        log = folder.resolve("kafka.log");
        process = start(folder.resolve("kafka.properties"), """
                process.roles=broker,controller
                node.id=1
                listeners=PLAINTEXT://%1$s,CONTROLLER://127.0.0.1:%2$d,FAR://127.0.0.1:%4$d
                advertised.listeners=PLAINTEXT://%1$s,FAR://127.0.0.1:%5$d
                listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,FAR:PLAINTEXT
                controller.listener.names=CONTROLLER
                controller.quorum.voters=1@127.0.0.1:%2$d
                log.dirs=%3$s
                log.cleaner.dedupe.buffer.size=2000000
                log.cleaner.backoff.ms=100
                offsets.topic.replication.factor=1
                offsets.topic.num.partitions=1
                transaction.state.log.replication.factor=1
                transaction.state.log.min.isr=1
                transaction.state.log.num.partitions=1
                group.initial.rebalance.delay.ms=0
                replica.lag.time.max.ms=600000
                """.formatted(
                        address, controllerPort, folder.resolve("kafka"), farPort - 1, farPort));
    }

    /** What broker 2 reaches only while a link of the first broker is open. */
    enum Linked {
        CONTROLLER,
        LEADER
    }

    /** Broker 2 of the first one's cluster. */
    KafkaBroker(Path folder, KafkaBroker first, Linked linked) throws Exception {
        int port = FreePorts.find(2);
        controllerPort = first.controllerPort;
        farPort = first.farPort;
        address = "127.0.0.1:" + port;
        cluster = first.cluster;
        log = folder.resolve("kafka-2.log");
        process = start(folder.resolve("kafka-2.properties"), """
                process.roles=broker
                node.id=2
                listeners=PLAINTEXT://%s,FAR://127.0.0.1:%d
                listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,FAR:PLAINTEXT
                inter.broker.listener.name=%s
                controller.listener.names=CONTROLLER
                controller.quorum.voters=1@127.0.0.1:%d
                log.dirs=%s
                log.cleaner.dedupe.buffer.size=2000000
                """.formatted(
                        address,
                        port + 1,
                        linked == Linked.LEADER ? "FAR" : "PLAINTEXT",
                        linked == Linked.CONTROLLER ? farPort : controllerPort,
                        folder.resolve("kafka-2")));
    }

    private Process start(Path file, String settings) throws Exception {
        config = Files.writeString(file, settings).toString();
        Process format = java("kafka.tools.StorageTool", "format", "-c", config, "--cluster-id=" + cluster);
        assertThat(format.waitFor()).as(Files.readString(log)).isZero();
        return java("kafka.Kafka", config);
    }

    /** Starts it again with its disk, after {@link #close} has killed it. */
    void restart() throws IOException {
        process = java("kafka.Kafka", config);
    }

    /** Takes the place of {@link #openFarLink}. */
    FarLink openControllerLink() throws IOException {
        return new FarLink(farPort, controllerPort, 0);
    }

    Map<String, Object> settings() {
        return Map.of("bootstrap.servers", address);
    }

    FarLink openFarLink(long delayMs) throws IOException {
        return new FarLink(farPort, farPort - 1, delayMs);
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private Process java(String... arguments) throws IOException {
        var command = new ArrayList<>(List.of(
                System.getProperty("java.home") + "/bin/java",
                "-Xmx512m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path")));
        command.addAll(List.of(arguments));
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
    }
}
