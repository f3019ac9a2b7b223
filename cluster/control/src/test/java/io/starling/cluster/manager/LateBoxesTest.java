package io.starling.cluster.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.Heartbeat;
import io.starling.cluster.wire.HostReport;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.cluster.wire.Region;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which box sets the pace of writes. */
class LateBoxesTest {
    private static final long SECOND_MICROS = 1_000_000;
    private static final long NOW_MICROS = 1000 * SECOND_MICROS;

    private final Configuration configuration = new Configuration();
    private final Roll roll = new Roll(configuration, new Random(1), 0, 0);
    private long regions;

    @ParameterizedTest(name = "{1} of {0} boxes are 1, 2, 3... s late")
    @CsvSource({"1, 1, 1", "9, 1, 1", "9, 3, 3", "10, 1, 0", "10, 2, 1", "100, 10, 0", "100, 11, 1", "100, 30, 20"})
    void writesFollowTheLatestBoxButForATenth(int boxes, int late, long lagSeconds) {
        for (int box = 0; box < boxes; box++) {
            host(box, box < late ? box + 1 : 0, Region.Phase.SERVING);
        }

        assertThat(lagMicros()).isEqualTo(lagSeconds * SECOND_MICROS);
    }

    @Test
    void aBoxIsAsLateAsTheQuickerOfItsTwins() {
        for (int box = 0; box < 20; box++) {
            host(box, box % 2 == 0 ? 2 : 7, Region.Phase.SERVING);
            host(box, box % 2 == 0 ? 7 : 2, Region.Phase.SERVING);
            host(box, 0, Region.Phase.BUILDING);
        }

        assertThat(lagMicros()).isEqualTo(2 * SECOND_MICROS);
    }

    private void host(int box, long lateSeconds, Region.Phase phase) {
        Peer process = Peer.newBuilder().setNode("n" + ++regions).build();
        NodeRecord node = NodeRecord.newBuilder().setPeer(process).setHosts(1).build();
        var change = Reconfiguration.newBuilder().addJoined(node);
        change.addRegionsBuilder()
                .setPath(Integer.toBinaryString(box))
                .getRegionBuilder()
                .setId(regions)
                .setOwner(process)
                .setPhase(phase);
        configuration.apply(change.build());
        var report = HostReport.newBuilder().setSnapshot(NOW_MICROS - lateSeconds * SECOND_MICROS);
        roll.onHeartbeat(
                process.getNode(),
                Heartbeat.newBuilder().setNode(node).setHost(report).build(),
                0);
    }

    private long lagMicros() {
        var pace = new Pace();
        pace.review(configuration, roll, NOW_MICROS);
        return pace.latest().getMicros();
    }
}
