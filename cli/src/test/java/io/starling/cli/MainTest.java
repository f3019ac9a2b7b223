package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class MainTest {
    /** One command whose options picocli rejects stops all the others too. */
    @Test
    void everyCommandHasOptionsThatCanBeRead() {
        assertThat(Main.commands())
                .allSatisfy(command ->
                        assertThat(new CommandLine(command).getUsageMessage()).contains("Usage:"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "replay f --ttl 1d",
                "replay f --max-gap 2f",
                "fences load f --channel c --dwell 2d",
                "node --event-hours 7d"
            })
    void aNumberWithAUnitIsRefused(String command) {
        assertThatThrownBy(() -> Main.parser(Main.commands()).parseArgs(command.split(" ", -1)))
                .hasMessageContaining("no plain number");
    }
}
