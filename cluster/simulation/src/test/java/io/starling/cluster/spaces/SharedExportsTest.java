package io.starling.cluster.spaces;

import static com.google.common.base.Preconditions.checkState;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.Exports;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.Outcome;
import io.starling.cluster.port.Reply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedExportsTest extends ThreeNodes {
    private static final String BEGUN = "begun";

    @Test
    void oneSpacesSlowBackupsKeepOutNoOthers() {
        put(named("couriers"));
        checkState(nodes.place("a", 1) == Outcome.APPLIED);
        for (int backup = 0; backup < 2; backup++) {
            checkState(beginExport("default").equals(BEGUN));
        }

        assertThat(beginExport("couriers")).isEqualTo(BEGUN);
        assertThat(beginExport("default")).contains(Exports.BUSY);
    }

    /** Reads no further than the first part. Returns the refusal, if there is one. */
    private String beginExport(String space) {
        List<String> replies = new ArrayList<>();
        in("a", space).writes().export().next(new Reply<>() {
            @Override
            public void done(ExportPart part) {
                replies.add(BEGUN);
            }

            @Override
            public void unavailable(String reason) {
                replies.add(reason);
            }
        });
        world.runUntil(() -> !replies.isEmpty(), millis(10_000));
        return replies.get(0);
    }
}
