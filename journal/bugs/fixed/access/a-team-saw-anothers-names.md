# A team saw another's names in certificates and help texts

**How it showed.** Through a rule of the cluster's, a team's answer named the other team's absent hosts, their labels, and what they had in common. A shared metric had both teams' help texts.

**Found by.** The project's own review, and independent tests of teams.

**Cause.** A certificate was the same for whoever asked. Descriptions are kept by the metric's name alone.

**Fix.** An entry keeps only the names that some series of the team has. It is still counted, so the answer is no cleaner. A team gets the help and unit only of a metric whose series are all its own.

**Test.** `TestATeamsAnswerNamesNothingOfAnothers` in `internal/ruler`, and `TestATeamGetsNoHelpThatMayBeAnothers` in `promapi`.

**Cost.** A team sees only the type of a metric that others have too. Remote write 1.0 sends descriptions apart from any series, so whose they are cannot be known.
In archived steps of the cluster's rules, a team's own absent hosts lose their names too.
