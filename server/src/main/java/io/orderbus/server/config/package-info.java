/**
 * Reads the servers' configuration files, and values with units. May depend on: console, and the
 * servers' configuration records.
 */
@NullMarked
package io.orderbus.server.config;

import org.jspecify.annotations.NullMarked;
