package uplink

import (
	"context"
	"encoding/json"
	"net/url"
	"strconv"

	"vouch/internal/wire/apiv1"
)

// Teams returns the cluster's.
func (u *Uplink) Teams(ctx context.Context, pushed map[string]float64) (teams []apiv1.Team, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*stuckAfter)
	defer cancel()
	rates := url.Values{}
	for team, perSecond := range pushed {
		rates.Set(team, strconv.FormatFloat(perSecond, 'f', 0, 64))
	}
	err = u.first.exchange(ctx, u.servers.fromPreferred(), request{path: apiv1.TeamsPath + "?" + rates.Encode(), hedgeDelay: stuckAfter}, func(reply []byte) error {
		return json.Unmarshal(reply, &teams)
	})
	return teams, err
}
