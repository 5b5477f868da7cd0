# Alerts that Alertmanager refused held up later pages

**How it showed.** 600 alerts had a label that Alertmanager 0.25 refuses. With 30 ms to Alertmanager, a plain alert that fired just after them was first posted 139 s late.

**Found by.** The tester of an earlier fix, on real processes.

**Cause.** A refused post was halved, and each alert tried in each form, in one recursion. That is seven posts for an alert, and the link did not look at the ledger meanwhile.

**Fix.** The link keeps with each alert how far the search has got, and looks at the ledger each second. Whatever has not been in a refused post goes first.

**Cost.** None. The refused alerts themselves take as long as before.

**Test.** `TestManyRefusedAlertsHoldUpNoLaterPage` in `internal/ruler/notify`.
