# A failing target's last values stand while the other replica is silent (a limit)

**How it shows.** While one replica's scrapes fail and the other is silent, the last values stand, and are named, until the silent one is given up. It may only be cut off, with good scrapes to send.

**Found by.** A review of the design of pairs.

**Why it is a limit.** A dead replica sends what one does that is cut off. A stale marker cannot be taken back, and would be in the way of that one's backlog.

**Test.** The script `pairs/failures.txt`.
