package api

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"vouch/internal/sched/exact"
)

// askAllTimeout keeps a server that hangs from holding up the report on the others.
const askAllTimeout = 2 * time.Second

// A Report is what one server said, or why it said nothing.
type Report[T any] struct {
	Server string `json:"server"`
	Data   T      `json:"data,omitzero"`
	Error  string `json:"error,omitempty"`
}

// askAll asks every server, this one too, for the data of a GET.
func askAll[T any](ctx context.Context, a *API, path string) []Report[T] {
	ctx, cancel := context.WithTimeout(ctx, askAllTimeout)
	defer cancel()
	servers := a.Node.Status().Servers
	reports := make([]Report[T], len(servers))
	var asking sync.WaitGroup
	for i, s := range servers {
		asking.Go(func() {
			if err := a.getJSON(ctx, s.URL+path, &reports[i]); err != nil {
				reports[i].Error = err.Error()
			}
			reports[i].Server = s.Name
		})
	}
	asking.Wait()
	return reports
}

func (a *API) getJSON(ctx context.Context, url string, into any) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	req.Header.Set(forwardedHeader, "1")
	resp, err := a.peers.RoundTrip(req)
	if err != nil {
		return fmt.Errorf("it does not reply: %w", err)
	}
	defer resp.Body.Close()
	if err := json.NewDecoder(io.LimitReader(resp.Body, maxBody)).Decode(into); err != nil {
		return fmt.Errorf("cannot read its reply (%s): %w", resp.Status, err)
	}
	return nil
}

// serverStatuses gives each server's own account of itself, unchanged.
func (a *API) serverStatuses(c *call) error {
	return c.sendData(askAll[json.RawMessage](c.r.Context(), a, "/api/v1/status/cluster"))
}

func (a *API) ownFallbacks(c *call) error {
	b := a.Node.Backend()
	if b == nil {
		return errStarting
	}
	return c.sendData(b.Engine.Fallbacks())
}

// Fallbacks is the data of /api/v1/plan/fallbacks.
type Fallbacks struct {
	Count   int              `json:"count"`
	Queries []exact.Fallback `json:"queries"` // those that have taken longest in all come first
}

// fallbacks adds up the servers' recurring exact queries, and warns of each server that it lacks.
func (a *API) fallbacks(c *call) error {
	p := c.params()
	limit := pageSize(&p)
	if p.err != nil {
		return p.err
	}
	parts, warnings := fromEachServer[[]exact.Fallback](a, c, "/api/v1/status/fallbacks")
	rules := a.ruleNames()
	byExpr := map[string]exact.Fallback{}
	for _, part := range parts {
		for _, f := range part {
			f.Rules = strings.Join(page(rules[f.Expr], 0, 5), ", ")
			if other, ok := byExpr[f.Expr]; ok {
				f = f.Plus(other)
			}
			byExpr[f.Expr] = f
		}
	}
	all := slices.SortedFunc(maps.Values(byExpr), func(a, b exact.Fallback) int {
		return cmp.Or(cmp.Compare(b.Seconds, a.Seconds), cmp.Compare(a.Expr, b.Expr))
	})
	return c.sendData(Fallbacks{len(all), page(all, 0, limit)}, warnings...)
}

func costliest(ctx context.Context, c *call, b *Backend) error {
	p := c.params()
	limit := pageSize(&p)
	if p.err != nil {
		return p.err
	}
	costs, err := b.Engine.Costliest(ctx, limit)
	if err != nil {
		return err
	}
	return c.sendData(costs)
}
