package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"vouch/internal/cli/render"
	"vouch/internal/team"
	"vouch/internal/wire/apiv1"
)

func dropSeriesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "drop [SELECTOR]", Args: arguments(0, 1),
		Short: "Say which dashboards and alerts a selector's series feed, and stop taking them",
		Long: `Drop ends the matching series, and the cluster then discards their samples. Nobody is named as absent
for them, and their history stays. Without a selector, it lists what is being dropped.`,
		Example: "  vouch drop 'http_requests_total{job=\"leaky\"}'\n  vouch drop --undo 'http_requests_total{job=\"leaky\"}'",
	}
	r := newRemote(cmd)
	f := cmd.Flags()
	// These three choose what the command does, and nothing was measured. --yes is off because a dropped sample cannot be had back, and an
	// alert on it goes quiet. Turn it on once you have read the list: journal/decisions/operating/usage.md.
	yes := f.Bool("yes", false, "drop them even though something reads them")
	dryRun := f.Bool("dry-run", false, "only say what would change")
	undo := f.Bool("undo", false, "take the series again")
	cmd.MarkFlagsMutuallyExclusive("yes", "dry-run", "undo")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		switch {
		case len(args) == 0 && (*yes || *dryRun || *undo):
			return errors.New("give a selector")
		case len(args) == 0:
			return showDrops(cmd, r)
		case *undo:
			return undrop(cmd, r, args[0])
		}
		effect, err := r.DropEffect(cmd.Context(), args[0])
		if err == nil {
			err = showReport(cmd, r, effect, render.DropEffect)
		}
		if err != nil || *dryRun {
			return err
		}
		if mayBeRead := effect.Data.ChangedCount+len(effect.Warnings) > 0; mayBeRead && !*yes {
			return errors.New("nothing was dropped, since something may read those series; give --yes to drop them all the same")
		}
		if err := r.Drop(cmd.Context(), args[0]); err != nil {
			return err
		}
		fmt.Fprintln(cmd.ErrOrStderr(), "Dropped. The cluster takes no more of them, until you give --undo.")
		return nil
	}
	return cmd
}

func undrop(cmd *cobra.Command, r *remote, selector string) error {
	matchers, err := team.ParseSelector(selector)
	if err != nil {
		return err
	}
	drops, err := r.Drops(cmd.Context())
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(drops, func(d apiv1.Drop) bool { return d.Selector == team.Selector(matchers) }) {
		return fmt.Errorf("%s is not being dropped; `vouch drop` lists what is", selector)
	}
	if err := r.Undrop(cmd.Context(), selector); err != nil {
		return err
	}
	return showDrops(cmd, r)
}

func showDrops(cmd *cobra.Command, r *remote) error {
	drops, err := r.Drops(cmd.Context())
	if err != nil {
		return err
	}
	return show(cmd, r, drops, render.Drops)
}
