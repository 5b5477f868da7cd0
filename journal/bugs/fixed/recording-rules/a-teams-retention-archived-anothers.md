# A team's retention archived another's series

**How it showed.** One team's rule had a `vouch_retention`. What other teams pushed under that name then outlived the cluster's retention, at that rule's interval.

**Found by.** Independent tests on real processes.

**Cause.** One hidden rule for each name archived all that was sent under it. Terms also succeeded each other by name alone, so one team's deleted rule could take the past from another's new one.

**Fix.** Each team has its own hidden rule, with its selector. Terms succeed each other only if their selectors overlap.

**What is left.** A name that format 6 has archived keeps its one term. Its files hold all teams' series, so ending it would keep a raised retention from reaching them.

**Cost.** If both the cluster and a team give a name a retention, what that team sends is archived twice.

**Test.** `TestATeamsRetentionArchivesNoSeriesOfAnothers` and `TestTheClustersRetentionAndATeamsEachKeepWhatWasSent`.
