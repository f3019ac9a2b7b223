/** The commands that talk to a running cluster through the client. They parse arguments and print. */
@NullMarked
package io.starling.cli.remote;

import org.jspecify.annotations.NullMarked;
