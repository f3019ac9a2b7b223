package io.starling.cluster.writes;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.NodeRoom;
import org.junit.jupiter.api.Test;

class AdmissionTest {
    private final NodeRoom room = new NodeRoom(86 << 20);
    private final Admission admission = new Admission(room);

    @Test
    void aNodeThatRunsShortLetsInLittleMoreButNeverNothing() {
        room.onMeasured(room.limitBytes() - (7 << 20));
        assertThat(fillMiB(false)).isEqualTo(8);
        assertThat(fillMiB(true)).isZero();
        admission.charge(-8, -(8 << 20));
        assertThat(room.usedBytes()).isEqualTo(room.limitBytes() - (7 << 20));

        room.onMeasured(2 * room.limitBytes());
        assertThat(fillMiB(false)).isEqualTo(3);
        assertThat(fillMiB(true)).isEqualTo(3);
    }

    @Test
    void aNodeWithRoomLetsInAllThatIsDocumented() {
        assertThat(fillMiB(false)).isEqualTo(32);
        assertThat(fillMiB(true)).isEqualTo(32);
    }

    private int fillMiB(boolean live) {
        int mib = 0;
        for (; admission.hasRoom(live); mib++) {
            admission.charge(1, 1 << 20);
        }
        return mib;
    }
}
