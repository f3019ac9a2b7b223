package io.starling.cluster.ledger.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.DeleteSpaceRequest;
import io.starling.api.v1.Space;
import io.starling.cluster.env.Level;
import io.starling.cluster.wire.CommonRow;
import io.starling.cluster.wire.NumberedSpace;
import io.starling.cluster.wire.Step;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore relies on the list of spaces to tell whether a name may have been used before. */
class RemadeSpacesTest {
    private final Catalog catalog = new Catalog();
    private long snapshot = 10;

    @ParameterizedTest(name = "made again at level {0}")
    @ValueSource(ints = {Level.FIVE, Level.SIX})
    void aSpaceThatWasDeletedBelowLevelSixCountsToo(int level) {
        put("first", Level.FIVE);
        put("rides", Level.FIVE);
        delete("rides", Level.FIVE);
        put("rides", level);

        assertThat(madeAgain()).containsExactly("rides");
    }

    @Test
    void fromLevelSixOnOnlyItsOwnNameCounts() {
        put("rides", Level.SIX);
        delete("rides", Level.SIX);
        put("rides", Level.SIX);
        put("other", Level.SIX);

        assertThat(madeAgain()).containsExactly("rides");
    }

    private List<String> madeAgain() {
        return new Catalog(catalog.head(), List.of())
                .spaces.listed().stream()
                        .map(NumberedSpace::getSpace)
                        .filter(Space::getMadeAgain)
                        .map(Space::getName)
                        .toList();
    }

    private void put(String name, int level) {
        apply(
                CommonRow.newBuilder()
                        .setPutSpace(Space.newBuilder().setName(name).setSeen(seen(level))),
                level);
    }

    private void delete(String name, int level) {
        apply(
                CommonRow.newBuilder()
                        .setDeleteSpace(
                                DeleteSpaceRequest.newBuilder().setName(name).setSeen(seen(level))),
                level);
    }

    private long seen(int level) {
        return level < Level.SIX ? 0 : snapshot;
    }

    private void apply(CommonRow.Builder row, int level) {
        snapshot++;
        catalog.begin(Step.newBuilder()
                .setNumber(snapshot)
                .setSnapshot(snapshot)
                .setLevel(level)
                .build());
        catalog.apply(row.build(), 0);
    }
}
