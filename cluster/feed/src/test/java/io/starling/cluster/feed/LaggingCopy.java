package io.starling.cluster.feed;

import java.util.List;

/** One ledger node's own tables, which stall and then catch up a few cuts at a time. */
final class LaggingCopy {
    private static final int CUTS_PER_TURN = 3;

    final FakeShards shards;

    private int appliedCuts;
    private long reached;
    private int stalledTurns;

    LaggingCopy(FakeShards shards) {
        this.shards = shards;
    }

    void stall(int turns) {
        stalledTurns = turns;
    }

    void forgetHistory(int shard) {
        shards.reopen(shard, reached);
    }

    void follow(List<Long> snapshots, int changesPerCut) {
        int end = stalledTurns-- > 0 ? 0 : Math.min(snapshots.size(), appliedCuts + CUTS_PER_TURN);
        while (appliedCuts < end) {
            reached = snapshots.get(appliedCuts++);
            shards.cut(reached, changesPerCut);
        }
    }
}
