package io.starling.cluster.ledger.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.api.v1.StoredObject;
import io.starling.cluster.env.Level;
import io.starling.cluster.ledger.LoneCopy;
import io.starling.cluster.port.Encodings;
import io.starling.cluster.wire.ImagePart;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Some copies of a shard replay a release's log and others load its checkpoint, and all must come out as it did. */
class ReleasedLogsTest {
    static List<Path> logs() throws IOException {
        return filesIn("src/test/formats/logs");
    }

    static List<Path> steps() throws IOException {
        return filesIn(System.getProperty("steps", "src/test/formats/steps"));
    }

    private static List<Path> filesIn(String folder) throws IOException {
        try (Stream<Path> files = Files.list(Path.of(folder))) {
            return files.sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("logs")
    void everyRowDoesWhatItDidInItsRelease(Path file) throws IOException {
        RecordedLog log = RecordedLog.read(file);
        List<TestTable> copies = new ArrayList<>(List.of(new TestTable()));
        for (RecordedLog.Step step : log.steps()) {
            copies.forEach(copy -> apply(log.format(), step, copy.table));
            if (!step.checkpoint().isEmpty()) {
                copies.add(load(step.checkpoint()));
            }
            for (TestTable copy : copies) {
                copy.snapshot = step.snapshot();
                copy.table.reach(step.snapshot(), null);
                String place = "copy " + copies.indexOf(copy) + " at step "
                        + log.steps().indexOf(step);
                assertThat(RecordedLog.digest(contents(copy))).as(place).isEqualTo(step.digest());
                assertThat(copy.table.weight())
                        .as(place)
                        .isEqualTo(copies.get(0).table.weight());
                assertThat(compared(copy.table, Level.SIX))
                        .as(place)
                        .isEqualTo(compared(copies.get(0).table, Level.SIX));
            }
        }
        assertThat(copies).hasSizeGreaterThan(1);
    }

    @ParameterizedTest
    @MethodSource("steps")
    void everyStepDoesWhatItDidInItsRelease(Path file) throws IOException {
        List<LoneCopy> copies = new ArrayList<>(List.of(RecordedStep.emptyCopy()));
        for (RecordedStep each : RecordedStep.read(file)) {
            for (LoneCopy copy : copies) {
                assertThat(RecordedStep.take(copy, each.step(), each.recoveredFrom(), each.batches()))
                        .as(
                                "copy %d at step %d",
                                copies.indexOf(copy), each.step().getNumber())
                        .isEqualTo(each.digest());
                int level = Math.max(Level.SIX, each.step().getLevel());
                assertThat(compared(copy.table, level)).isEqualTo(compared(copies.get(0).table, level));
            }
            each.checkpoint().ifPresent(saved -> copies.add(saved.load(each.step())));
        }
        assertThat(copies).hasSizeGreaterThan(1);
    }

    /** What the copies of a shard compare. */
    private static long compared(Table table, int level) {
        try (var digest = new TableDigest(table, level)) {
            digest.advance(Integer.MAX_VALUE);
            return digest.value();
        }
    }

    private static void apply(int format, RecordedLog.Step step, Table table) {
        if (format == 1) {
            new Format1Table(table).apply(step.entries(), step.snapshot());
        } else {
            // A batch of format 2 names neither its format nor a limit.
            var entries = format == 2
                    ? new TestEntries(step.entries(), 0, 0)
                    : new TestEntries(step.entries(), format, step.limit());
            new Applier(null).apply(table, entries, step.snapshot());
        }
    }

    private static TestTable load(List<ByteString> checkpoint) {
        var copy = new TestTable();
        copy.table = TableImage.load(
                0,
                2,
                checkpoint.stream()
                        .map(part -> Format1Table.convert(Encodings.parse(ImagePart.parser(), part)))
                        .toList());
        return copy;
    }

    private static List<StoredObject> contents(TestTable copy) {
        return Stream.concat(
                        copy.slots().stream().map(slot -> slot.orElse(StoredObject.getDefaultInstance())),
                        copy.keys().stream())
                .toList();
    }
}
