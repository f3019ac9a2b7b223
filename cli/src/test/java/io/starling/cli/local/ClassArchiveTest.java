package io.starling.cli.local;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.starling.bench.PlanOptions;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ClassArchiveTest {
    /** Nobody reads the rehearsal's output, and a refusal would only leave the region nodes' classes out. */
    @Test
    void theBenchAcceptsTheRehearsalsLoad() {
        PlanOptions options = CommandLine.populateCommand(new PlanOptions(), ClassArchive.LOAD.toArray(String[]::new));

        assertThatCode(() -> options.toPlan(1)).doesNotThrowAnyException();
    }
}
