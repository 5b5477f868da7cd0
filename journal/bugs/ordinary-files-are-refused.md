# Some ordinary files are refused (open)

**How it showed.** Such are JSON rules with an escaped emoji.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. JSON is read as YAML.

**Fix.** None yet. A dashboard with a switch variable was refused too, since its value is no object. That is now read.

**Test.** `TestJSONMayEscapeAnEmoji` is expected to fail. `TestASwitchStandsForItsValue` passes.
