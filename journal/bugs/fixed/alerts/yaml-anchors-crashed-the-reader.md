# YAML's anchors crashed the reader of rule files

**How it showed.** A `List` whose items contained themselves overflowed the stack, even in a diff with a read token. An anchor that was defined again in `partial_response_strategy` panicked.

**Found by.** An independent test of teams and bad input.

**Cause.** The check of aliases left cycles to Prometheus, which never sees a list. And once that field was dropped, the printed alias found the earlier anchor, so the rules and their lines differed.

**Fix.** A cycle is refused. Anchors get names of their own before any part is printed, and rules that do not match their lines are refused.

**Test.** `FuzzWhatIsLoadedRunsAndReadsBack` in `internal/ruler`.

**Cost.** None known.
