/** The controller, which replicates cluster metadata with Raft. */
@NullMarked
package io.orderbus.controller;

import org.jspecify.annotations.NullMarked;
