/**
 * The one encoding of rows, for requests, batches, feeds and stored files. A {@link io.starling.api.rows.Sheet} holds rows
 * in memory. Encoded, they are one {@link io.starling.api.rows.Legend} and any number of <i>runs</i>, each of which can be
 * read with the legend alone. It is part of the disk format, and {@code docs/formats.md} has its layout.
 */
@NullMarked
package io.starling.api.rows;

import org.jspecify.annotations.NullMarked;
