# A second sender's old history is stored twice (open)

**How it shows.** Of 720 samples from before another sender's, an import stored 415 both under its `__sender__` and in the published series, and a replica all. The rule before [one sender a turn](../../decisions/pairs/turns.md) stayed within 120. Answers are right, but such an import takes more disk and time.

**Found by.** [A tester](../../checks/promise-check-16.md), who ported the old rule's test.

**Cause.** A sample goes straight into the published series only in its lane's term. A batch that reaches to within 15 minutes of a rival's term gets none, so all of it is hidden first and then copied.

**Test.** None has been written. Answers are right, so one would have to count what is stored.
