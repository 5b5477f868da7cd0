# A template that doubled a text, or YAML's aliases, exhausted a server's memory

**How it showed.** In an attack with the admin's token, on a server with `--memory 512MiB`. An annotation that doubles a variable 30 times was taken, and its first step took the server past 2 GiB. So did the upload of a file of 240 KB, in which YAML's aliases repeat a long rule 20,000 times.

**Found by.** A reviewer of an earlier fix.

**Cause.** A template's [rounds](a-template-could-run-for-ever.md) and [result](templates-disturb-alerts.md) were bounded, but not its variables. YAML's own limit on aliases counts values, and not their bytes.

**Fix.** The ten functions that can lengthen a text again and again fail at a result of over 4 MiB, and the alert fires with that error in the template's place. A file's aliases are measured before it is read, and may stand for 16 MiB together. [Other ways were closed later](a-rule-file-made-to-swell.md).

**Test.** `TestATemplateCannotDoubleATextWithoutEnd` and `TestBoundingItsTextsChangesNoTemplate` in `internal/ruler`, and `TestAFileThatItsAliasesWouldSwellIsRefused` in `internal/ruler/rule`.

**Cost.** A file that has an `&` is parsed once more. One in which 20,000 rules share a kilobyte has to be split.
