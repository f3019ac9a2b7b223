package io.starling.benchmarks.layout;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import net.jpountz.lz4.LZ4Factory;

/** Another layout behind a general compressor, which takes each message by itself. */
final class Compressed implements Layout {
    /** Fills the array, and returns how many bytes that took. */
    private interface Pass {
        int run(Bytes from, byte[] to);
    }

    private final Layout inner;
    private final Pass compress;
    private final Pass expand;
    private final Bytes plain = new Bytes();

    private Compressed(Layout inner, Pass compress, Pass expand) {
        this.inner = inner;
        this.compress = compress;
        this.expand = expand;
    }

    static Layout lz4(Layout inner) {
        LZ4Factory lz4 = LZ4Factory.nativeInstance();
        return new Compressed(
                inner,
                (from, to) -> lz4.fastCompressor().compress(from.array, 0, from.size, to, 0),
                (from, to) -> lz4.safeDecompressor().decompress(from.array, 0, from.size, to, 0));
    }

    static Layout zstd(Layout inner) {
        ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(1);
        var expander = new ZstdDecompressCtx();
        return new Compressed(
                inner,
                (from, to) -> compressor.compressByteArray(to, 0, to.length, from.array, 0, from.size),
                (from, to) -> expander.decompressByteArray(to, 0, to.length, from.array, 0, from.size));
    }

    @Override
    public void encode(Sheet sheet, Bytes out) {
        plain.size = 0;
        inner.encode(sheet, plain);
        out.size = compress.run(plain, out.array);
    }

    @Override
    public void decode(Bytes message, Sheet sheet) {
        plain.size = expand.run(message, plain.array);
        inner.decode(plain, sheet);
    }
}
