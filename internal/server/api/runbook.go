package api

import (
	"net/http"

	"vouch/docs"
)

// runbook serves what alerts link to. It needs nothing of the cluster, which may be the trouble.
func runbook(c *call) error {
	entry, ok := docs.RunbookEntry(c.r.PathValue("entry"))
	if !ok {
		return notFound("the runbook has entries for Vouch's own alerts, such as VouchRulesUnknown, and for refusals, such as stale")
	}
	c.send(http.StatusOK, textType, []byte(entry))
	return nil
}
