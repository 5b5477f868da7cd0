package main

import (
	"fmt"
	"io"
	"net/url"

	"github.com/spf13/cobra"

	"vouch/internal/cli/client"
	"vouch/internal/cli/render"
)

func usageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "usage [SELECTOR]", Args: arguments(0, 1),
		Short:   "Show each team's and metric's series, disk and query work, and what reads each metric",
		Example: "  vouch usage\n  vouch usage --unread '{job=\"node\"}'\n  vouch usage http_requests_total",
	}
	r := newRemote(cmd)
	limit := cmd.Flags().Int("limit", 30, "the most metrics to list, up to 1000")
	// This finds what can be dropped. It is off because most ask what is large. Nothing was measured: journal/decisions/operating/usage.md.
	unread := cmd.Flags().Bool("unread", false, "list only the metrics that nothing reads")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		report, err := r.Usage(cmd.Context(), url.Values{"match": args, "limit": {fmt.Sprint(*limit)}, "unread": {fmt.Sprint(*unread)}})
		if err != nil {
			return err
		}
		return showReport(cmd, r, report, render.Usage)
	}
	return cmd
}

func queriesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "queries", Args: arguments(0, 0),
		Short:   "List the running, slow and refused queries with their callers, and the costliest rules",
		Example: "  vouch queries --limit 50",
	}
	r := newRemote(cmd)
	limit := cmd.Flags().Int("limit", 10, "the most of each kind to list")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		report, err := r.Queries(cmd.Context(), *limit)
		if err != nil {
			return err
		}
		return showReport(cmd, r, report, render.Queries)
	}
	return cmd
}

func showReport[T any](cmd *cobra.Command, r *remote, report client.Report[T], forPerson func(io.Writer, T)) error {
	for _, warning := range report.Warnings {
		fmt.Fprintln(cmd.ErrOrStderr(), "vouch:", warning)
	}
	return show(cmd, r, report.Data, forPerson)
}
