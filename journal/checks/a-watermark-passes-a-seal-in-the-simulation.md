# Two seeds in which a watermark passed a collector's seal

Of 800 new seeds of `TestOnRaft` on `161b76cd`, 2005 and 2107 fail with "is required, but has sealed only". Both were traced there, by printing the oracle's samples and the lanes at each position. **Neither answer lacked a sample.**

| seed | what the shard had | the watermark | why nothing was missing |
| --- | --- | --- | --- |
| 2005 | A collector had sealed 4:30. A pusher had replayed its scrape of 4:37.917, all but one series. | 4:46.917, a second before the next scrape | The pusher's scrape was shown, and the series that it lacked had a gap from 4:36.917. The answer's last step was 4:00, so it named nobody. |
| 2107 | Two collectors had sealed 12:20, and the one whose scrapes were shown was overdue. | 12:21.019, a second before that one's next scrape | Neither scraped in that second, and the host was named for an earlier gap. |

In both, the seal went by the turns of the sender that is shown, and not by a standby's. The oracle knows an interval only from a pusher's samples that no collector also has, so it allowed nothing beyond the collectors' seals.
It was left as strict as it is, and a new seed can fail in this way again. On `77261f1c` both seeds have other schedules, and pass.

Other seeds of that run were too cautious, and are not traced. A host has a gap though it lacks nothing in 1198, 2135 and 2150 of the first build, and in 2150 and 2402 of the second. The watermark is held back in 2249 of both, and in 2256 and 2444 of the second.
