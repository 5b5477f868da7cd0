# Some ordinary files are refused (open)

**How it showed.** Such are a dashboard with a switch variable, and JSON rules with an escaped emoji.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. A variable's value must be an object, and JSON is read as YAML.

**Fix.** None yet.

**Test.** None yet.
