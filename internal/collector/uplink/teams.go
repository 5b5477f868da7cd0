package uplink

import (
	"context"
	"encoding/json"

	"vouch/internal/wire/apiv1"
)

// Teams returns the cluster's.
func (u *Uplink) Teams(ctx context.Context) (teams []apiv1.Team, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*stuckAfter)
	defer cancel()
	err = u.first.exchange(ctx, u.servers.fromPreferred(), request{path: apiv1.TeamsPath, hedgeDelay: stuckAfter}, func(reply []byte) error {
		return json.Unmarshal(reply, &teams)
	})
	return teams, err
}
