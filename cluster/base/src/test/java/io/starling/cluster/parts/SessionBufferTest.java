package io.starling.cluster.parts;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.cluster.env.Address;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.Orders;
import io.starling.cluster.wire.RegionMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SessionBufferTest {
    private static final int MESSAGE_BYTES = 100_000;

    @ParameterizedTest
    @CsvSource({"0, 1", "2, 2", "7, 20", "30, 20"})
    void arraysServeAgainOnlyOnceTheirMessagesAreHeard(int unheard, int mostArrays) {
        SimNode node = new World(1).node("host").boot();
        node.spawn(Address.FIRST_HOST, env -> (from, message) -> {});
        var session = new Session(node.env(Address.FIRST_HOST), new Address("gateway", Address.QUERIES), 1, 1);
        var buffer = new SessionBuffer();
        List<ByteString> sent = new ArrayList<>();
        Set<byte[]> arrays = Collections.newSetFromMap(new IdentityHashMap<>());
        for (int number = 1; number <= 120; number++) {
            sent.add(take(buffer, number));
            session.send(
                    RegionMessage.newBuilder().setOrders(Orders.newBuilder().setInstalls(sent.get(number - 1))));
            take(buffer, 0); // As a frame that is set aside.
            int heard = Math.max(0, number - unheard);
            for (int index = heard; index < number; index++) {
                assertThat(sent.get(index).byteAt(0)).isEqualTo((byte) (index + 1));
            }
            session.receive(
                    RegionMessage.newBuilder().setSignal(true).setHeard(heard).build());
            buffer.reuseHeard(session);
            if (number > 40) {
                arrays.add(buffer.array());
            }
        }
        assertThat(arrays.size()).isLessThanOrEqualTo(mostArrays);
    }

    private static ByteString take(SessionBuffer buffer, int content) {
        int at = buffer.extend(MESSAGE_BYTES);
        Arrays.fill(buffer.array(), at, at + MESSAGE_BYTES, (byte) content);
        return buffer.take();
    }
}
