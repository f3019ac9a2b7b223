package io.starling.cluster.manager;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.sim.World;
import io.starling.cluster.wire.CutNotice;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.HostReport;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LateHostsTest {
    private CutNotice notice = CutNotice.getDefaultInstance();

    @ParameterizedTest(name = "{3} of three hosts {0} ms late, for queries: {1}")
    @CsvSource({"1000, false, true, 3", "1000, true, false, 3", "2500, true, false, 3", "1000, false, false, 1"})
    void hostsHoldUpWritesForTheirRowsAndNeverForTheirQueries(
            long lateMillis, boolean queries, boolean holdsUp, int hosts) {
        var cluster = new TestCluster(3);
        cluster.place(100, 10);
        cluster.world.network().tap((from, to, message) -> {
            notice = message.getCuts().hasNotice() ? message.getCuts().getNotice() : notice;
            if (message.getReport().getHost().getSnapshot() == 0
                    || from.node().compareTo(TestCluster.name(hosts)) >= 0) {
                return message;
            }
            Envelope.Builder late = message.toBuilder();
            HostReport.Builder host = late.getReportBuilder().getHostBuilder();
            host.setSnapshot(host.getSnapshot() - 1_000 * lateMillis).setMostlyQueries(queries);
            return late.build();
        });
        cluster.world.runFor(World.millis(3_000));

        assertThat(notice.getHostLag().getMicros() > (holdsUp ? 650_000 : 500_000))
                .isEqualTo(holdsUp);
    }
}
