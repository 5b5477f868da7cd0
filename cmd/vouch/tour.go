package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"time"

	"vouch/examples"
	"vouch/internal/cli/client"
	"vouch/internal/cli/demo"
	"vouch/internal/cli/planfile"
	"vouch/internal/cli/render"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/apiv1"
)

// firstQuery is the one that the README and the help texts use.
const firstQuery = "sum by (region) (rate(http_requests_total[1m]))"

// tour declares the simulated fleet's queries, and shows a summary answer once there is one.
func tour(ctx context.Context, out io.Writer, c client.Client, hosts int) error {
	var found planfile.Found
	if err := errors.Join(found.Add(examples.Rules, planfile.Options{}), found.Add(examples.Dashboard, planfile.Options{})); err != nil {
		return err
	}
	found.Queries = append(found.Queries, apiv1.Declared{Expr: firstQuery, Range: apiv1.Duration(time.Hour)})
	panels, err := demo.Panels()
	if err != nil {
		return err
	}
	for _, p := range panels {
		found.Queries = append(found.Queries, p.Declared())
	}
	if _, err := c.PutSet(ctx, "tallowmere", apiv1.Set{Queries: found.Queries}); err != nil {
		return err
	}
	if err := loadExampleRules(ctx, c); err != nil {
		return err
	}
	fmt.Fprintf(out, "\nDeclared Tallowmere's %s. Waiting for its hosts' first summaries...\n", render.Count(len(found.Queries), "query"))
	reply, err := firstAnswer(ctx, c, hosts)
	if err != nil {
		return err
	}
	self, at := os.Args[0], "" // It may not be on the PATH.
	if c.URL != defaultServer {
		at = " --server " + c.URL
	}
	fmt.Fprintf(out, "\n$ %s query%s '%s'\n", self, at, firstQuery)
	render.Reply(out, reply)
	fmt.Fprintf(out, "\nIn another terminal, try:\n  %s verify%s '%s'\n  %[1]s status%[2]s\n", self, at, firstQuery)
	return nil
}

// loadExampleRules leaves a cluster that has rules as it is.
func loadExampleRules(ctx context.Context, c client.Client) error {
	if groups, err := c.Rules(ctx); err != nil || len(groups) > 0 {
		return err
	}
	return c.PutRuleFiles(ctx, map[string][]byte{"tallowmere-rules.yml": examples.Rules, "fleet.yml": examples.FleetRules})
}

// firstAnswer waits for an answer that has every host in it, and then settles for less.
func firstAnswer(ctx context.Context, c client.Client, hosts int) (*client.Reply, error) {
	for began := time.Now(); ; {
		reply, err := c.Query(ctx, url.Values{"query": {firstQuery}, "source": {"summary"}})
		if err == nil {
			err = reply.Err()
		}
		whole := err == nil && reply.Certificate.Producers.Required >= hosts && rated(ctx, c, reply.Certificate.Watermark) >= hosts
		if whole || time.Since(began) > 90*time.Second {
			return reply, err
		}
		if !pause.For(ctx, 500*time.Millisecond) {
			return nil, ctx.Err()
		}
	}
}

// rated counts the hosts that had been scraped twice by a time, as a rate needs.
func rated(ctx context.Context, c client.Client, at float64) int {
	reply, err := c.Query(ctx, url.Values{"query": {"rate(up[1m])"}, "time": {fmt.Sprintf("%.3f", at)}})
	if err != nil {
		return 0
	}
	return len(reply.Data.Series)
}
