# `vouch rules apply` from another checkout loaded files of one base name a second time

**How it showed.** Two teams' `alerts.yml` were applied from one folder, and their next versions from another, as a build system does. Both versions then ran. An alert whose threshold had been raised went on firing, and the sum of a recorded name was a clean 8 where it should have been 4.

**Found by.** A tester of the operator's tools.

**Cause.** Files that share a base name were known by their paths as they were typed.

**Fix.** A file takes the name of the loaded namesake whose last folders match its own, if neither of the two matches another as well. The command refuses, even with `--replace`, a file that would get a new name while it has most of the rules of a loaded namesake that the command leaves alone. It also refuses one that could as well follow the file that is loaded under the base name, and namesakes while the loaded rules cannot be listed. A file that is given twice is loaded once.

**Test.** `TestARuleFileFromAnotherCheckoutIsNotLoadedBesideItsLastVersion` in `cmd/vouch`.

**Cost.** A new file that is a copy of a loaded namesake must at first be applied together with it, or be renamed. A file keeps the path by which it was first loaded, also once that checkout is gone. Names are still a guess: a stranger with the same last folder and most of the same rules' names passes for a new version, as one with the same base name always has. Files that are already loaded twice stay so until one is deleted.
