package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"vouch/internal/cli/render"
)

func retireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "retire [PRODUCER...]", Args: arguments(0, -1),
		Short: "Stop naming hosts that are gone for good",
		Long: `Retired producers no longer count against coverage or page as dead, and their history stays. One that sends again is back.
Only silent series end. --match takes only producers that are absent or down.`,
		Example: "  vouch retire host-17:9100\n  vouch retire --match '{depot=\"d1\"}' --dry-run",
	}
	r := newRemote(cmd)
	match := cmd.Flags().String("match", "", "a `selector` of the labels that all of a producer's series share")
	// It chooses what the command does, and nothing was measured. Turn it on to see whom a selector takes: journal/decisions/operating/from-mimir.md.
	dryRun := cmd.Flags().Bool("dry-run", false, "only list them")
	cmd.RunE = func(cmd *cobra.Command, producers []string) (err error) {
		if (len(producers) == 0) == (*match == "") {
			return errors.New("give either producers or --match")
		}
		if *match != "" {
			if producers, err = r.SilentProducers(cmd.Context(), *match); err != nil {
				return err
			} else if len(producers) == 0 {
				return fmt.Errorf("no producer that matches %s is absent or down; `vouch status` lists those that are", *match)
			}
		}
		verb := "Would retire"
		if !*dryRun {
			verb = "Retired"
			if err := r.Retire(cmd.Context(), producers); err != nil {
				return err
			}
		}
		return show(cmd, r, producers, func(w io.Writer, producers []string) {
			fmt.Fprintf(w, "%s %s:\n", verb, render.Count(len(producers), "producer"))
			for _, id := range producers {
				fmt.Fprintf(w, "  %q\n", id)
			}
		})
	}
	return cmd
}
