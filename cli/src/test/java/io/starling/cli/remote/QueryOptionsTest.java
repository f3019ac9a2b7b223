package io.starling.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.api.v1.Range;
import io.starling.client.Queries;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class QueryOptionsTest {
    @Test
    void aTagWithACommaStandsInQuotes() throws IOException {
        var options = CommandLine.populateCommand(new QueryOptions(), "--nearest", "1,2", "--none", "x,\"a,b\",\"y\"");
        assertThat(options.query().getFilter().getNoneList()).containsExactly("x", "a,b", "\"y\"");
    }

    @Test
    void aRangeMayLackABoundOrBeOneValue() {
        assertThat(where("a=-1.5..", "b=..2", "c=d=1..2e3", "e=4"))
                .containsExactly(
                        Queries.atLeast("a", -1.5),
                        Queries.atMost("b", 2),
                        Queries.between("c=d", 1, 2000),
                        Queries.between("e", 4, 4));
        for (String bad : List.of("a", "a=", "a=1...2", "a=1-2", "a>=1")) {
            assertThatThrownBy(() -> where(bad)).hasMessageContaining("--where takes");
        }
    }

    private static List<Range> where(String... ranges) {
        var options = new FilterOptions();
        options.where = List.of(ranges);
        return options.filter().getWhereList();
    }
}
