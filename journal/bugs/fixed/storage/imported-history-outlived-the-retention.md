# History that was imported beside live samples outlived the retention

**How it showed.** Under `--retention 5d`, samples of 16 to 20 days ago were still answered, and kept their disk.

**Found by.** An independent test of the operator's tools.

**Cause.** An import shares its segments with live samples, and the retention by age went by a segment's last sample.

**Fix.** The floor also rises once a segment reaches a tenth of the retention, and at least an hour, back beyond it. That segment is then written anew without what the floor hides, as under the limit on size. The log applies a floor as before.

**Cost.** Such a segment is written up to ten times more in its life.

**Test.** `TestHistoryThatCameBesideLiveSamplesGoesWithTheRetention` in `internal/storage/rawstore`.
