package io.starling.cli.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.api.v1.ClusterStatus;
import io.starling.model.BadInput;
import org.junit.jupiter.api.Test;

class TargetTest {
    @Test
    void aClusterThatOrdersFencesOnlyByVersionIsRefused() {
        ClusterStatus status =
                ClusterStatus.newBuilder().setClusterId("7").setLevel(5).build();

        assertThatThrownBy(() -> new Target(status))
                .isInstanceOf(BadInput.class)
                .hasMessageContaining("Upgrade it first");
    }
}
