/** The commands that create and check a cluster's certificates and files. Calls block. */
@NullMarked
package io.orderbus.cli.security;

import org.jspecify.annotations.NullMarked;
