package io.starling.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CoreSharesTest {
    private final Object ledger = new Object();
    private final Object host = new Object();

    @ParameterizedTest(name = "{0} cores")
    @CsvSource({"1, 1", "2, 2", "4, 3", "6, 3", "8, 4", "32, 16"})
    void anActorHasAllCoresUnlessAnotherWorksToo(int cores, int shared) {
        var shares = new CoreShares(cores);
        assertThat(shares.of(ledger, millis(-5000))).isEqualTo(cores);
        assertThat(shares.of(ledger, millis(-4990))).isEqualTo(cores);

        assertThat(shares.of(host, millis(0))).isEqualTo(shared);
        assertThat(shares.of(ledger, millis(10))).isEqualTo(shared);
        assertThat(shares.of(ledger, millis(900))).isEqualTo(shared);

        assertThat(shares.of(ledger, millis(1100))).isEqualTo(cores);
    }

    private static long millis(long millis) {
        return millis * 1_000_000;
    }
}
