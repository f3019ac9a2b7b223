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
    @ParameterizedTest
    @CsvSource({
        "100000, 0, 1, 2000000",
        "100000, 2, 2, 2000000",
        "100000, 7, 20, 2000000",
        "100000, 30, 20, 2000000",
        "3000, 2, 2, 50000"
    })
    void arraysServeAgainOnlyOnceTheirMessagesAreHeard(int bytes, int unheard, int mostArrays, int mostBytes) {
        SimNode node = new World(1).node("host").boot();
        node.spawn(Address.FIRST_HOST, env -> (from, message) -> {});
        var session = new Session(node.env(Address.FIRST_HOST), new Address("gateway", Address.QUERIES), 1, 1);
        var buffer = new SessionBuffer();
        List<ByteString> sent = new ArrayList<>();
        Set<byte[]> arrays = Collections.newSetFromMap(new IdentityHashMap<>());
        for (int number = 1; number <= 120; number++) {
            sent.add(take(buffer, bytes, number));
            session.send(
                    RegionMessage.newBuilder().setOrders(Orders.newBuilder().setInstalls(sent.get(number - 1))));
            take(buffer, bytes, 0); // As a frame that is set aside.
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
        assertThat(buffer.array().length).isLessThan(mostBytes);
    }

    private static ByteString take(SessionBuffer buffer, int bytes, int content) {
        int at = buffer.extend(bytes);
        Arrays.fill(buffer.array(), at, at + bytes, (byte) content);
        return buffer.take();
    }
}
