/**
 * The controller process: its connections, admin commands and proposals. Everything runs on the
 * event loop. May depend on: protocol, transport, node.
 */
@NullMarked
package io.orderbus.controller;

import org.jspecify.annotations.NullMarked;
