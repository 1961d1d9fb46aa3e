# One cut-off broker of the standby admitted a promotion

A model found it on real processes, with the script `cut-broker-admits-promotion`.

**How it showed.** One zone of the standby lost its route to a healthy primary. `cluster promote` reached that zone's broker and exited with 0, which lost ten acknowledged records.

**Cause.** The [guard](promotion-ignores-running-primary.md) used only the links of the broker that got the request.

**Fix.** That broker first sends `CheckPromotion` to the standby's other brokers, and refuses if the primary answers any of them. This only adds refusals, so `spec/terms.pml` is unchanged.

**Rejected.** Requiring an answer of every broker would prevent a promotion with a zone down. A check in the client would leave older clients without it.

**Cost.** A promotion waits up to one `failure_timeout` for a broker that does not answer. Such a broker, or one of 0.5.0, prevents nothing. A mirror whose owner is cut off from the primary still stays with that owner.

**Tests.** `SinglePrimaryTest`, with each zone as the only one that reaches the primary, and with a zone down.
