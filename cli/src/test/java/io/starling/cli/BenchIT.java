package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import org.junit.jupiter.api.Test;

/** The bench and its oracle against a real node. */
class BenchIT extends EndToEnd {

    @Test
    void aSmallAwkwardCityGetsNoWrongAnswer() throws Exception {
        JsonNode figures = playWithNothingWrong("awkward");
        assertThat(figures.at("/oracle/fleetCounted").asInt()).isEqualTo(2000);
        assertThat(figures.at("/writes/due").asInt()).isEqualTo(4000);
        assertThat(figures.get("freshnessMs").fieldNames())
                .toIterable()
                .contains("p50", "p99", "p999", "worstWindowP99", "hottestP99");
    }

    /** This seed draws marks, removals and repeated reports. */
    @Test
    void norDoesADrawnOneWithClaims() throws Exception {
        JsonNode figures = playWithNothingWrong("mixed --seed 79");
        assertThat(figures.at("/oracle/checked/CLAIM_WON").asInt()).isPositive();
        assertThat(figures.at("/oracle/fleetCounted").asInt()).isPositive();
        assertThat(figures.get("drew").toString()).contains("Incident");
    }

    @Test
    void norDoesOneWithFencesWhichAreGoneAfterwards() throws Exception {
        JsonNode figures = playWithNothingWrong("fences");
        assertThat(figures.at("/fences/eventsChecked").asInt()).isPositive();
        assertThat(starling.run("fences list --server 127.0.0.1:" + starling.port))
                .doesNotContain("bench-");
    }

    private JsonNode playWithNothingWrong(String scenario) throws Exception {
        starling.run("up --nodes 1 --dir cluster --port " + starling.port);
        String output = starling.run("bench --scale 0.0005 --warmup 4 --seconds 4 --retry 20 --json --scenario "
                + scenario + " --server 127.0.0.1:" + starling.port);
        JsonNode figures = new ObjectMapper().readTree(output.substring(output.lastIndexOf("\n{")));
        assertThat(figures.get("wrong").asLong()).as(output).isZero();
        assertThat(figures.get("checked").asLong()).isPositive();
        return figures;
    }
}
