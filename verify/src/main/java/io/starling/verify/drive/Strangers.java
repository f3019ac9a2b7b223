package io.starling.verify.drive;

import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import io.starling.api.v1.Result;
import io.starling.api.v1.WatchFrame;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Takes other traffic's objects out of one stream's frames, since the record cannot judge them. */
final class Strangers {
    private final String ownPrefix;
    private final Map<Integer, Set<Integer>> keysByQuery = new HashMap<>();

    Strangers(String ownPrefix) {
        this.ownPrefix = ownPrefix;
    }

    /** A change with a key that nobody holds stays in, for the check to find. */
    WatchFrame removeFrom(WatchFrame frame) {
        var kept = frame.toBuilder();
        for (Result.Builder result : kept.getResultsBuilderList()) {
            result.setChange(removeFrom(
                    result.getChange(), keysByQuery.computeIfAbsent(result.getNumber(), n -> new HashSet<>())));
        }
        return kept.build();
    }

    private Change.Builder removeFrom(Change change, Set<Integer> keys) {
        var kept = change.toBuilder().clearLeft().clearEntered().clearMoved();
        if (change.getReset()) {
            keys.clear();
        }
        for (int key : change.getLeftList()) {
            if (!keys.remove(key)) {
                kept.addLeft(key);
            }
        }
        for (Member member : change.getEnteredList()) {
            if (member.getId().startsWith(ownPrefix) || !keys.add(member.getKey())) {
                kept.addEntered(member);
            }
        }
        for (Member member : change.getMovedList()) {
            if (!keys.contains(member.getKey())) {
                kept.addMoved(member);
            }
        }
        return kept;
    }
}
