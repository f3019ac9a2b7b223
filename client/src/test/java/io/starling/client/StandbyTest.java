package io.starling.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A client that was given only a node that stands by. */
class StandbyTest extends TwoGateways {
    StandbyTest() {
        both.forEach(gateway ->
                gateway.status = ScriptedGateway.cluster("c", first.node().setStandby(true), second.node()));
    }

    @Test
    void itKeepsNoConnectionThereUntilNoGatewayAnswers() {
        connect(options(first));
        time.advance(1000);
        assertThat(first.connections).hasValue(0);
        assertThat(second.connections).hasValue(1);
        int calls = first.statusCalls.get();

        second.down = true;
        time.advance(2000);

        assertThat(first.statusCalls).hasValueGreaterThan(calls);
        assertThat(first.connections).hasValue(1);
    }
}
