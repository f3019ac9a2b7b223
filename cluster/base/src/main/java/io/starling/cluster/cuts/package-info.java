/**
 * What every receiver of cuts needs of them: the times of snapshots, the right to serve, read barriers, and the meters
 * of a snapshot's age. It uses only {@code env}. The cuts are made in {@code sequencer}.
 */
@NullMarked
package io.starling.cluster.cuts;

import org.jspecify.annotations.NullMarked;
