package io.starling.client.internal.writes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PagePoolTest {
    private final PagePool pool = new PagePool();

    @Test
    void aSecondStallNeedsNoNewPages() {
        List<WritePage> first = take(200);
        first.forEach(WritePage::release);
        assertThat(take(200)).containsExactlyInAnyOrderElementsOf(first);
    }

    @Test
    void aPageComesBackEmptyAndOnlyAfterItsLastReader() {
        WritePage page = pool.take(10);
        page.add(0);
        page.hold();
        page.release();
        assertThat(pool.take(10)).isNotSameAs(page);
        page.release();
        assertThat(pool.take(10)).isSameAs(page);
        assertThat(page.sheet.rows()).isZero();
    }

    @Test
    void whatAStallNeededIsGivenUpInTime() {
        List<WritePage> first = take(20);
        first.forEach(WritePage::release);
        for (int i = 0; i < 10_000; i++) {
            pool.take(10).release();
        }
        assertThat(take(20)).filteredOn(first::contains).hasSize(1);
    }

    private List<WritePage> take(int pages) {
        return Stream.generate(() -> pool.take(10)).limit(pages).toList();
    }
}
