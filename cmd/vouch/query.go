package main

import (
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"vouch/internal/cli/render"
	"vouch/internal/query/cut"
	"vouch/internal/wire/apiv1"
)

// question is the flags that say when a query is about, and what it demands of the answer.
type question struct {
	at         string
	span, step time.Duration
	full       bool
	onStep     bool               // round now down to a step even for an instant
	demands    map[string]*string // by the API's name; the server checks them
}

func newQuestion(f *pflag.FlagSet) *question {
	q := &question{step: 15 * time.Second, demands: map[string]*string{}}
	f.StringVar(&q.at, "time", "", "Unix seconds or an RFC 3339 `time`, to ask about or to end the range at (default now)")
	durationVar(f, &q.span, "range", "ask about this long a range")
	durationVar(f, &q.step, "step", "the range's step; without --time, its end is rounded down to one")
	// A full certificate lists all that is missing, and not just the first 20. It is off because it is as long as the outage: with 1,000 of
	// 5,000 hosts dark, a cached panel took 317 µs in place of 18. Turn it on to find every missing host: journal/decisions/completeness/readings.md.
	f.BoolVar(&q.full, "full", false, "list every absent producer and withheld group")
	q.demand(f, "max_staleness", "how far the watermark may lag, as a `duration`")
	q.demand(f, "max_error", "the largest `error` accepted from a sketch")
	// A bound on rank holds whatever the values are: the worst error seen was 0.40%, where the usual bins had 6.5% on a narrow band. It is off
	// because it says nothing of how far the value is off. Ask for it if the values lie close together: journal/decisions/summaries/rank-sketch.md.
	q.demand(f, "error_kind", "the `kind` of error that --max-error bounds: relative or rank")
	q.demand(f, "min_confidence", "accept bounds that hold with only this `probability`")
	q.demand(f, "min_coverage", "the `share` of a group's producers that must be complete")
	q.demand(f, "cut", "answer at the `cut` of an earlier certificate")
	return q
}

func (q *question) demand(f *pflag.FlagSet, name, usage string) {
	q.demands[name] = f.String(strings.ReplaceAll(name, "_", "-"), "", usage)
}

func (q *question) params(expr string) (url.Values, error) {
	params := url.Values{"query": {expr}}
	for name, value := range q.demands {
		if *value != "" {
			params.Set(name, *value)
		}
	}
	if q.full {
		params.Set("certificate", "full")
	}
	end := model.Time(cut.Present(params.Get("cut"), int64(model.Now())))
	switch {
	case q.step < time.Millisecond:
		return nil, errors.New("--step must be at least 1ms")
	case q.at != "":
		ms, err := apiv1.ParseTime(q.at)
		if err != nil {
			return nil, fmt.Errorf("--time: %w", err)
		}
		end = model.Time(ms)
	case q.span > 0 || q.onStep:
		end -= end % model.Time(q.step.Milliseconds())
	}
	if q.span == 0 {
		params.Set("time", end.String())
	} else {
		params.Set("start", end.Add(-q.span.Truncate(q.step)).String())
		params.Set("end", end.String())
		params.Set("step", model.Duration(q.step).String())
	}
	return params, nil
}

func queryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "query 'PROMQL'", Args: arguments(1, 1),
		Short: "Print a query's answer and its certificate",
		Example: `  vouch query 'sum by (region) (rate(http_requests_total[1m]))'
  vouch query --range 1h --min-coverage 1 'sum by (depot) (dispatch_queue_parcels)'
  vouch query --json --source exact up`,
	}
	r := newRemote(cmd)
	q := newQuestion(cmd.Flags())
	q.demand(cmd.Flags(), "unconfirmed", "`allow` takes an uncertified answer from a server that cannot confirm that it is current")
	q.demand(cmd.Flags(), "source", "use only this `source`, summary or exact, or refuse")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		params, err := q.params(args[0])
		if err != nil {
			return err
		}
		reply, err := r.Query(cmd.Context(), params)
		if err != nil {
			return err
		}
		if r.json {
			fmt.Fprintf(cmd.OutOrStdout(), "%s\n", reply.JSON)
		} else {
			render.Reply(cmd.OutOrStdout(), reply)
		}
		return reply.Err()
	}
	return cmd
}

func verifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "verify 'PROMQL'", Args: arguments(1, 1),
		Short: "Check a summary answer against the raw samples",
		Long: `Verify answers a query from summaries, computes it again from raw samples at the same cut, and
shows where they differ. It fails if they do so by more than the certificate's bound. Under a bound on
rank, each value must lie between the exact answers for the ranks at the bound's two ends.`,
		Example: `  vouch verify --range 5m 'sum by (region) (rate(http_requests_total[1m]))'`,
	}
	r := newRemote(cmd)
	q := newQuestion(cmd.Flags())
	q.onStep = true // Summaries exist only there.
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		params, err := q.params(args[0])
		if err != nil {
			return err
		}
		v, err := r.Verify(cmd.Context(), params)
		if err != nil {
			return err
		}
		if err := show(cmd, r, v, render.Verification); err != nil || len(v.Differences) == 0 {
			return err
		}
		return errors.New("the answers differ, which is a bug in Vouch; please report it with this output")
	}
	return cmd
}
