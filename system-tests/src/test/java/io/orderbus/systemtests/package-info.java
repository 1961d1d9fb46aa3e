/** Tests that run real processes through the launcher. */
@NullMarked
package io.orderbus.systemtests;

import org.jspecify.annotations.NullMarked;
