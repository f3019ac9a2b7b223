package io.starling.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.bench.city.City;
import io.starling.bench.load.Part;
import io.starling.bench.oracle.Oracle;
import io.starling.bench.oracle.Verdict;
import io.starling.bench.plan.Scenario;
import io.starling.bench.record.Finding;
import io.starling.bench.record.Measurements;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordTest {
    private static final City CITY = Plans.city(3, Scenario.RUSH, 0.0005);

    private final List<String> complaints = new ArrayList<>();
    private final Oracle oracle = new Oracle(CITY, complaints::add);

    @Test
    void roundedAcksRaiseNoFalseAlarmAndHideNoLostWrite(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("record");
        try (var record = new RecordWriter(file, CITY.plan(), Part.WHOLE)) {
            ToyCluster cluster = new ToyCluster(CITY, record);
            cluster.write(3, 0, 0);
            cluster.write(16, 0, 1);
            cluster.write(3, 0, 0);
            cluster.tellTruths(500, 44);
            cluster.tamper(77, 21, Long.MAX_VALUE);
            cluster.count(ToyCluster.snapshotAt(50));
            record.finish(Measurements.newBuilder().setStartMillis(5).build());
        }
        assertThat(MergeCommand.replay(file, oracle).getStartMillis()).isEqualTo(5);
        Verdict verdict = oracle.finish();
        assertThat(verdict.checked()).isEqualTo(500);
        assertThat(verdict.wrongByKind()).as("%s", complaints).isEqualTo(Map.of(Finding.Kind.LOST_WRITE, 1L));
    }

    @Test
    void theRecordOfAPartThatDidNotFinishIsRefused(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("record");
        new RecordWriter(file, CITY.plan(), Part.WHOLE).close();
        assertThatThrownBy(() -> MergeCommand.replay(file, oracle)).hasMessageContaining("cut off");
    }
}
