# A typing error printed the object store's secret

A model tester found it on real processes of 68925da. `secret_key:SECRET` without a space, or an unquoted secret that starts with
`*`, appeared in the log.

**Cause.** Errors quoted unknown and duplicate keys, and passed on the texts of the YAML and URI parsers, which quote their input.

**Fix.** A key is quoted only if it is a name and has a value. The YAML error has a fixed text with line and column, and the URL
error only its reason. The cost is a less specific YAML message.

**Test.** Five new rows of `ConfigFilesTest.namesTheCauseOfAnError`. Each fails without the fix.
