package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteReply;
import io.starling.cluster.env.Level;
import io.starling.verify.history.Event;
import io.starling.verify.history.HistoryFile;
import java.util.ArrayList;
import java.util.Collections;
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

        // Without the level, the check allows all that earlier levels did.
        var events = new ArrayList<Event>();
        HistoryFile.read(folder.resolve("history"), events::add);
        assertThat(events)
                .filteredOn(event -> event.kind() == Event.Kind.CLOCK)
                .map(event -> event.reply(ClusterStatus.parser()).getLevel())
                .containsOnly(Level.ofThisRelease());
    }

    @Test
    void directWritesApplyInASpaceThatWasJustMadeAgain() throws Exception {
        starling.run("up --nodes 1 --dir cluster --port " + starling.port);
        String server = " --timeout 60 --server 127.0.0.1:" + starling.port;
        starling.run("spaces put rides" + server);
        starling.run("spaces delete rides" + server);
        starling.run("spaces put rides" + server);

        starling.verify("--space rides --seconds 6 --record history" + server);

        var events = new ArrayList<Event>();
        HistoryFile.read(folder.resolve("history"), events::add);
        var outcomes = events.stream()
                .filter(event ->
                        event.kind() == Event.Kind.WRITE && !event.source().equals(Event.CLIENT))
                .flatMap(event -> event.reply(WriteReply.parser()).getOutcomesList().stream())
                .toList();
        // The first ones are refused, since they go before the clock is known.
        assertThat(Collections.frequency(outcomes, Outcome.REFUSED))
                .isLessThan(5 * Collections.frequency(outcomes, Outcome.APPLIED));
    }
}
