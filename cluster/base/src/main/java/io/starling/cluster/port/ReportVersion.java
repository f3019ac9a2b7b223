package io.starling.cluster.port;

/** Where a report or removal stands in the order that its sender gave it. */
public record ReportVersion(long epoch, long seq) implements Comparable<ReportVersion> {
    @Override
    public int compareTo(ReportVersion other) {
        return epoch != other.epoch ? Long.compare(epoch, other.epoch) : Long.compare(seq, other.seq);
    }
}
