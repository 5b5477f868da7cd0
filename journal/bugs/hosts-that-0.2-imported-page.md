# Hosts that version 0.2 imported page as dead (open)

**How it showed.** Hosts that only an import had sent paged after a backup of 0.2 was restored. That version pages for them too.

**Found by.** A run with the binary of `e4d012a`. It was [listed as a limit](../closed-since-0.3.md), until a review found that nothing shows that no fix is possible.

**Cause.** Version 0.2 stored an import like a late push.

**Fix.** None was tried. The conversion could mark a producer as imported if none of its samples came live.

**Test.** None. It takes a folder that 0.2 has imported into.
