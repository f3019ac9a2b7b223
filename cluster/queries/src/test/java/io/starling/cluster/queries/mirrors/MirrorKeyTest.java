package io.starling.cluster.queries.mirrors;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Filter;
import io.starling.api.v1.Query;
import io.starling.api.v1.Range;
import io.starling.model.SpacePrefix;
import java.util.List;
import org.junit.jupiter.api.Test;

class MirrorKeyTest {
    private static final Range CHARGED =
            Range.newBuilder().setField("battery").setMin(0.5).build();

    @Test
    void theCandidatesAreEachNeededTagTheAlternativesAndTheWholeWithoutItsAge() {
        Filter whole = all("fleet", "free")
                .addAllAny(List.of("car", "van"))
                .addNone("claimed")
                .addWhere(CHARGED)
                .build();

        assertThat(MirrorKey.candidatesOf(whole.toBuilder().setMaxAgeSeconds(5).build()))
                .extracting(key -> key.sourceQuery(District.GLOBE).getFilter())
                .containsExactly(
                        all("fleet").build(),
                        all("free").build(),
                        all().addAllAny(List.of("car", "van")).build(),
                        whole);
    }

    @Test
    void filtersThatSayTheSameInOtherWordsShareTheirKeys() {
        assertThat(MirrorKey.candidatesOf(all("free", "fleet", "free").build()))
                .isEqualTo(MirrorKey.candidatesOf(all("fleet").addAny("free").build()));
        assertThat(MirrorKey.candidatesOf(all("free").build())).hasSize(1);
    }

    @Test
    void spacesShareNone() {
        Query query = Query.newBuilder().setFilter(all("fleet", "free")).build();

        assertThat(MirrorKey.candidatesOf(SpacePrefix.query(7, query).getFilter()))
                .doesNotContainAnyElementsOf(MirrorKey.candidatesOf(query.getFilter()))
                .extracting(MirrorKey::space)
                .containsExactly(7, 7, 7);
    }

    private static Filter.Builder all(String... tags) {
        return Filter.newBuilder().addAllAll(List.of(tags));
    }
}
