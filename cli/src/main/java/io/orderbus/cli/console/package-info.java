/**
 * What all commands share: exit codes, errors, output and logging. Depends on no other package of
 * the CLI.
 */
@NullMarked
package io.orderbus.cli.console;

import org.jspecify.annotations.NullMarked;
