package io.starling.verify.drive;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteReply;
import io.starling.verify.history.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SuccessesTest {
    private final Successes successes = new Successes();

    @ParameterizedTest
    @CsvSource({"BATCH, batches", "MEMBERS, lists of members", "FENCE, changes of fences", "GET, client's lookups"})
    void aKindIsNamedUntilItSucceeds(Event.Kind kind, String name) {
        successes.accept(Event.noted(kind, Event.CLIENT, 0, 0, "UNAVAILABLE"));
        successes.accept(Event.noted(kind, "gateway:1", 0, 0, ""));
        assertThat(successes.lacking().orElseThrow()).contains(name);

        successes.accept(Event.noted(kind, Event.CLIENT, 0, 0, ""));

        assertThat(successes.lacking().orElseThrow()).doesNotContain(name);
    }

    @Test
    void aRefusalIsNoSuccess() {
        write(Outcome.REFUSED);
        assertThat(successes.lacking().orElseThrow()).contains("direct writes");

        write(Outcome.APPLIED);

        assertThat(successes.lacking().orElseThrow())
                .doesNotContain("direct writes")
                .contains("client's writes");
    }

    @Test
    void aStatusCountsOnlyIfItIsAsNewAsTheLastAnswers() {
        status(99);
        assertThat(successes.lackingStatus(100)).isPresent();

        status(100);
        status(98);

        assertThat(successes.lackingStatus(100)).isEmpty();
    }

    private void status(long snapshot) {
        ClusterStatus status = ClusterStatus.newBuilder().setSnapshot(snapshot).build();
        successes.accept(Event.of(Event.Kind.CLOCK, Event.CLIENT, 0, 0, Empty.getDefaultInstance(), status));
    }

    private void write(Outcome outcome) {
        WriteReply reply = WriteReply.newBuilder().addOutcomes(outcome).build();
        successes.accept(Event.of(Event.Kind.WRITE, "gateway:1", 0, 0, Empty.getDefaultInstance(), reply));
    }
}
