# Tests that depend on real time

A model's review named `WarmUpTest` and `ExpiryTest` as likely to be flaky, and the fault workloads as known to be so.

**`WarmUpTest` and `ExpiryTest`: not reproduced.** Both passed five runs at a load average of 90 to 160 on 32 cores, while a script paused their JVMs for 2 s every 6 to 14 s, 37 times in all.
`ExpiryTest` still needs a connection within the 5 s for which its certificates are valid.

**The fault workloads: unchanged.** A freeze of the whole host that exceeds the write timeout is a fault that they do not declare, and it fails their limits. Those are the product's promises, so they stay.
All but `ContentionIT` size their JVMs for two processors, because several clusters share the machine. `StarvedMachinesTest` shows what starvation does.
