package io.starling.cluster.state;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.starling.cluster.wire.CutNews;
import io.starling.cluster.wire.RegisteredSources;

/** The registered sources as every node is told of them, with the hash by which it says which it knows. */
public record SourceNames(RegisteredSources all, long hash) {
    public static SourceNames of(RegisteredSources all) {
        HashFunction function = Hashing.farmHashFingerprint64();
        return new SourceNames(
                all,
                all.getSourcesList().stream()
                        .mapToLong(
                                each -> function.hashBytes(each.toByteArray()).asLong())
                        .sum());
    }

    public static SourceNames of(CutNews news) {
        var all = RegisteredSources.newBuilder().setSnapshot(news.getSnapshot());
        news.getSourcesList()
                .forEach(each -> all.addSourcesBuilder().setName(each.getName()).setParts(each.getParts()));
        return of(all.build());
    }
}
