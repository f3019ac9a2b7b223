package io.starling.verify.check;

import io.starling.api.v1.Write;

/** A report's place in its object's order. */
record Version(long epoch, long seq) {
    static final Version NONE = new Version(-1, 0);

    static Version of(Write write) {
        return new Version(write.getEpoch(), write.getSeq());
    }

    boolean isAbove(Version other) {
        return epoch != other.epoch ? epoch > other.epoch : seq > other.seq;
    }

    @Override
    public String toString() {
        return epoch + "." + seq;
    }
}
