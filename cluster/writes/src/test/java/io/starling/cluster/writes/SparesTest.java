package io.starling.cluster.writes;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.NodeRoom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SparesTest {
    @Test
    void aSmallNodeKeepsLittleAfterABurstOfLargeRequests() {
        assertThat(keptMiB(86 << 20)).isOne();
        assertThat(keptMiB(4L << 30)).isEqualTo(16);
    }

    private static int keptMiB(long roomBytes) {
        var spares = new Spares<Integer>(() -> 0, mib -> mib << 20, new NodeRoom(roomBytes));
        for (int i = 0; i < 32; i++) {
            spares.give(1);
        }
        return Stream.generate(spares::take).limit(32).mapToInt(mib -> mib).sum();
    }
}
