package io.starling.cluster.port;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A request's place among those that were cut from one body. Once one has failed, the later ones are refused. Otherwise
 * they would supersede its retry, whose reports would then pass no fence. Any thread may use it.
 */
public final class Turn {
    private final AtomicLong firstFailed;
    private final long number;

    private Turn(AtomicLong firstFailed, long number) {
        this.firstFailed = firstFailed;
        this.number = number;
    }

    public static Turn first() {
        return new Turn(new AtomicLong(Long.MAX_VALUE), 0);
    }

    public Turn next() {
        return new Turn(firstFailed, number + 1);
    }

    public void fail() {
        firstFailed.accumulateAndGet(number, Math::min);
    }

    /** Why its writes must not be sent, or empty. */
    public Optional<String> refusal() {
        return firstFailed.get() < number
                ? Optional.of("Earlier writes of this request have failed. Send them and these again, in order.")
                : Optional.empty();
    }
}
