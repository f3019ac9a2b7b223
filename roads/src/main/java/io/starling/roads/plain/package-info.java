/**
 * Streets as plain lists, and the manual's definition of a cost by brute force. Tests, {@code starling verify} and the bench judge
 * a node's answers by these. They share only the writer of the file with a node, and no node uses them.
 */
@NullMarked
package io.starling.roads.plain;

import org.jspecify.annotations.NullMarked;
