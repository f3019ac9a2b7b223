package io.starling.cluster.ledger.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.rows.Columns;
import io.starling.api.rows.Sheet;
import io.starling.api.v1.Write;
import io.starling.cluster.env.Level;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableDigestTest {
    /** The writes leave the same to be seen, and differ in a key, a dropped name, or the version of the tags or of a removal. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "op:MARK id:'a' mark{add:'held' key:'key-%d'}",
                "op:MARK id:'a' mark{drop:'name-%d' key:'key'}",
                "id:'a' seq:%d lon:1 lat:2 tags{values:'free'}",
                "op:REMOVE id:'a' seq:%d"
            })
    void whatDecidesLaterWritesIsComparedFromLevelSixOn(String write) {
        List<TestTable> copies = List.of(new TestTable(), new TestTable());
        for (int i = 0; i < 2; i++) {
            TestTable copy = copies.get(i);
            copy.write("id:'a' seq:9 lon:1 lat:2", write.formatted(3 + i));
            if (write.contains("drop")) {
                copy.table.reach(copy.snapshot + 1000 * TestTable.SECOND, null); // Its key would tell too.
            }
        }

        assertThat(digest(copies.get(0), Level.FIVE)).isEqualTo(digest(copies.get(1), Level.FIVE));
        assertThat(digest(copies.get(0), Level.SIX)).isNotEqualTo(digest(copies.get(1), Level.SIX));
    }

    @Test
    void theSeqsThatAnObjectHasHadAreComparedFromLevelSevenOn() {
        List<TestTable> copies = List.of(new TestTable(), new TestTable());
        for (int i = 0; i < 2; i++) {
            copies.get(i).write("id:'a' seq:9 lon:1 lat:2", "id:'a' seq:%d lon:1 lat:2".formatted(3 + i));
        }

        assertThat(digest(copies.get(0), Level.SIX)).isEqualTo(digest(copies.get(1), Level.SIX));
        long before = digest(copies.get(0), Level.SEVEN);
        copies.get(0).reload();
        assertThat(digest(copies.get(0), Level.SEVEN))
                .isEqualTo(before)
                .isNotEqualTo(digest(copies.get(1), Level.SEVEN));
    }

    /** No gateway sends one, but a damaged batch could. Every copy would then stop at each of its digests. */
    @Test
    void aKeyOfAnIdThatIsNotUtf8IsComparedLikeAnyOther() {
        var copy = new TestTable();
        long empty = digest(copy, Level.SEVEN);
        List<Write> claim =
                List.of(TestTable.parse("op:MARK id:'a' mark{add:'held' key:'key' condition{none:'held'}}"));
        Sheet rows = TestTable.rows(claim);
        rows.setText(Columns.ID, 0, new byte[] {'a', (byte) 0x80}, 0, 2);

        copy.apply(claim, TestEntries.encode(rows, 0));

        assertThat(copy.keys()).hasSize(1);
        assertThat(digest(copy, Level.SEVEN)).isNotEqualTo(empty);
    }

    private static long digest(TestTable copy, int level) {
        try (var digest = new TableDigest(copy.table, level)) {
            while (!digest.isWhole()) {
                digest.advance(1);
            }
            return digest.value();
        }
    }
}
