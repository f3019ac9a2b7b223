package io.starling.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.starling.api.v1.Outcome;
import io.starling.client.internal.transport.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One name has the addresses of two gateways, and DNS rotates them with each answer. */
class SeveralAddressesTest extends TwoGateways {
    private static final String NAME = "fleet_starling:7000";

    private final List<String> addresses = new ArrayList<>(List.of(first.address, second.address));

    private ClientOptions byName() {
        time.names.put(NAME, () -> {
            Collections.rotate(addresses, 1);
            return List.copyOf(addresses);
        });
        return options(List.of(NAME)).pinned(true).timeout(Duration.ofSeconds(30));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aNewClientGoesRoundASilentAddress(int silent) {
        both.get(silent).silent = true;
        StarlingClient client = connect(byName());

        assertThat(time.await(client.status())).isEqualTo(second.status);
        assertThat(write(client).outcome()).isEqualTo(Outcome.APPLIED);
        assertThat(time.nanos()).isLessThan(1000 * Loop.MILLI);
    }

    @Test
    void aRunningClientLeavesAnAddressWhoseCallsFail() {
        StarlingClient client = connect(byName());
        assertThat(write(client).outcome()).isEqualTo(Outcome.APPLIED);

        first.down = true;
        first.onWrite = (request, replies) -> replies.onError(Status.UNAVAILABLE.asException());

        assertThat(List.of(write(client), write(client))).allMatch(WriteResult::isApplied);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void anotherClusterAtOneOfTheAddressesIsAnErrorAtTheStartUnlessTheIdIsGiven(int at) throws InterruptedException {
        ScriptedGateway stranger = both.get(at);
        stranger.status = ScriptedGateway.cluster("trial", stranger.node());
        StarlingClient client = connect(byName());

        assertThatThrownBy(() -> time.await(client.status())).hasMessageContaining("different clusters");
        assertThat(write(client).error()).contains("different clusters");
        Export export = client.export();
        time.settle();
        assertThatThrownBy(export::next).hasMessageContaining("different clusters");

        assertThat(write(connect(byName().clusterId("c"))).outcome()).isEqualTo(Outcome.APPLIED);
        assertThat(stranger.openStreamsFor).isEmpty();
    }

    @Test
    void aNodeCountsForItsClusterWhileThatHasNoLeader() {
        first.leaderless = true;
        second.status = ScriptedGateway.cluster("trial", second.node());

        assertThatThrownBy(() -> time.await(connect(byName()).status())).hasMessageContaining("different clusters");
    }

    @Test
    void anotherClusterThatComesLaterIsNotUsedAtOneAddressOrAtAll() {
        StarlingClient client = connect(byName());
        time.await(client.status());

        second.status = ScriptedGateway.cluster("restored", first.node(), second.node());
        time.advance(5000);
        assertThat(time.await(client.status()).getClusterId()).isEqualTo("c");

        first.status = second.status;
        time.advance(5000);
        assertThatThrownBy(() -> time.await(client.status())).hasMessageContaining("another cluster");
        assertThat(write(client).outcome()).isEqualTo(Outcome.REFUSED);
    }

    @Test
    void waitsForANameThatIsNotKnownYetOutlastsItsLossAndFollowsItToNewAddresses() {
        addresses.clear();
        StarlingClient client = connect(byName());
        assertThatThrownBy(() -> time.await(client.status())).hasMessageContaining("Cannot reach " + NAME);
        assertThat(write(client).error()).contains("Cannot reach " + NAME);

        addresses.add(first.address);
        time.await(client.status());
        addresses.clear();
        time.advance(5000);
        time.await(client.status());
        assertThat(second.statusCalls).hasValue(0);

        first.down = true;
        addresses.add(second.address);
        assertThat(write(client).outcome()).isEqualTo(Outcome.APPLIED);
        time.advance(5000);
        int asked = first.statusCalls.get();
        first.down = false;
        time.advance(5000);
        assertThat(first.statusCalls).hasValue(asked);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "production", "0x1f", "12345678901234567"})
    void namesAnIdThatIsNone(String id) {
        assertThatThrownBy(() -> byName().clusterId(id)).hasMessageContaining(id);
    }

    private WriteResult write(StarlingClient client) {
        return time.await(client.write(Writes.update("car", 1, 0, 0).build()));
    }
}
