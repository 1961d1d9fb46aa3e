/** The events of a run, and their files. Depends on no other orderbus package. */
@NullMarked
package io.orderbus.audit.history;

import org.jspecify.annotations.NullMarked;
