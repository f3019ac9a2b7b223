package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class MainTest {
    /** One command whose options picocli rejects stops all the others too. */
    @Test
    void everyCommandHasOptionsThatCanBeRead() {
        assertThat(Main.commands())
                .allSatisfy(command ->
                        assertThat(new CommandLine(command).getUsageMessage()).contains("Usage:"));
    }
}
