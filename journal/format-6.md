# Format 6: one set of rules, entered by one restart

**The problem.** [Rolling upgrades](upgrades.md) need every build to apply a log exactly as the build before did, until all servers have been replaced.
So the roster carried the rules of format 4 beside those of format 5, in about 150 branches. Format 6 replaces most of the roster, and would have had to carry all of the old one.

**The decision.** A build has one set of rules. It reads the checkpoints and records of older formats, and applies the records by its own rules. All servers are restarted once.
