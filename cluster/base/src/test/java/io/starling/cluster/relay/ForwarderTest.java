package io.starling.cluster.relay;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Envelopes;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.Envelope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntBinaryOperator;
import org.junit.jupiter.api.Test;

/** Hosts that report each snapshot to a gateway, through one relay. */
class ForwarderTest {
    private static final int HOSTS = 20;
    private static final int ROUNDS = 40;
    private static final int ROUND_MILLIS = 47;
    private static final int SILENT = -1;
    private static final Address RELAY = new Address("relay", Address.RELAY);
    private static final Address GATEWAY = new Address("gateway", Address.QUERIES);

    private final World world = new World(1);
    private final Parcels parcels = new Parcels();
    /** By host, how long each of its parcels took. */
    private final Map<String, List<Long>> waitedMillis = new HashMap<>();

    private int bundles;

    @Test
    void aRoundIsOneMessage() {
        run((round, host) -> host);

        assertThat(waitedMillis.values()).hasSize(HOSTS).allMatch(waits -> waits.size() == ROUNDS);
        assertThat(bundles)
                .as("with those of the first round, whose senders are unknown")
                .isLessThanOrEqualTo(ROUNDS + 5);
    }

    @Test
    void aHostThatStaysLateHoldsUpTheOthersOnce() {
        run((round, host) -> host == 1 && round >= 10 ? 35 : 0);

        assertThat(waitedMillis.get("h0"))
                .hasSize(ROUNDS)
                .filteredOn(wait -> wait > 5)
                .hasSize(1);
        assertThat(waitedMillis.get("h1")).hasSize(ROUNDS).allMatch(wait -> wait <= 5);
    }

    @Test
    void aSpareThatIsAskedNowAndThenHoldsUpOnlyTheRoundAfter() {
        run((round, host) -> host != 1 || round % 10 == 5 ? 0 : SILENT);

        assertThat(waitedMillis.get("h0"))
                .hasSize(ROUNDS)
                .filteredOn(wait -> wait > 5)
                .hasSize(ROUNDS / 10);
    }

    @Test
    void aHostThatIsOnTimeAgainIsWaitedForAgain() {
        run((round, host) -> host != 1 ? 0 : round == 10 ? 35 : 10);

        assertThat(bundles).isLessThanOrEqualTo(ROUNDS + 4);
    }

    @Test
    void hostsThatAreLateOneAfterAnotherMakeFewMoreMessages() {
        run((round, host) -> host == 0 ? 0 : 25 + host);

        assertThat(waitedMillis.values()).hasSize(HOSTS).allMatch(waits -> waits.size() == ROUNDS);
        assertThat(bundles).isLessThanOrEqualTo(2 * ROUNDS + 5);
    }

    /** Takes, for a round and a host, how many milliseconds after the round's start the host sends. */
    private void run(IntBinaryOperator delayMillis) {
        world.node(RELAY.node()).boot().spawn(RELAY.slot(), Forwarder::new);
        world.node(GATEWAY.node()).boot().spawn(GATEWAY.slot(), env -> (Actor) this::onBundle);
        for (int host = 0; host < HOSTS; host++) {
            world.node("h" + host).boot().spawn(Address.FIRST_HOST, env -> (Actor) (from, message) -> {});
            Env env = world.node("h" + host).env(Address.FIRST_HOST);
            for (int round = 0; round < ROUNDS; round++) {
                int delay = delayMillis.applyAsInt(round, host);
                long snapshot = 1000L * ROUND_MILLIS * (round + 1);
                if (delay != SILENT) {
                    env.schedule(millis((long) round * ROUND_MILLIS + delay), () -> report(env, snapshot));
                }
            }
        }
        world.runFor(millis((ROUNDS + 2L) * ROUND_MILLIS));
    }

    private void report(Env host, long snapshot) {
        var own = new Bundles(host);
        Envelope stamped = Envelope.newBuilder().setOrder(world.nanos()).build();
        own.add(
                new Way(RELAY, Traffic.LIVE),
                parcels.labelOf(host.self()),
                parcels.labelOf(GATEWAY),
                stamped,
                snapshot);
        own.send();
    }

    private void onBundle(Address relay, Envelope message) {
        assertThat(relay).isEqualTo(RELAY);
        bundles++;
        Parcels.read(
                message.getBundle().getParcels(),
                (from, to, envelope) -> waitedMillis
                        .computeIfAbsent(parcels.addressOf(from).node(), host -> new ArrayList<>())
                        .add((world.nanos() - Envelopes.parse(envelope).getOrder()) / 1_000_000));
    }
}
