/** What the handlers of all requests share: the caller, errors, and the set of endpoints. */
@NullMarked
package io.orderbus.kafka.request;

import org.jspecify.annotations.NullMarked;
