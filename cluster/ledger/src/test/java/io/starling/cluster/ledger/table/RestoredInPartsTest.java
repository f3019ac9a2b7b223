package io.starling.cluster.ledger.table;

import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.model.Restores;
import java.util.ArrayList;
import java.util.List;

/** All that holds of a restore holds if no visit comes with its object's first write, as when thousands come before it. */
class RestoredInPartsTest extends RestoredBackupsTest {
    @Override
    BackedUpTable firstTable() {
        return new BackedUpTable(RestoredInPartsTest::afterAnEmptyPart);
    }

    static List<Write> afterAnEmptyPart(StoredObject object) {
        List<Write> writes = new ArrayList<>(Restores.writesOf(object));
        if (object.getVisitsCount() + object.getEndedVisitsCount() > 0) {
            Write.Builder empty = writes.get(0).toBuilder();
            empty.getStoredBuilder().clearVisits().clearEndedVisits().setLaterVisits(true);
            Write.Builder next = writes.get(0).toBuilder();
            next.getStoredBuilder().setEarlierVisits(true);
            writes.set(0, next.build());
            writes.add(0, empty.build());
        }
        return writes;
    }
}
