/**
 * A broker's links to the storage targets, their health, and the choice of ensembles. Runs on the
 * event loop. Depends on no other broker package.
 */
@NullMarked
package io.orderbus.broker.targets;

import org.jspecify.annotations.NullMarked;
