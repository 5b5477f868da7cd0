package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/cli/exporter"
	"vouch/internal/cli/render"
	"vouch/internal/promql/engine"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/apiv1"
)

// shownGaps is how many a person is shown.
const shownGaps = 20

// exporting is the flags of `vouch export`.
type exporting struct {
	from, until string
	match       []string
	blockLength time.Duration
}

func exportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "export DIR", Args: arguments(1, 1),
		Short: "Copy the cluster's samples into a new folder of Prometheus's blocks",
		Long: `Export writes a block for each day, which Prometheus, promtool and vouch import read. It needs a read token.
A pair's scrapes count once. If the export is interrupted, the same command carries on.

It lists the gaps: the times for which some producer lacks samples. If there are any, it still writes all that there is,
and then fails, unless --allow-gaps is given.`,
		Example: `  vouch export blocks --match '{job="node"}' --from 2027-01-01T00:00:00Z --credentials certs/read`,
	}
	r, out, f := newRemote(cmd), exporting{blockLength: 24 * time.Hour}, cmd.Flags()
	f.StringVar(&out.from, "from", "", "the `time` of the first samples to export, in Unix seconds or RFC 3339 (default: the oldest that are kept)")
	f.StringVar(&out.until, "until", "", "the `time` of the last (default: now)")
	f.StringArrayVar(&out.match, "match", nil, "export only the series that this `selector` matches")
	durationVar(f, &out.blockLength, "block-length", "the time that one block covers. An interrupted export begins its last block again, so give 2h for a large fleet")
	allowGaps := f.Bool("allow-gaps", false, "succeed even if there are gaps")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		job, err := out.job()
		if err != nil {
			return err
		}
		result, err := runExport(cmd, r, args[0], job)
		if err == nil {
			err = show(cmd, r, result, func(w io.Writer, result exporter.Result) { showExport(w, args[0], result) })
		}
		if err == nil && result.GapCount > 0 && !*allowGaps {
			return fmt.Errorf("the export has %s; give --allow-gaps to accept that", render.Count(result.GapCount, "gap"))
		}
		return err
	}
	return cmd
}

func (out exporting) job() (job exporter.Job, err error) {
	job.BlockLength = out.blockLength
	selector := `{__name__!=""}`
	if len(out.match) == 1 {
		selector = out.match[0]
	}
	if job.Matchers, err = engine.ParseSelector(selector); err != nil {
		return job, fmt.Errorf("--match: %w", err)
	} else if job.From, err = optionalTime(out.from); err != nil {
		return job, fmt.Errorf("--from: %w", err)
	} else if job.Until, err = optionalTime(out.until); err != nil {
		return job, fmt.Errorf("--until: %w", err)
	}
	switch {
	case len(out.match) > 1:
		return job, errors.New(`give --match once; join selectors with a pattern, as in {__name__=~"a|b"}`)
	case job.From != nil && job.Until != nil && *job.From > *job.Until:
		return job, errors.New("--until is before --from")
	case job.BlockLength < time.Minute:
		return job, errors.New("--block-length must be at least 1m")
	}
	return job, nil
}

func optionalTime(text string) (*int64, error) {
	if text == "" {
		return nil, nil
	}
	t, err := apiv1.ParseTime(text)
	return &t, err
}

func runExport(cmd *cobra.Command, r *remote, dir string, job exporter.Job) (exporter.Result, error) {
	var saying sync.Mutex
	p := &exporter.Progress{Say: func(format string, args ...any) {
		saying.Lock()
		defer saying.Unlock()
		cmd.PrintErrf(format+"\n", args...)
	}}
	var telling sync.WaitGroup
	defer telling.Wait()
	ctx, stop := context.WithCancel(cmd.Context())
	defer stop()
	telling.Go(func() {
		for pause.For(ctx, progressEvery) {
			if all := p.Periods.Load(); all > 0 {
				p.Say("%d%%: %s, at block %d of %d.", 100*p.Done.Load()/all, render.Count(int(p.Samples.Load()), "sample"), min(p.Done.Load()+1, all), all)
			}
		}
	})
	return exporter.Run(ctx, r.Client, dir, job, p)
}

func showExport(w io.Writer, dir string, result exporter.Result) {
	if result.Samples == 0 {
		fmt.Fprintln(w, "There are no samples to export. Check --match, --from and --until.")
	} else {
		fmt.Fprintf(w, "Exported %s from %s to %s, in %s.\n", render.Count(result.Samples, "sample"), timeText(result.From), timeText(result.To), render.Count(result.Blocks, "block"))
	}
	for _, gap := range result.Gaps[:min(len(result.Gaps), shownGaps)] {
		what := gap.Why
		if what == "" {
			what = fmt.Sprintf("the producer %q (%s)", gap.Producer, gap.State)
		}
		if !gap.Labels.IsEmpty() {
			what += " in " + gap.Labels.String()
		}
		fmt.Fprintf(w, "Gap from %s to %s: %s.\n", timeText(gap.From), timeText(gap.To), what)
	}
	if more := result.GapCount - shownGaps; more > 0 {
		fmt.Fprintf(w, "The files in %s/vouch-export have those, and %d more.\n", dir, more)
	}
}
