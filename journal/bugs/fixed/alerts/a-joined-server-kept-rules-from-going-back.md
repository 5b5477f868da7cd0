# Once a server had joined, going back to earlier rule files by restarts never took effect

**How it showed.** A fourth server joined three. All were restarted on new rule files, and then on the earlier ones. The new rules ran on, with only a warning in the log.

**Found by.** A tester of the operator's tools.

**Cause.** It came with [the fix for a server that restarted with old files](restart-reverts-rules.md). A start goes back to a known version only once every server has noted that it has it. A server that joins has no `--rules`, and so never noted anything.

**Fix.** In a cluster that has had files from a disk, a server without `--rules` notes that it has none, and is then not waited for. A server that has noted nothing is still waited for, since it may be down with newer files.

**Test.** `TestAServerWithoutRuleFilesDoesNotKeepTheOthersFromGoingBack` in `internal/ruler`.

**Cost.** One record in the alerts' log for each such server. It is the record that the others write, with the version 0, so no format changes. Where only one server has `--rules`, its start on an old disk takes the rules back, as in a cluster of one. The question is still put only when a server finds its files, so if the last with other files is removed afterwards, it takes a reload.
