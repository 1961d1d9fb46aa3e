# Record formats and exit codes

## Binary input

`produce` had only line mode. A binary ITCH file was split at each 0x0A and lost each 0x0D before one, with exit code 0.

| Test for binary input | Result |
|---|---|
| Invalid UTF-8 | Rejected: it refuses Windows-1252 text, which was read correctly. |
| Any control byte | Rejected: FIX messages separate their fields with SOH. |
| Only NUL, as Git does | Rejected: it misses more short binary inputs than the next. |
| NUL and 16 other control bytes that text does not use | Chosen. The first 8 KiB are checked before any line is sent, so a binary file commits nothing. |

`consume` had the inverse fault: a record with a line feed was printed as two lines. It now stops there. A final CR, or a byte
order mark at the start, is still printed unchanged, since escaping it would alter the output for every other program.

One `--format` serves both commands. The timings in docs/cli.md use 1,563,071 random payloads with ITCH's sizes. JSON is parsed into a tree for each
line; at over 500,000 records a second, a streaming parser was not worth its code.

## Exit code 3

A script sends an order again on exit code 3. Besides a rejection, these gave it:

- A missing stream, node or zone, and a cluster that the bucket lacks. Now 14.
- The limit on streams, which `stream create` could not tell from "exists". Now 15.
- A write whose right was revoked. Now 8.
- An `OutOfMemoryError`: `-XX:+ExitOnOutOfMemoryError` exits with 3. `CrashOnOutOfMemoryError` without a core dump exits with 1.

"Exists" keeps 3, since scripts rely on it and `stream create` now has no other cause for it.
