/**
 * Builds a cluster and injects faults. Not thread-safe. May depend on the rig's environment, object
 * store, system and topology, but not on its load generator or checker.
 */
@NullMarked
package io.orderbus.audit.run;

import org.jspecify.annotations.NullMarked;
