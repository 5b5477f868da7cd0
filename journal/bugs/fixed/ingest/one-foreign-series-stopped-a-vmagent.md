# One foreign series stopped a vmagent

**How it showed.** A push with one series of another host got a 403. vmagent sent it again for ever, and nothing newer.

**Found by.** An independent test of connectors.

**Cause.** A push that was saved in part got a status that not all senders take as final.

**Fix.** It gets a 400. A push of which nothing is saved still gets a 403.

**Test.** `TestAPushThatIsSavedInPartIsNotForbidden`.

**Cost.** A client that looked for the 403 must look for a 400.
