package io.starling.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a caller may do once a call has returned. */
class ArgumentsTest extends TwoGateways {
    @Test
    void aMapsBufferMayBeFilledAgain() {
        ByteBuffer file = ByteBuffer.wrap("-moscow".getBytes(UTF_8)).position(1);
        var unused = connect(options(first).pinned(true)).maps().put("moscow", file);
        file.position(1).put("berlin".getBytes(UTF_8));
        time.advance(100);

        assertThat(first.uploaded.toStringUtf8()).isEqualTo("moscow");
    }

    @Test
    void theOptionsMayBeChangedForAnotherClient() {
        first.requiredToken = "mine";
        first.holdsAnswers = true;
        ClientOptions options = options(first).pinned(true).token("mine");
        StarlingClient client = connect(options);
        options.timeout(Duration.ofMillis(100));
        var answer = client.query(Queries.ids("car").build());
        time.advance(300);

        assertThat(answer).isNotDone();
    }

    @Test
    void aHolderMayClaimAgainWithoutGettingItsFirstOutcome() {
        assertThat(Stream.generate(() ->
                                Writes.hold("car", "claimed", Queries.having("free"), "ride", Duration.ofSeconds(30)))
                        .limit(2))
                .map(claim -> claim.getMark().getKey())
                .doesNotHaveDuplicates();
    }
}
