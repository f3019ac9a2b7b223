package io.starling.cluster.ledger.catalog;

import com.google.protobuf.MessageLite;
import io.starling.api.v1.DeleteSpaceRequest;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Space;
import io.starling.cluster.wire.CommonRow;
import io.starling.cluster.wire.SpaceCall;
import io.starling.cluster.wire.StoredSpaces;
import io.starling.model.SpaceRules;
import java.util.ArrayDeque;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * The latest puts and deletes of spaces, by which a call acts only on what its sender saw. One that is older than the last
 * change of its name is DUPLICATE if there is nothing left for it to do, and else SUPERSEDED.
 */
final class SpaceHistory {
    /** So all spaces can be deleted and made at once. This is part of the disk format. */
    static final int MOST_CALLS = 2 * SpaceRules.SPACES;

    private final Spaces spaces;
    private final ArrayDeque<SpaceCall> calls = new ArrayDeque<>();

    /** Any name may have changed up to this snapshot. */
    private long floor;

    private record Call(String name, long seen, long request, boolean isMet) {}

    SpaceHistory(Spaces spaces) {
        this.spaces = spaces;
    }

    /** Runs a row's effect, unless that is a late put or delete of a space. */
    FenceResult guard(CommonRow row, long snapshot, Supplier<FenceResult> effect) {
        if (!row.hasPutSpace() && !row.hasDeleteSpace()) {
            return effect.get();
        }
        Call call = row.hasPutSpace() ? callOf(row.getPutSpace()) : callOf(row.getDeleteSpace());
        return judge(call, snapshot, () -> effect.get().toBuilder()).build();
    }

    /** Whether it has every call: none was made below level 6, and it has let go of none. */
    boolean isWhole() {
        return floor == 0;
    }

    /** Whether a call from level 6 on may have put or deleted a space of this name. */
    boolean mayHaveHad(String name) {
        return calls.size() == MOST_CALLS
                || calls.stream()
                        .anyMatch(call -> call.getApplied() && call.getName().equals(name));
    }

    private Call callOf(Space put) {
        return new Call(
                put.getName(),
                put.getSeen(),
                hash(put.getRequestId(), put.toBuilder().clearSeen()),
                spaces.has(put));
    }

    private Call callOf(DeleteSpaceRequest delete) {
        long request = hash(delete.getRequestId(), delete.toBuilder().clearSeen());
        return new Call(delete.getName(), delete.getSeen(), request, spaces.meantBy(delete) == null);
    }

    void store(StoredSpaces.Builder stored) {
        stored.addAllCalls(calls).setCallsAfter(calls.isEmpty() ? 0 : floor);
    }

    void reach(StoredSpaces stored) {
        calls.clear();
        calls.addAll(stored.getCallsList());
        floor = calls.isEmpty() ? stored.getVersion() : stored.getCallsAfter();
    }

    private FenceResult.Builder judge(Call call, long snapshot, Supplier<FenceResult.Builder> effect) {
        if (call.seen == 0) { // A row from below level 6.
            FenceResult.Builder result = effect.get();
            floor = Math.max(floor, spaces.version());
            return result;
        }
        boolean late = call.seen < floor || call.seen >= snapshot;
        for (SpaceCall earlier : calls) {
            if (call.request != 0 && earlier.getRequest() == call.request) {
                return unchanged(earlier.getApplied() ? Outcome.APPLIED : Outcome.DUPLICATE);
            }
            late |= earlier.getSnapshot() > call.seen && earlier.getName().equals(call.name);
        }
        FenceResult.Builder result =
                late ? unchanged(call.isMet ? Outcome.DUPLICATE : Outcome.SUPERSEDED) : effect.get();
        boolean succeeded = result.getOutcome() == Outcome.APPLIED || result.getOutcome() == Outcome.DUPLICATE;
        if (!late || (succeeded && call.request != 0)) {
            calls.add(SpaceCall.newBuilder()
                    .setName(late ? "" : call.name)
                    .setSnapshot(snapshot)
                    .setRequest(succeeded ? call.request : 0)
                    .setApplied(result.getOutcome() == Outcome.APPLIED)
                    .build());
            if (calls.size() > MOST_CALLS) {
                floor = Math.max(floor, calls.remove().getSnapshot());
            }
            spaces.touch(snapshot);
            result.setSnapshot(snapshot);
        }
        return result;
    }

    private FenceResult.Builder unchanged(Outcome outcome) {
        return FenceResult.newBuilder().setOutcome(outcome).setSnapshot(spaces.version());
    }

    private static long hash(String requestId, MessageLite.Builder call) {
        return requestId.isEmpty()
                ? 0
                : UUID.nameUUIDFromBytes(call.build().toByteArray()).getLeastSignificantBits();
    }
}
