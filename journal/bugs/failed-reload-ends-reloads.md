# One failed reload ended all later reloads of the rights

A model suspected it from reading, and a test confirmed it. After a `rights.yaml` of deeply nested brackets, the node never reloaded
that file again and reported nothing, so a later revocation had no effect.

**Cause.** The YAML parser is recursive, and threw `StackOverflowError`. `FileWatcher` caught only exceptions, and only the loader's. Its
scheduled executor silently cancels a task that throws. Credentials and controllers' addresses use the same class.

**Fix.** A poll reports every failure as the watcher's error, which makes the status `DEGRADED`, and the next poll repeats the reload.
Content counts as loaded only once the listener has it, and only if it did not change during the load. The nested file gets a clear error.

**Test.** `RightsReloadTest`. The change during a load has no test.
