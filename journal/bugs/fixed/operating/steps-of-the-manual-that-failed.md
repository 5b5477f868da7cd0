# Some steps of the manual, and two values of the chart, did not work as written

**How it showed.**

- `vouch certs --servers d=...` failed for lack of `--dir`, and `vouch plan` printed only its help.
- A joined server whose disk was replaced never came back, if all the servers in its `--join` had been drained.
- An operator who gave a founder a new address by a rolling restart got stuck, since `vouch status --wait` fails between those restarts.
- With `servers.flags: [--restore, /backup]`, added servers got the flag too.
- An unquoted `image.tag: 20270109` gave the tag `2.0270109e+07`.

**Found by.** An independent tester, who followed the manual and rendered the chart.

**Cause.** The pages left those words out. The chart knew only the spelling `--restore=`, and printed a tag that YAML had read as a number in Go's way.

**Fix.** The pages have the missing words. The chart knows both spellings, and prints a number in full. A tag such as `1.10` must still be quoted, since YAML drops its zero.

**Cost.** None.

**Test.** `TestValuesReachThePodsThatTheyAreFor`, for the chart.
