package io.starling.cluster.manager;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class KeptStatusTest {
    private long nowMillis;
    private long costMillis;
    private final KeptStatus status = new KeptStatus(() -> MILLISECONDS.toNanos(nowMillis), this::make);

    @Test
    void aPauseWhileItIsMadeDoesNotFreezeTheStatus() {
        madeAt(0, 2);
        madeAt(1_000, 400);

        assertThat(madeAt(1_500, 2)).isEqualTo(1_500);
    }

    @Test
    void aStatusThatIsAlwaysDearIsKeptForTenTimesItsCost() {
        madeAt(0, 40);
        madeAt(1_000, 40);

        assertThat(madeAt(1_399, 40)).isEqualTo(1_000);
        assertThat(madeAt(1_400, 40)).isEqualTo(1_400);
    }

    @Test
    void aCheapOneIsKeptForAMomentOrUntilAChange() {
        madeAt(0, 1);
        assertThat(madeAt(50, 1)).isZero();

        status.forget();

        assertThat(madeAt(60, 1)).isEqualTo(60);
    }

    /** Asks at this time, and returns when the status that it got was made. */
    private long madeAt(long askedMillis, long wouldCostMillis) {
        nowMillis = askedMillis;
        costMillis = wouldCostMillis;
        return Long.parseLong(status.at(MILLISECONDS.toNanos(askedMillis)).toStringUtf8());
    }

    private ByteString make() {
        ByteString made = ByteString.copyFromUtf8(Long.toString(nowMillis));
        nowMillis += costMillis;
        return made;
    }
}
