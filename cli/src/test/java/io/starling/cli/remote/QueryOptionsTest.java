package io.starling.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class QueryOptionsTest {
    @Test
    void aTagWithACommaStandsInQuotes() throws IOException {
        var options = CommandLine.populateCommand(new QueryOptions(), "--nearest", "1,2", "--none", "x,\"a,b\",\"y\"");
        assertThat(options.query().getFilter().getNoneList()).containsExactly("x", "a,b", "\"y\"");
    }
}
