package main

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/common/config"
	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"

	"vouch/internal/cli/compare"
	"vouch/internal/cli/render"
	"vouch/internal/promql/engine"
	"vouch/internal/wire/apiv1"
)

func compareCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "compare --prometheus URL FILE...", Args: arguments(1, -1),
		Short: "Run dashboards and rule files against a Prometheus and Vouch, and list what differs",
		Long: `Compare lists each panel, rule and alert episode as the same, different or withheld. It fails if one is
different, gets no answer or is withheld whole, and if nothing has a result. It ignores external labels,
and allows a summary its declared error.

It loads nothing and pages nobody: episodes are replayed from each side's answers to the rule's expression.
Where Vouch withholds those, a loaded rule decides by its policy for missing hosts, which is not replayed.`,
		Example: `  vouch compare --prometheus http://prom:9090 dashboards/*.json rules/*.yml
  vouch compare --prometheus http://prom-a:9090 --sender a --range 6h --json rules/*.yml`,
	}
	r, in, f := newRemote(cmd), newReader(cmd), cmd.Flags()
	f.Lookup("range").Usage = "how far back to compare (default: a dashboard's saved range, and 1d for rules)"
	var c compare.Comparison
	address := f.String("prometheus", "", "the Prometheus's `URL`")
	httpConfig := f.String("prometheus-http-config", "", "a `file` with its credentials, as for promtool's --http.config.file")
	at := f.String("time", "", "the `time` at which ranges end (default: a minute ago)")
	match := f.String("match", "", "a `selector` for its series, if Vouch has others too")
	f.StringVar(&c.Sender, "sender", "", "the `value` of its replica label, if it is one of a pair")
	f.Float64Var(&c.Tolerance, "tolerance", 1e-6, "the relative `error` to allow, beyond what an answer declares")
	cmd.RunE = func(cmd *cobra.Command, files []string) (err error) {
		c.Vouch, c.RuleRange = r.Client, cmp.Or(in.options.Range, 24*time.Hour)
		if *address == "" {
			return errors.New("give --prometheus the URL of the server to compare with")
		} else if !(c.Tolerance >= 0 && c.Tolerance < 1) {
			return errors.New("--tolerance must be at least 0 and under 1, such as 0.001 for 0.1%")
		}
		if c.End, err = endOfComparison(*at); err != nil {
			return fmt.Errorf("--time: %w", err)
		}
		if *match != "" {
			if c.Match, err = engine.ParseSelector(*match); err != nil {
				return fmt.Errorf("--match: %w", err)
			}
		}
		through, err := httpClient(*httpConfig)
		if err != nil {
			return fmt.Errorf("--prometheus-http-config: %w", err)
		}
		if c.Prometheus, err = compare.Connect(cmd.Context(), *address, through); err != nil {
			return err
		}
		in.options.Rules = c.Prometheus.Defaults
		found, err := in.each(cmd, files)
		if err != nil {
			return err
		}
		for i, file := range files {
			c.Add(file, found[i])
		}
		if err := c.Prepare(cmd.Context()); err != nil {
			return err
		}
		p := startTelling(cmd, func(p *progress) { p.say("Compared %d of %d panels and rules.", p.done.Load(), c.Len()) })
		report, err := c.Run(cmd.Context(), func() { p.done.Add(1) })
		p.stop()
		if err != nil {
			return err
		}
		if err := show(cmd, r, report, render.Comparison); err != nil {
			return err
		}
		return report.Err()
	}
	return cmd
}

func endOfComparison(text string) (model.Time, error) {
	if text == "" {
		return model.Now().Add(-time.Minute), nil // Later samples may still be on their way.
	}
	ms, err := apiv1.ParseTime(text)
	if err == nil && (ms <= 0 || model.Time(ms) > model.Now()) {
		err = fmt.Errorf("%s is not between 1970 and now", text)
	}
	return model.Time(ms), err
}

// httpClient reads a file of Prometheus's http_config, unless path is empty.
func httpClient(path string) (*http.Client, error) {
	if path == "" {
		return http.DefaultClient, nil
	}
	settings, _, err := config.LoadHTTPConfigFile(path)
	if err != nil {
		return nil, err
	}
	return config.NewClientFromConfig(*settings, "compare")
}
