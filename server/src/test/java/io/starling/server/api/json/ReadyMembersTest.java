package io.starling.server.api.json;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.ChangeBuffer;
import io.starling.api.ChangeReader;
import io.starling.api.PackedMember;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import org.junit.jupiter.api.Test;

class ReadyMembersTest {
    @Test
    void aLeanMoveReadsLikeAWholeOne() {
        var ready = new ReadyMembers();
        Member.Builder car =
                Member.newBuilder().setId("car").setEpoch(7).addTags("free").addMarks("held");
        byte[] before = ready.entered(packed(car), true);
        ready.entered(packed(Member.newBuilder().setId("van").setEpoch(9).addTags("busy")), true);
        car.setSeq(1000).setLonE7(5).setMeters(3);
        PackedMember lean = packed(car);
        lean.stateBytes = 0;

        assertThat(ready.moved(before, lean, true)).isEqualTo(ready.moved(before, packed(car), true));
    }

    private static PackedMember packed(Member.Builder member) {
        ChangeBuffer change =
                ChangeBuffer.of(Change.newBuilder().addEntered(member).build(), 1);
        ChangeReader reader = new ChangeReader().open(change.array(), 0, change.size(), 1);
        reader.next();
        return reader.member();
    }
}
