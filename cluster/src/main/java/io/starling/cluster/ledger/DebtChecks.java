package io.starling.cluster.ledger;

import io.starling.cluster.ledger.rows.Row;
import io.starling.cluster.ledger.table.Lacks;
import io.starling.cluster.wire.Debt;
import io.starling.cluster.wire.DebtMessage;
import io.starling.cluster.wire.Envelope;
import io.starling.model.SpacePrefix;

/** Tells which of the writes that failed at some node this node's copies still lack. */
final class DebtChecks {
    private DebtChecks() {}

    static Envelope answer(DebtMessage question, ShardCopies copies, SpaceService spaces) {
        var findings = DebtMessage.newBuilder().setDebtor(question.getDebtor());
        var row = new Row();
        row.limit = question.getGrowthLimit();
        for (Debt debt : question.getDebtsList()) {
            ShardCopy copy = copies.get(debt.getShard());
            if (copy == null) {
                continue;
            }
            byte[] bytes = debt.getRow().toByteArray();
            row.readDebt(bytes);
            int space = SpacePrefix.spaceOf(bytes, row.idOffset, row.idLength);
            row.mostIds = spaces.isFull(space) ? 0 : Long.MAX_VALUE;
            // A copy that is behind might refuse a write which the current ones would take.
            if (copy.snapshot >= debt.getTried()
                    && !spaces.hasSuccessor(space, debt.getSpace())
                    && !Lacks.isMissing(copy.table, row, bytes, debt.getTried())) {
                findings.addPaid(debt.getToken());
            } else {
                findings.addUnpaidBuilder().setToken(debt.getToken()).setSnapshot(copy.snapshot);
            }
        }
        return Envelope.newBuilder().setDebts(findings).build();
    }
}
