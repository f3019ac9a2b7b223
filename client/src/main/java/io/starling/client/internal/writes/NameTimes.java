package io.starling.client.internal.writes;

/** For each write of a call, when it was last offered to be named, and when the last offer that a node took was sent. Or 0. */
final class NameTimes {
    final long[] offeredNanos;
    final long[] namedNanos;

    NameTimes(int writes) {
        offeredNanos = new long[writes];
        namedNanos = new long[writes];
    }
}
