/** The options and the output that the commands share. */
@NullMarked
package io.orderbus.cli.console;

import org.jspecify.annotations.NullMarked;
