package clusterapi

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/access"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/refusal"
)

// upgradeOf returns nil unless some server knows a later format than one of them writes.
func upgradeOf(servers []apiv1.ServerStatus) *apiv1.Upgrade {
	var u apiv1.Upgrade
	for _, s := range servers {
		if s.State != apiv1.Unreachable {
			u.From, u.To = min(cmp.Or(u.From, s.Format), s.Format), max(u.To, s.Newest)
		}
	}
	if u.From == u.To {
		return nil
	}
	u.Finalizing = slices.ContainsFunc(servers, func(s apiv1.ServerStatus) bool { return s.Consented == u.To })
	for _, s := range servers {
		switch {
		case s.State != apiv1.Unreachable && s.Newest < u.To:
			u.WaitsFor = append(u.WaitsFor, fmt.Sprintf("%s runs %s, which does not know format %d", s.Name, s.Release, u.To))
		case s.State != apiv1.Ready && s.Format < u.To: // One that cannot serve on the new release may yet have to go back.
			u.WaitsFor = append(u.WaitsFor, fmt.Sprintf("%s is %s", s.Name, s.State))
		}
	}
	return &u
}

// finalize gives this server's consent, which the others follow. It asks them afresh, as one may just have been stopped to go back.
func (a *handler) finalize(ctx context.Context, c *call.Call, _ *dispatch.Backend) error {
	var servers []apiv1.ServerStatus
	for _, r := range dispatch.AskAll[apiv1.Status](ctx, a.Dispatcher, "/api/v1/status/cluster") {
		s := apiv1.ServerStatus{Name: r.Server, State: apiv1.Unreachable}
		if r.Data.Self == r.Server {
			s.State, s.Formats = dispatch.OwnState(r.Data), r.Data.Formats
		}
		servers = append(servers, s)
	}
	switch u := upgradeOf(servers); {
	case u == nil || u.Finalizing:
	case u.WaitsFor != nil:
		return refusal.New(refusal.Unavailable, "nothing was changed, as %s; every member must be ready on the new release, or be taken out with `vouch remove`", u.Obstacles())
	case access.Abandoned(ctx):
		return refusal.New(refusal.Unavailable, "%v", access.ErrAbandoned)
	default:
		if err := a.consent(u.To); err != nil {
			return err
		}
	}
	return a.status(c)
}
