package io.starling.cluster.region;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.parts.Install;
import io.starling.cluster.parts.SessionBuffer;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.Orders;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.RegionMessage;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartServerTest {
    /** The host says nothing during a turn, so a long one would make its gateways move yet more parts. */
    @ParameterizedTest
    @ValueSource(ints = {1, 8})
    void aBurstOfStartsInOneRegionTakesAsManyTurnsWhateverTheThreadsAndTheIdleSessions(int threads) {
        var node = new World(1).node("host").boot();
        node.spawn(Address.FIRST_HOST, own -> (from, message) -> {});
        node.spawn(Address.QUERIES, own -> (from, message) -> {});
        Env env = node.env(Address.FIRST_HOST);
        var server = new PartServer(env, new Long2ObjectOpenHashMap<>(), threads, 4L << 30);
        server.sessions.onGateways(
                List.of(Peer.newBuilder().setNode("host").setIncarnation(1).build()));
        server.onMessage(new Address("host", Address.FIRST_HOST), installs(0, env.incarnation()));
        server.onMessage(new Address("host", Address.QUERIES), installs(5000, env.incarnation()));

        int turns = 0;
        for (; server.sessions.all().stream().anyMatch(session -> session.hasDueParts(0)); turns++) {
            server.serve();
        }

        assertThat(turns).isEqualTo(5);
    }

    private static RegionMessage installs(int count, long hostIncarnation) {
        var buffer = new SessionBuffer();
        var install = new Install();
        for (install.part = 1; install.part <= count; install.part++) {
            install.write(buffer, ByteString.EMPTY, ByteString.EMPTY);
        }
        return RegionMessage.newBuilder()
                .setGatewayIncarnation(1)
                .setSession(1)
                .setNumber(1)
                .setAttempt(1)
                .setOrders(
                        Orders.newBuilder().setHostIncarnation(hostIncarnation).setInstalls(buffer.take()))
                .build();
    }
}
