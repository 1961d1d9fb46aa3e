/** The broker, which orders, replicates, serves and offloads streams. */
@NullMarked
package io.orderbus.broker;

import org.jspecify.annotations.NullMarked;
