package io.starling.cli.remote;

import com.google.common.util.concurrent.Uninterruptibles;
import io.starling.cli.fences.DefaultName;
import io.starling.cli.fences.Forwarding;
import io.starling.cli.fences.KafkaSink;
import io.starling.cli.fences.Sink;
import io.starling.cli.fences.Webhook;
import io.starling.cli.ingest.KafkaOptions;
import io.starling.client.EventStream;
import io.starling.client.Fences;
import io.starling.model.FenceRules;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "forward",
        description = {
            "Delivers a channel's events to Kafka or a webhook, at least once and in order, until it is stopped.",
            "The cluster keeps its place, so it goes on from there on any machine."
        })
public final class ForwardCommand implements Callable<Integer> {
    private static final Duration TIME_TO_STOP = Duration.ofSeconds(10);

    static final class Target {
        @Option(names = "--kafka", paramLabel = "HOST:PORT", description = "One or more brokers.")
        @Nullable
        String brokers;

        @Option(names = "--webhook", paramLabel = "URL", description = "Gets posts of JSON Lines.")
        @Nullable
        URI webhook;

        @Option(
                names = "--retire",
                paramLabel = "NAME",
                description = "Only forget a forwarder that has stopped for good.")
        @Nullable
        String retired;
    }

    @ArgGroup(multiplicity = "1")
    Target target = new Target();

    @Option(names = "--channel", paramLabel = "NAME", description = "The channel to deliver.")
    String channel = "";

    @Option(names = "--topic", paramLabel = "NAME", description = "For Kafka. Default: the channel's name.")
    @Nullable
    String topic;

    @Option(names = "--kafka-config", paramLabel = "FILE", description = "Properties for Kafka's producer.")
    @Nullable
    Path kafkaConfig;

    @Option(
            names = "--header",
            paramLabel = "'NAME: VALUE'",
            defaultValue = "${env:STARLING_WEBHOOK_HEADER}",
            description = "For the webhook. Default: STARLING_WEBHOOK_HEADER, which other users cannot see.")
    List<String> headers = new ArrayList<>();

    @Option(
            names = "--name",
            paramLabel = "NAME",
            description = "Names its place. Default: from the channel and the target.")
    @Nullable
    String name;

    @Option(
            names = "--from",
            paramLabel = "PLACE",
            description = "Give up its place, and begin at oldest, now or a cursor.")
    @Nullable
    String from;

    @Option(names = "--until-caught-up", description = "Stop after the events that there are now.")
    boolean untilCaughtUp;

    @Mixin
    ServerOptions server = new ServerOptions();

    private volatile boolean stopped;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (target.retired != null) {
            try (var client = server.connect()) {
                Forwarding.retire(client.fences(), target.retired);
            }
            System.out.println("Retired " + target.retired + ".");
            return 0;
        }
        FenceRules.checkName("--channel", channel);
        var ended = new CountDownLatch(1);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            stopped = true;
            var unused = Uninterruptibles.awaitUninterruptibly(ended, TIME_TO_STOP);
            System.err.flush();
        }));
        try (Sink sink = sink();
                var client = server.connect()) {
            long last = untilCaughtUp ? ServerOptions.await(client.get(".")).getSnapshot() : Long.MAX_VALUE;
            String start = "oldest".equals(from) ? EventStream.OLDEST : from;
            var forwarding =
                    new Forwarding(client.fences(), name(client.fences()), channel, start, System.err::println);
            System.out.println("Delivered " + forwarding.run(sink, last, () -> stopped) + " events.");
        } finally {
            ended.countDown();
        }
        return 0;
    }

    private Sink sink() throws IOException {
        return target.webhook != null
                ? new Webhook(target.webhook, headers)
                : new KafkaSink(KafkaOptions.settings(Objects.requireNonNull(target.brokers), kafkaConfig), topic());
    }

    private String topic() {
        return topic == null ? channel : topic;
    }

    private String name(Fences fences) throws IOException, InterruptedException {
        if (name != null) {
            return name;
        }
        String brokers = target.brokers;
        DefaultName names = brokers == null
                ? DefaultName.ofWebhook(channel, Objects.requireNonNull(target.webhook), headers)
                : DefaultName.ofKafka(channel, brokers, topic(), KafkaOptions.settings(brokers, kafkaConfig));
        Forwarding.rename(fences, names, channel, System.err::println);
        return names.present();
    }
}
