# Four of 2,000 seeds of the simulation name too little, or end a series without cause (open)

**How it showed.** They are 51000903, 51000918, 51001049 and 51001592.

**Found by.** A review of what the documents and tests admit.

**Cause,** as read from the code. Not traced. The oracle may be at fault.

**Fix.** None yet.

**Test.** None yet.
