package io.starling.cluster.ledger;

import io.starling.cluster.env.Env;
import io.starling.cluster.ledger.files.Format1Files;
import io.starling.cluster.ledger.table.TableImage;
import io.starling.cluster.wire.Format1End;
import io.starling.cluster.wire.View;
import org.slf4j.LoggerFactory;

/**
 * Turns the copies that a release up to 0.3.0 left into checkpoints. A copy that lacks some of what was committed is
 * stranded like any other. The old files stay until two copies of each shard have gone on without them.
 */
final class Format1Copies {
    private final Env.Lane lane;
    private final Format1Files files;
    private final ShardCopies copies;
    private final ImageFetcher installer;

    private boolean deleted;

    Format1Copies(Env.Lane lane, Format1Files files, ShardCopies copies, ImageFetcher installer) {
        this.lane = lane;
        this.files = files;
        this.copies = copies;
        this.installer = installer;
    }

    void onView(View view) {
        if (view.hasFormat1()) {
            convert(view.getFormat1());
        } else if (files.exist() && !deleted) {
            deleted = true;
            LoggerFactory.getLogger(Format1Copies.class)
                    .info("The cluster has left format 1, so its files are deleted.");
            lane.submit(files::delete, () -> {});
        }
    }

    private void convert(Format1End end) {
        for (ShardCopy copy : copies) {
            if (copy.step < end.getStep() && copy.fetchingFrom == ShardCopy.NONE && !deleted) {
                copy.strand();
                files.finish(copy.shard, end.getShards(copy.shard))
                        .ifPresent(table -> installer.install(
                                copy,
                                table,
                                end.getStep(),
                                end.getSnapshot(),
                                () -> TableImage.partsOf(table),
                                () -> {}));
            }
        }
    }
}
