# The bodies of requests were outside `--memory`

**How it showed.** A reader's large forms took a server with `--memory 512MiB` to over 700 MiB.

**Found by.** The outside review of 0.2.

**Cause.** Each role had 256 MiB for bodies, whatever the flag said, and the copies that a form is decoded into were not counted.

**Fix.** A role's room is a twentieth of the memory, and at most 256 MiB. A form counts three times. A body that could never fit gets a 413. One that finds no room is read to its end and dropped, so that its sender gets the 429, and so is one that gets a 413.

**Test.** `TestAFormThatCanNeverFitTheMemoryIsTooLarge` and `TestAClientThatSendsAllOfATooLargeBodyLearnsWhyItIsRefused` in `internal/server/api`.

**Cost.** With `--memory 512MiB` a request has at most 10 MiB, and a form 3 MiB. With 4 GiB it is 64 and 33.
