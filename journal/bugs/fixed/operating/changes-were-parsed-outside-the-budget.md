# Changes, templates and peers' reads were parsed outside the budget

**How it showed.** A server with `--memory 512MiB` allocated 1,146 MiB for a rule file of 460 KB. It also compiled any regular expression in a rule, a declared query or a drop's selector, though it refuses the same one in a query.

**Found by.** A review of the causes of earlier bugs, and then the test below.

**Cause.** Only reads had a meter. A change, a team's query in a template and a peer's raw read had none, so what they charged counted against nothing. A selector's length was checked after it was compiled.
The YAML decoder takes kilobytes for each item of a list.

**Fix.** `Engine.MeteredAtOnce` gives all three the memory of queries, without their queue. `engine.Examine` charges each expression, and stops once the request has ended. A rule file is charged for its items and keys before it is decoded. A selector's length is checked first.

**Test.** `TestNoRouteTakesMoreMemoryThanARequestMay` in `tools/e2e` sends each such input to every route of the API and to the raw reads. It does not cover templates.

**Cost.** At 512 MiB a server refuses an expression or a team's rule file of over 400 KB, and any file of over about 25,000 rules. Those grow with `--memory`. While queries hold all of their share, a large change or a peer's read is told to retry.
[An administrator's YAML](an-administrators-yaml-is-outside-the-budget.md) is still read into a tree without a charge.
