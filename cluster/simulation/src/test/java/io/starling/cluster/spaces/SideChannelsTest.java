package io.starling.cluster.spaces;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.shards.Shards;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SideChannelsTest extends ThreeNodes {
    @Test
    @ExpectedToFail(
            value = "hole-24: the parts of a forget are its whole shard's",
            withExceptions = AssertionError.class)
    void aForgetTellsNothingOfOtherSpacesSize() {
        put(named("couriers"));
        List<Outcome> before = forget();

        checkState(nodes.place("a", 1) == Outcome.APPLIED);

        assertThat(forget()).isEqualTo(before);
    }

    private List<Outcome> forget() {
        var request = WriteRequest.newBuilder();
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            request.addWritesBuilder()
                    .setOp(Write.Op.FORGET)
                    .getForgetBuilder()
                    .setGoneSeconds(60)
                    .setShard(shard);
        }
        return nodes.<WriteReply>ask(reply -> in("a", "couriers").writes().write(request.build(), reply::done))
                .orElseThrow()
                .getOutcomesList();
    }
}
