package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The recorder and its check against a real node. */
class VerifyIT extends EndToEnd {
    @Test
    void aHealthyNodeKeepsThePromisesAndItsRecordGivesTheSameVerdict() throws Exception {

        starling.run("up --nodes 1 --dir cluster --port " + starling.port);
        String live = starling.verify(
                "--seconds 6 --filler 100000 --timeout 60 --record history --server 127.0.0.1:" + starling.port);
        assertThat(live).contains("writes applied", "standing results", "WebSocket results", "one-shot answers");
        assertThat(live).contains("changes of fences=", " events=");
        assertThat(live).contains(starling.verify("--check history").strip());
    }
}
