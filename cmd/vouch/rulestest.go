package main

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"vouch/internal/cli/render"
	"vouch/internal/cli/ruletest"
	"vouch/internal/query"
	"vouch/internal/roster"
)

// A testedRules is one test of a file, with what it has found.
type testedRules struct {
	File string `json:"file"`
	Test string `json:"test"`
	ruletest.Outcome
}

func testRulesCommand(r *remote) *cobra.Command {
	cmd := &cobra.Command{
		Use: "test FILE...", Args: arguments(1, -1),
		Short: "Run promtool's unit tests of rules as a cluster would decide them; it needs no cluster",
		Long: `Test plays each test's input series as pushes, and decides the rules by Vouch's own policy for missing hosts.
A case of alert_rule_test may have exp_state: firing, unknown, pending or inactive. One of promql_expr_test may
have exp_state: unknown, for an answer that is refused or has results withheld.`,
		Example: "  vouch rules test tests/*.yml",
	}
	o, f := ruletest.Options{Limits: roster.DefaultLimits(), Defaults: query.Defaults()}, cmd.Flags()
	only := f.String("run", "", "run only the tests whose names match this `regexp`")
	f.StringVar(&o.ProducerLabel, "producer-label", "instance", "the `label` that the servers have under that flag")
	f.Float64Var(&o.Defaults.MinCoverage, "min-coverage", o.Defaults.MinCoverage, "the `share` that the servers have under that flag")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		names, err := regexp.Compile(*only)
		if err != nil {
			return fmt.Errorf("--run: %w", err)
		} else if !(o.Defaults.MinCoverage >= 0 && o.Defaults.MinCoverage <= 1) {
			return errors.New("--min-coverage must be from 0 to 1")
		}
		files := make([]*ruletest.File, len(paths))
		for i, path := range paths {
			if files[i], err = ruletest.Read(path); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
		}
		var all []*testedRules
		var running errgroup.Group
		running.SetLimit(runtime.GOMAXPROCS(0))
		for n, file := range files {
			for i, t := range file.Tests {
				if !names.MatchString(t.Name) {
					continue
				}
				one := &testedRules{File: paths[n], Test: file.NameOf(i)}
				all = append(all, one)
				running.Go(func() (err error) {
					if one.Outcome, err = file.Run(cmd.Context(), i, o); err != nil {
						one.Failures = []string{err.Error()}
					}
					return cmd.Context().Err()
				})
			}
		}
		if err := running.Wait(); err != nil {
			return err
		} else if len(all) == 0 {
			return errors.New("no test's name matches --run")
		} else if err := show(cmd, r, all, writeTested); err != nil {
			return err
		} else if slices.ContainsFunc(all, func(t *testedRules) bool { return len(t.Failures) > 0 }) {
			return errors.New("some tests have failed")
		}
		return nil
	}
	return cmd
}

func writeTested(w io.Writer, all []*testedRules) {
	passed, cases := 0, 0
	for _, t := range all {
		for _, warning := range slices.Compact(t.Warnings) {
			fmt.Fprintf(w, "Warning: %s, %s: %s.\n", t.File, t.Test, warning)
		}
		if len(t.Failures) > 0 {
			fmt.Fprintf(w, "FAILED %s, %s\n  %s\n", t.File, t.Test, strings.ReplaceAll(strings.Join(t.Failures, "\n"), "\n", "\n  "))
		} else {
			passed++
		}
		cases += t.Cases
	}
	fmt.Fprintf(w, "Checked %s. Passed %d of %s.\n", render.Count(cases, "case"), passed, render.Count(len(all), "test"))
}
