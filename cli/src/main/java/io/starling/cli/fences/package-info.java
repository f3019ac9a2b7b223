/** Reads fences from files, and delivers their events to Kafka or a webhook. */
@NullMarked
package io.starling.cli.fences;

import org.jspecify.annotations.NullMarked;
