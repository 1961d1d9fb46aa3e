# `certificate issue` could make `rights.yaml` invalid

A model suspected it from reading, and a test confirmed it. The command appends lines. In a valid file in flow style, with indented names, or with the end marker `...`,
it exited with 0 and left a file with which no node starts, and no revocation takes effect.

**Fix.** The command parses the extended text before it changes anything, and otherwise exits with 2 and says what to do. Rewriting the
file through the parser would lose the operator's layout.

**Test.** `SecurityFilesTest.issuesNothingIfAppendedRightsWouldInvalidateTheFile`.
