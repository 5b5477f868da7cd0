# Some ordinary files were refused

**How it showed.** Such were JSON rules with an escaped emoji, and a dashboard with a switch variable.

**Found by.** An independent test of setups from public bug reports.

**Cause.** JSON is read as YAML, which has no escapes for the halves of a character. A switch's value is no object.

**Fix.** Those escapes are decoded first, which keeps the lines of mistakes. A switch's value is read.

**Test.** `TestJSONMayEscapeAnEmoji` and `TestASwitchStandsForItsValue`.

**Cost.** A JSON file is scanned twice more.
