package io.starling.client.internal.writes;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.rows.Columns;
import org.junit.jupiter.api.Test;

class WritePageTest {
    private static final byte[] ID = new byte[100];

    @Test
    void aWriteHasItsTrueSizeInTheCopyOfAPageWithAnErasedRow() {
        var page = new WritePage(2, unread -> {});
        page.sheet.setText(Columns.ID, page.add(0), ID, 0, ID.length);
        page.sheet.erase(0, 1);
        page.complete();
        WritePage copy = page.copy();

        assertThat(sizeOfOneMore(copy)).isEqualTo(sizeOfOneMore(page));
    }

    private static int sizeOfOneMore(WritePage page) {
        int row = page.add(0);
        page.sheet.setText(Columns.ID, row, ID, 0, ID.length);
        page.complete();
        return page.starts[row + 1] - page.starts[row];
    }
}
