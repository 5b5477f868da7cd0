# A rule that reads itself had no readings

**How it showed.** One that counted the steps with `up == 0` never paged for a silent host. One that kept the lowest rate paged with 40 after a gap, though the rate was 60 throughout.

**Found by.** Independent tests on real processes.

**Cause.** A cycle was always evaluated on the saved samples. Its steps inside a gap were unknown, but it carried their values beyond the gap.

**Fix.** A cycle has its own steps in each reading, from the first at which a producer lacks anything. Their basis has every absence up to them, so they are evaluated again when one changes.
A reading that is about one step is about each in its turn. So those steps can be kept too, and a long gap does not make each step cost more.

**Test.** `TestSpellingsAboutADeadHostPageAlike` in `internal/ruler`.

**Cost.** An alert on such a rule has its steps evaluated once more for each reading, from the start of an absence, whenever that changes. That is at most `--max-late` of steps.

**What is left.** Older steps are archived from the saved samples. So a rule that keeps a dip for over `--max-late` [shows it then](../../../limits/rules-misread-a-gap.md).
