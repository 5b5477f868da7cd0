# `vouch rules apply` guessed wrong at two kinds of file whose rules were mostly new

**How it showed.** With `a/rules/one.yml` loaded, another team applied `c/rules/one.yml` with `--replace`, and the first team's alerts were gone. That came with [the fix for other checkouts](apply-loaded-namesakes-twice.md).
And a file that had once been applied alone, and so was known by its base name, came with a namesake and with most of its rules renamed. It was loaded beside its last version, and the sum of a recorded name was a clean 8 where it should have been 4.

**Found by.** A tester of that fix.

**Cause.** One folder in common was enough to choose the file that `--replace` then replaced. And a file was taken for new whenever it lacked most of the rules of the one under the base name, though that name does not say whose it is.

**Fix.** The command refuses both, even with `--replace`, and says how to go on. A file that lacks most of a loaded one's rules replaces it only by its own path or its base name. No namesake gets a new name while the file under the base name is left out of the command.

**Test.** `TestARuleFileWhoseRulesAreMostlyNewIsNotNamedByAGuess` in `cmd/vouch`. `TestARuleFileFromAnotherCheckoutIsNotLoadedBesideItsLastVersion` expected the first guess, and now expects the refusal.

**Cost.** A file that is rewritten must be applied by the path under which it is loaded, or after that one has been deleted. New namesakes must at first come together with the file that has their base name, or be renamed.
Unless a file under the base name is loaded, one that has changed both its last folder and most of its rules cannot be told from a new one, and is loaded as such.
