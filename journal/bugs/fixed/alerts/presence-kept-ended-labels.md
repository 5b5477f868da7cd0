# `DepotDark` went by labels that had ended

**How it showed.** Three hosts got the label `depot` by a reload. A fourth joined and died, and the depot paged as dark.

**Found by.** Independent testers, on real processes.

**Cause.** The `vouch_producer_` series had the labels that all of a host's series had ever shared.

**Fix.** They have those of its series that have not ended. `Catalog.Common` stays as it was, since selectors rely on it for old series too.

**Test.** `TestPresenceHasTheLabelsThatAHostHasNow` in `internal/ruler`.
