package io.starling.index;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One tag or mark, shared by the label sets and filters that name it. */
final class Tag {
    final String name;
    final Tag[] alone = {this};

    /** The label sets that have it. */
    final List<LabelSet> sets = new ArrayList<>(1);

    int objects;

    /** The label sets and filters that name it. */
    int users;

    /** The standing queries that only objects with this tag need to look at. */
    @Nullable
    QueryLayer queries;

    Tag(String name) {
        this.name = name;
    }
}
