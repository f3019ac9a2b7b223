package io.starling.verify.drive;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import java.util.List;
import java.util.function.Consumer;

/** Has a healthy gateway refuse writes, and lets their sender notice only after a while. */
record LateWrites(Loop loop, GatewayWrites gateway, int afterMillis) implements Route {
    @Override
    public void write(List<Write> writes, Consumer<Outcome> whenKnown) {
        gateway.writeTooLate(writes, outcome -> loop.after(afterMillis, () -> whenKnown.accept(outcome)));
    }

    @Override
    public void giveUp() {
        gateway.giveUp();
    }
}
