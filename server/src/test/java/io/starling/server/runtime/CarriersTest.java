package io.starling.server.runtime;

import static io.starling.server.runtime.TestNode.message;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.channel.EventLoop;
import io.starling.cluster.env.Address;
import io.starling.cluster.wire.Envelope;
import io.starling.server.net.Certificates;
import io.starling.server.net.Tls;
import io.starling.server.runtime.TestNode.Probe;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(TestNode.PATIENCE_SECONDS)
class CarriersTest {
    @TempDir
    Path folder;

    @ParameterizedTest(name = "TLS {0}")
    @ValueSource(booleans = {false, true})
    void messagesStayWholeAndInOrderWhileTheSocketsKeepChangingLoops(boolean secure) throws Exception {
        Tls tls = secure ? tls() : null;
        try (var one = new TestNode("test", TestNode.freeName(), tls);
                var other = new TestNode("test", TestNode.freeName(), tls)) {
            Probe sender = one.spawn(Address.WRITES);
            Probe receiver = other.spawn(Address.LEDGER);
            keepMoving(one.platform, Address.WRITES);
            keepMoving(other.platform, Address.LEDGER);
            var random = new Random(1);
            for (int burst = 0; burst < 200; burst++) {
                List<Envelope> sent = new ArrayList<>();
                for (int i = 0; i < 10; i++) {
                    byte[] payload =
                            new byte[burst % 50 == 9 && i == 5 ? 3 << 20 : random.nextInt(1 << random.nextInt(17))];
                    random.nextBytes(payload);
                    sent.add(message(10L * burst + i, ByteString.copyFrom(payload)));
                    sender.send(receiver.env.self(), sent.get(i));
                }
                for (Envelope expected : sent) {
                    assertThat(receiver.next().message().equals(expected))
                            .as("message %d", expected.getCut().getSnapshot())
                            .isTrue();
                }
            }
            assertThat(sender.losses).isEmpty();
        }
    }

    @Test
    void aSenderWhoseSocketIsAwayHearsOfItsLossAndConnectsAgain() throws Exception {
        String name = TestNode.freeName();
        try (var one = new TestNode("test", TestNode.freeName(), null)) {
            Probe sender = one.spawn(Address.WRITES);
            sender.keepSending(new Address(name, Address.LEDGER));
            keepMoving(one.platform, Address.WRITES);
            for (int run = 0; run < 5; run++) {
                try (var other = new TestNode("test", name, null)) {
                    Probe receiver = other.spawn(Address.LEDGER);
                    keepMoving(other.platform, Address.LEDGER);
                    for (long first = receiver.next().number(), i = 1; i < 50; i++) {
                        assertThat(receiver.next().number()).isEqualTo(first + i);
                    }
                    sender.losses.clear();
                }
                assertThat(sender.losses.take().node()).isEqualTo(name);
            }
        }
    }

    @Test
    void onlyALoopThatItsSocketsKeepHalfFullGetsCarriers() throws Exception {
        try (var node = new TestNode("test", TestNode.freeName(), null)) {
            node.spawn(Address.WRITES);
            ActorLoop home = node.platform.actor(Address.WRITES).loop;
            List<CarrierLoop> made = new ArrayList<>();
            var carriers = new Carriers(
                    home,
                    home.endpoint,
                    4,
                    () -> {
                        made.add(node.platform.newCarrier());
                        return made.get(made.size() - 1);
                    },
                    0);
            long second = TimeUnit.SECONDS.toNanos(1);

            home.submit(() -> carriers.review(second, second)).sync();
            home.submit(() -> carriers.review(14 * second / 10, 2 * second)).sync();
            home.submit(() -> carriers.review(2 * second, 3 * second)).sync();
            assertThat(made).isEmpty();
            home.submit(() -> carriers.review(26 * second / 10, 4 * second)).sync();
            assertThat(made).hasSize(2);
        }
    }

    private static void keepMoving(ThreadPlatform platform, int slot) {
        ActorLoop home = platform.actor(slot).loop;
        List<EventLoop> loops = List.of(home, platform.newCarrier(), platform.newCarrier());
        var random = new Random(slot);
        var unused = home.scheduleWithFixedDelay(
                () -> home.endpoint.carryOn(List.of(loops.get(random.nextInt(loops.size())))),
                0,
                200,
                TimeUnit.MICROSECONDS);
    }

    private Tls tls() throws Exception {
        Path own = folder.resolve("node");
        Certificates.openAuthority(folder).issue(own, List.of("127.0.0.1"), Duration.ofDays(1));
        return Tls.load(own);
    }
}
