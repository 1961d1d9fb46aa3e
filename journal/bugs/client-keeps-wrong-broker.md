# A client kept its connection to the wrong broker

Found by the random simulation, seed 200003. One broker's address briefly led to another. The client then had two connections to
that one, and stalled for over 5 s when it was cut off.

**Cause.** A client never compared the peer with the node that its routes name for the address.

**Fix.** At a mismatch, it dials the address until the right broker answers, and then reconnects (`PeerCheck`). It does not refuse
the other broker: after all brokers had been replaced at the same addresses, it could never have fetched a new route.

**Test.** `ReusedAddressTest.clientReconnectsOnceTheAddressLeadsToItsBrokerAgain`.
