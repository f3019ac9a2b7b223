package io.starling.server.api.watch;

import io.starling.server.api.json.CauseJson;
import io.starling.server.api.json.ReadyMembers;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one result differs from what its reader was last told. A member that moves goes and comes. One keeps its
 * {@linkplain ReadyMembers#flag flag} for as long as it is in the result and the reader has not been told of it.
 */
final class News {
    /** Members as the reader knows them. */
    final List<byte[]> gone = new ArrayList<>(2);

    /** Those without their flag have gone again. */
    final List<byte[]> come = new ArrayList<>(2);

    /** Null once its query has been dropped, or it has been told. */
    @Nullable
    HeldResult result;

    long snapshot;
    /** From {@link CauseJson}. It is empty unless the result is stale. */
    byte[] cause = CauseJson.NONE;

    /** False while pieces of the result are still to come. */
    boolean whole;

    /** What those that have gone take on the heap. */
    long goneBytes;

    private int goneAgain;

    void onCome(byte[] member) {
        come.add(member);
    }

    void onGone(byte[] member) {
        if (!ReadyMembers.flag(member)) {
            gone.add(member);
            goneBytes += HeldResult.bytesOf(member);
            return;
        }
        ReadyMembers.clearFlag(member);
        if (++goneAgain > come.size() / 2) {
            come.removeIf(earlier -> !ReadyMembers.flag(earlier));
            goneAgain = 0;
        }
    }

    void clear() {
        result = null;
        gone.clear();
        come.clear();
        goneBytes = 0;
        goneAgain = 0;
    }
}
