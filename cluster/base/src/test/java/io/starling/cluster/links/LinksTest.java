package io.starling.cluster.links;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.relay.Forwarder;
import io.starling.cluster.relay.Relayed;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.Envelope;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Bare actors on links of 80 Mbit/s, which is 10 MB a second. */
class LinksTest {
    private static final int MEGABYTE = 1_000_000;

    private final World world = new World(1);

    @Test
    void anUrgentMessagePassesMegabytesAndNothingIsLostOrReordered() {
        Peer sender = peer("a", Address.WRITES);
        Peer receiver = peer("b", Address.LEDGER);
        for (int i = 0; i < 10; i++) {
            sender.send(receiver, MEGABYTE, Traffic.LIVE);
        }
        world.runFor(millis(500));
        assertThat(sender.env.backlog(receiver.env.self(), Traffic.LIVE)).isBetween(4L * MEGABYTE, 5L * MEGABYTE);
        assertThat(world.node("a").backlogged()).containsExactly("b");

        sender.send(receiver, 1, Traffic.URGENT);
        world.runFor(millis(50));
        assertThat(receiver.bytes % MEGABYTE).isOne();

        world.runFor(millis(3000));
        receiver.numbers.remove(Long.valueOf(11));
        assertThat(receiver.numbers).hasSize(10).isSorted();
        assertThat(sender.losses).isZero();
        assertThat(world.node("a").backlogged()).isEmpty();
    }

    @Test
    void repairFromManySendersTakesWhatIsSpareWhileLiveMessagesKeepUp() {
        Peer live = peer("a", Address.WRITES);
        Peer host = peer("b", Address.QUERIES);
        Peer copy = peer("b", Address.LEDGER);
        List<Peer> sources =
                Stream.of("c", "d", "e").map(node -> peer(node, Address.LEDGER)).toList();

        List.of("a", "b", "c", "d", "e").forEach(node -> world.network().capacity(node, 800));

        for (int round = 1; round <= 200; round++) {
            if (round == 50) {
                sources.forEach(source -> source.flood(copy, Traffic.REPAIR));
            }
            live.send(host, 640_000, Traffic.LIVE);
            world.runFor(millis(8));
            assertThat(round - host.numbers.size()).as("rounds under way").isLessThanOrEqualTo(6);
        }

        assertThat(copy.bytes).isBetween(22L * MEGABYTE, 26L * MEGABYTE);
    }

    @Test
    void onAFullLinkRepairGetsATrickle() {
        Peer host = peer("b", Address.QUERIES);
        Peer copy = peer("b", Address.LEDGER);
        peer("c", Address.LEDGER).flood(copy, Traffic.REPAIR);
        peer("a", Address.WRITES).flood(host, Traffic.LIVE);

        world.runFor(millis(30_000));

        assertThat(copy.bytes).isBetween(host.bytes / 100, host.bytes / 10);
        assertThat(copy.bytes + host.bytes).isGreaterThan(295L * MEGABYTE);
    }

    @ParameterizedTest(name = "through a relay: {0}")
    @ValueSource(booleans = {false, true})
    void aPausedPeerStopsItsSenderAndLosesNothing(boolean relayed) {
        Peer ledger = peer("a", Address.LEDGER);
        Peer host = peer("b", Address.FIRST_HOST);
        relayBy(relayed ? "r" : "", ledger, host);
        ledger.flood(host, Traffic.LIVE);
        world.runFor(millis(500));
        world.node("b").pause();
        long sent = ledger.sent;

        world.runFor(millis(10_000));
        assertThat(ledger.sent - sent).isLessThan(20);
        world.node("b").resume();
        world.runFor(millis(1000));

        assertThat(ledger.sent - sent).isGreaterThan(50);
        assertThat(host.numbers).isSorted().endsWith((long) host.numbers.size());
        assertThat(ledger.losses).isZero();
    }

    @Test
    void aSwampedActorStopsItsSender() {
        Peer ledger = peer("a", Address.LEDGER);
        Peer host = peer("b", Address.FIRST_HOST);
        world.node("b").stall(Address.FIRST_HOST, millis(5000));
        ledger.flood(host, Traffic.LIVE);

        world.runFor(millis(4900));
        assertThat(ledger.sent).isLessThan(60);
        world.runFor(millis(1100));
        assertThat(host.numbers).hasSizeGreaterThan(120).endsWith((long) host.numbers.size());
    }

    @ParameterizedTest
    @CsvSource({"'', b, true", "'', b, false", "r, b, true", "r, b, false", "r, r, true", "r, r, false"})
    void aSenderHearsOfALossWhereverItIs(String relay, String victim, boolean silently) {
        Peer ledger = peer("a", Address.LEDGER);
        Peer host = peer("b", Address.FIRST_HOST);
        relayBy(relay, ledger, host);
        ledger.flood(host, Traffic.LIVE);
        world.runFor(millis(500));

        (silently ? (Runnable) world.node(victim)::powerLoss : (Runnable) world.node(victim)::crash).run();
        world.runFor(millis(silently ? 1700 : 150));

        assertThat(ledger.losses).isPositive();
    }

    @Test
    void aChangeOfRelayCountsAsALoss() {
        Peer ledger = peer("a", Address.LEDGER);
        Peer host = peer("b", Address.FIRST_HOST);
        relayBy("r", ledger, host);
        ledger.send(host, 1, Traffic.LIVE);

        relayBy("s", ledger, host);

        assertThat(ledger.losses).isOne();
    }

    @Test
    void aSenderThatHeedsNoBacklogLosesItAndIsTold() {
        Peer sender = peer("a", Address.WRITES);
        Peer receiver = peer("b", Address.LEDGER);
        for (int i = 0; i < 40; i++) {
            sender.send(receiver, MEGABYTE, Traffic.LIVE);
        }
        world.runFor(millis(2000));

        assertThat(sender.losses).isOne();
        assertThat(receiver.numbers)
                .isSorted()
                .startsWith(1L)
                .endsWith(40L)
                .hasSize(40 - world.network().givenUp());
    }

    private Peer peer(String name, int slot) {
        SimNode node = world.node(name);
        world.network().capacity(name, 80);
        return Relayed.spawn(node.up() ? node : node.boot(), slot, Peer::new);
    }

    private void relayBy(String relay, Peer ledger, Peer host) {
        if (!relay.isEmpty()) {
            world.node(relay).boot().spawn(Address.RELAY, Forwarder::new);
            var view = Envelope.newBuilder();
            view.getViewBuilder()
                    .addRelaysBuilder()
                    .setRelay(relay)
                    .addNodes(host.env.self().node());
            ledger.env.execute(() -> ledger.env.send(ledger.env.self(), view.build()));
            world.runFor(millis(1));
        }
    }

    private static final class Peer implements Actor {
        final Env env;
        final List<Long> numbers = new ArrayList<>();
        long bytes;
        long sent;
        int losses;
        Runnable onRoom = () -> {};

        Peer(Env env) {
            this.env = env;
        }

        void send(Peer to, int size, Traffic traffic) {
            env.execute(() -> sendNow(to, size, traffic));
        }

        void flood(Peer to, Traffic traffic) {
            onRoom = () -> {
                if (env.hasRoom(to.env.self(), traffic)) {
                    sendNow(to, MEGABYTE / 10, traffic);
                    env.execute(onRoom);
                }
            };
            env.execute(onRoom);
        }

        private void sendNow(Peer to, int size, Traffic traffic) {
            var message = Envelope.newBuilder();
            message.getLedgerBuilder().getLookupBuilder().setToken(++sent).setId(ByteString.copyFrom(new byte[size]));
            env.send(to.env.self(), message.build(), traffic);
        }

        @Override
        public void onMessage(Address from, Envelope message) {
            if (message.hasLedger()) {
                numbers.add(message.getLedger().getLookup().getToken());
                bytes += message.getLedger().getLookup().getId().size();
            }
        }

        @Override
        public void onRoom(Address to) {
            onRoom.run();
        }

        @Override
        public void onLoss(Address to) {
            losses++;
        }
    }
}
