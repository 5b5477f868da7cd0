# A live selector without a name counts what the shadow records (open)

**How it showed.** `count({job="web"}) > 3` was live. A file in the shadow recorded a new name for that job, and the live alert paged.

**Found by.** An independent test of [the fix for the shadow](../fixed/alerts/a-shadow-file-changes-live-pages.md).

**Cause.** The shadow's new names are series like any other, and `ReadsOtherwise` passes over the selectors that take any name.

**Fix.** None has been tried. To refuse such a file would let one count of all series keep every recording rule out of the shadow. Its results must be kept from live rules' selectors of that kind, and the book of rules does not know which are in the shadow.

**Test.** `TestASelectorWithoutANameSeesNothingOfTheShadow` in `internal/ruler` is expected to fail.
