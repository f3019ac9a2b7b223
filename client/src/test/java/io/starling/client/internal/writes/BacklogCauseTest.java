package io.starling.client.internal.writes;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogCauseTest {
    @Test
    void aBacklogIsAnOverloadUnlessAGatewayHasLatelyNamedFullDisks() {
        var cause = new BacklogCause();
        cause.onReason("The ledger has not answered in time.", 0);
        assertThat(cause.at(0)).contains("overloaded");

        cause.onReason("Writes wait for room on the disks of a, b. A retry is safe.", 0);
        cause.onReason("", 1);

        assertThat(cause.at(SECONDS.toNanos(5))).contains("disks of a, b");
        assertThat(cause.at(SECONDS.toNanos(60))).contains("overloaded");
    }
}
