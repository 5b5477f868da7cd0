# A machine whose clock is outside its certificates' validity is as good as down (open)

**How it showed.** Correct its clock.

**Found by.** A review of what the documents and tests admit.

**Cause,** as read from the code. TLS goes by the machine's clock.

**Fix.** None yet.

**Test.** None yet.
