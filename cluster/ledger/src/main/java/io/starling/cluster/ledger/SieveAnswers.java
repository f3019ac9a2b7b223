package io.starling.cluster.ledger;

import io.starling.cluster.ledger.table.Lacks;
import io.starling.cluster.rows.Row;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.SieveMessage;
import io.starling.cluster.wire.SieveQuestion;
import io.starling.model.SpacePrefix;

/** Tells which of the writes that failed at some node this node's copies still lack. */
final class SieveAnswers {
    private SieveAnswers() {}

    static Envelope answer(SieveMessage asked, ShardCopies copies, SpaceService spaces, int level) {
        var findings = SieveMessage.newBuilder().setAsker(asked.getAsker());
        var row = new Row();
        row.format = level;
        row.limit = asked.getGrowthLimit();
        for (SieveQuestion question : asked.getQuestionsList()) {
            ShardCopy copy = copies.get(question.getShard());
            if (copy == null) {
                continue;
            }
            byte[] bytes = question.getRow().toByteArray();
            row.readFailed(bytes);
            int space = SpacePrefix.spaceOf(bytes, row.idOffset, row.idLength);
            row.mostIds = spaces.isFull(space) ? 0 : Long.MAX_VALUE;
            // A copy that is behind might refuse a write which the current ones would take.
            if (copy.snapshot >= question.getTried()
                    && !spaces.hasSuccessor(space, question.getSpace())
                    && !Lacks.isMissing(copy.table, row, bytes, question.getTried())) {
                findings.addFound(question.getToken());
            } else {
                findings.addMissingBuilder().setToken(question.getToken());
            }
        }
        return Envelope.newBuilder().setSieve(findings).build();
    }
}
