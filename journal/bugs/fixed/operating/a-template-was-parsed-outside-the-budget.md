# A template was parsed outside the budget

**How it showed.** An annotation of 800 KB, with one action of 400,000 arguments, took 136 MiB to load at `--memory 512MiB`. A request may take 41.

**Found by.** A developer, on adding templates and a gateway's routes to the test of each route's costliest inputs.

**Cause.** A file was charged for its YAML and its expressions, but not for the templates that are parsed to check them.

**Fix.** It is also charged 200 bytes for each byte of its longest template.

**Cost.** A server of 512 MiB refuses a template of over 200 KB.

**Test.** `TestNoRouteTakesMoreMemoryThanARequestMay`.
