package main

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"vouch/internal/cli/migration"
	"vouch/internal/cli/render"
	"vouch/internal/collector/receive"
	"vouch/internal/server"
)

// shownPlaces is how many of a finding's places a person is shown.
const shownPlaces = 5

func checkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "check FILE...", GroupID: "run", Args: arguments(1, -1),
		Short: "Say what would behave differently with a Prometheus configuration, its rules and dashboards",
		Long: `Check reads a prometheus.yml and the rule files that it names, further rule files, and Grafana dashboards.
It needs no cluster. It fails if a collector or a server would refuse one of them.`,
		Example: "  vouch check /etc/prometheus/prometheus.yml dashboards/*.json",
	}
	var check migration.Check
	cmd.Flags().StringVar(&check.ProducerLabel, "producer-label", server.Defaults().ProducerLabel, "the `label` that will name a producer")
	cmd.Flags().StringSliceVar((*[]string)(&check.ReplicaLabels), "replica-label", receive.DefaultReplicaLabels, "the `labels` by which the gateways will tell replicas apart")
	// JSON is for scripts and for finding every place, and off because it is long. Nothing was measured, and the journal has no entry on it.
	asJSON := cmd.Flags().Bool("json", false, "print JSON, with every place of each finding")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		for _, path := range paths {
			if err := check.Add(path); err != nil {
				return err
			}
		}
		report := check.Report()
		if err := show(cmd, &remote{json: *asJSON}, report, writeFindings); err != nil {
			return err
		}
		if slices.ContainsFunc(report.Findings, func(f migration.Finding) bool { return f.Blocks }) {
			return errors.New("some files would be refused")
		}
		return nil
	}
	return cmd
}

func writeFindings(w io.Writer, r migration.Report) {
	for _, f := range r.Findings {
		fmt.Fprintf(w, "%s %s\n", map[bool]string{true: "REFUSED", false: "differs"}[f.Blocks], f.What)
		for _, place := range f.Places[:min(len(f.Places), shownPlaces)] {
			fmt.Fprintf(w, "    %.200s\n", place)
		}
		if more := len(f.Places) - shownPlaces; more > 0 {
			fmt.Fprintf(w, "    and %d more\n", more)
		}
		fmt.Fprintln(w)
	}
	fmt.Fprintf(w, "Checked %s, %s and %s of dashboards. docs/differences.md has what holds for every query and rule.\n",
		render.Count(r.Jobs, "job"), render.Count(r.Rules, "rule"), render.Count(r.Queries, "query"))
}
