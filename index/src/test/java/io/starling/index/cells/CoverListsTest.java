package io.starling.index.cells;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.index.SmallRoom;
import io.starling.index.store.Bits;
import io.starling.index.store.Slab;
import org.junit.jupiter.api.Test;

class CoverListsTest {
    private static final int LEAVES = 100;
    private static final int COVERS_PER_LEAF = 800;

    @Test
    void aCrowdThatHasGoneLeavesLittleOfASmallRoomTaken() {
        var room = new SmallRoom(16 << 20);
        var shared = new Slab();
        var covers = new CoverLists(shared, room);
        var cancelled = new Bits();
        covers.growTo(LEAVES);
        for (int cover = 0; cover < LEAVES * COVERS_PER_LEAF; cover++) {
            covers.add(cover % LEAVES, cover, 0, true, cancelled);
        }
        for (int leaf = 1; leaf < LEAVES; leaf++) {
            covers.clear(leaf);
        }
        covers.tidy();

        assertThat(covers.end(0) - covers.start(0)).isEqualTo(COVERS_PER_LEAF * Cover.WORDS);
        for (int i = 0; i < COVERS_PER_LEAF; i++) {
            assertThat(covers.words()[covers.start(0) + i * Cover.WORDS]).isEqualTo((long) i * LEAVES);
        }
        assertThat((long) Long.BYTES * shared.words.length).isLessThan(room.limitBytes() / 32);
        assertThat((long) Long.BYTES * covers.words().length).isLessThan(room.limitBytes() / 32);
    }
}
