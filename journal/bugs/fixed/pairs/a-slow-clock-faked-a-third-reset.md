# Two resets showed as three beside a slow clock

**How it showed.** A target restarted twice in a minute, and one replica's clock was 40 s slow. The counter fell three times.

**Found by.** A review of the design, with generated pairs.

**Cause.** The slow replica's second reset had the date of the other's first, and two falls of one date were taken to be the same.

**Fix.** They are not, if the last owner's samples come over a step later than the next one's, as a slow clock's do. A replica that is merely late may thus have a turn more withheld after a missed reset.

**Test.** The last story of the script `pairs/seams.txt`.
