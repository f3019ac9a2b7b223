package io.starling.verify.drive;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import io.starling.api.v1.Result;
import io.starling.api.v1.WatchFrame;
import org.junit.jupiter.api.Test;

class StrangersTest {
    private final Strangers strangers = new Strangers("own");

    @Test
    void followsAKeyFromAStrangerToAnOwnObject() {
        assertThat(kept(Change.newBuilder().addEntered(member(1, "car")).addEntered(member(2, "own-1"))))
                .isEqualTo(Change.newBuilder().addEntered(member(2, "own-1")).build());
        assertThat(kept(Change.newBuilder().addMoved(member(1, "")).addMoved(member(2, ""))))
                .isEqualTo(Change.newBuilder().addMoved(member(2, "")).build());
        assertThat(kept(Change.newBuilder().addLeft(1).addEntered(member(1, "own-2"))))
                .isEqualTo(Change.newBuilder().addEntered(member(1, "own-2")).build());
        assertThat(kept(Change.newBuilder().addLeft(1)).getLeftList()).containsExactly(1);
    }

    @Test
    void keepsKeysThatDoNotFit() {
        kept(Change.newBuilder().addEntered(member(1, "car")));
        var unfit = Change.newBuilder().addLeft(7).addEntered(member(1, "van")).addMoved(member(8, ""));
        assertThat(kept(unfit)).isEqualTo(unfit.build());
    }

    private Change kept(Change.Builder change) {
        var frame = WatchFrame.newBuilder().addResults(Result.newBuilder().setChange(change));
        return strangers.removeFrom(frame.build()).getResults(0).getChange();
    }

    private static Member member(int key, String id) {
        return Member.newBuilder().setKey(key).setId(id).build();
    }
}
