package io.starling.cli.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.StoredObject;
import io.starling.cli.remote.ReplayCommand;
import io.starling.client.Writes;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A trace that overlaps with what the cluster has. */
class LateTraceTest {
    private static final long NOON_SECONDS = 1_700_000_000;

    /** More than a replay has unsettled at once, so that it hears of the first line before it sends the last. */
    private static final int FIXES = 60_000;

    @Test
    void aLineThatIsTooLateFailsAlone(@TempDir Path folder) throws Exception {
        String late = "id,time,lat,lon,tags\nbus,%d,50,10,free\n".formatted(NOON_SECONDS + 5);
        String vans = IntStream.rangeClosed(1, FIXES)
                .mapToObj(fix -> "van-%d,%d,50,10,free\n".formatted(fix % 100, NOON_SECONDS + 10 + fix))
                .collect(Collectors.joining());
        Path trace = Files.writeString(folder.resolve("trace.csv"), late + vans);
        var errors = new StringWriter();
        try (var node = new FixtureNode(folder.resolve("node"))) {
            for (int fix = 0; fix < 20; fix++) {
                long millis = 1000 * (NOON_SECONDS + 30L * fix);
                node.client.write(Writes.update("bus", millis, 10, 50).build()).join();
            }

            int exit = new CommandLine(new ReplayCommand())
                    .setErr(new PrintWriter(errors))
                    .execute(trace.toString(), "--speed", "max", "--timeout", "60", "--server", node.address());

            assertThat(node.export().getObjectsList())
                    .extracting(StoredObject::getSeq)
                    .contains(1000 * (NOON_SECONDS + 10 + FIXES));
            assertThat(exit).isOne();
            assertThat(errors.toString()).contains("1 invalid", "line 2 was invalid: the write is so late");
        }
    }
}
