/** The command line and the entry points of the server processes. */
@NullMarked
package io.orderbus.cli;

import org.jspecify.annotations.NullMarked;
