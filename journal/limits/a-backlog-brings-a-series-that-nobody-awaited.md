# A backlog can bring a series of which answers were clean and empty (a limit)

**How it shows.** A replica's backlog that fills named time can bring a series that was new or had ended, though answers about that series were clean and empty. Clean values never change.

**Found by.** A review of the design of pairs.

**Why it is a limit.** Nobody can name a series that nobody has sent. A ledger of ended series would not cover a new one, and to keep it out would hide acknowledged samples. One sender's backlog does the same.

**Test.** The script `pairs/twins.txt`.
