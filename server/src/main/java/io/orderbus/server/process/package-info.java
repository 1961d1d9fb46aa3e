/** What every process shares: exit codes, errors for the user, logging and JSON. */
@NullMarked
package io.orderbus.server.process;

import org.jspecify.annotations.NullMarked;
