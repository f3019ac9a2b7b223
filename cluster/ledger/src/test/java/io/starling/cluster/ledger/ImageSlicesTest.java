package io.starling.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.cluster.ledger.files.CheckpointWriter;
import io.starling.cluster.ledger.files.LedgerFiles;
import io.starling.cluster.sim.SimDisk;
import io.starling.cluster.wire.ImagePart;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** A sync of the log waits for whatever the disk is writing. */
class ImageSlicesTest {
    @Test
    void anImageGoesToASlowDiskInSmallWrites() {
        var disk = new SimDisk();
        var writer = new CheckpointWriter(disk, LedgerFiles.UNFINISHED_IMAGE);
        ImagePart part = ImagePart.newBuilder()
                .setPadding(ByteString.copyFrom(new byte[10_000]))
                .build();

        Checkpoints.write(writer, 0, 1, 1, Collections.nCopies(100, part), 32_000);

        assertThat(disk.bytes()).isGreaterThan(1_000_000);
        assertThat(disk.largestWrite()).isBetween(32_000, 50_000);
    }
}
