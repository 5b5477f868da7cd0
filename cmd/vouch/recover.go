package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/cli/render"
	"vouch/internal/log/consensus"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/apiv1"
)

func recoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Carry on after most of a log's disks are lost, without what only they held",
		Long: `First start every server that you can, in any order, with an empty folder where the disk is lost.
Without --yes, this only shows what would be lost. With it, each log that can have no majority again, or is stuck on
damage, goes on from its best replica or checkpoint, and the cluster begins a new history. A disk from the old one is never counted again, so
do not recover if a lost disk may come back. One lost disk of three needs none of this.`,
		Example: "  vouch recover\n  vouch recover --yes --without server-2",
		Args:    arguments(0, 0),
	}
	r := newRemote(cmd)
	var recovery apiv1.Recovery
	var wait time.Duration
	cmd.Flags().StringSliceVar(&recovery.Without, "without", nil, "`names` of servers that are gone for good, and are not to be waited for")
	// This lets a cluster that has lost most of a log's disks go on. It is off because what only they held is then given up for good. Turn it on
	// once you have read what would be lost, and no lost disk can come back. Nothing was measured for the flag: journal/decisions/replication/raft.md, under Recovery.
	cmd.Flags().BoolVar(&recovery.Confirm, "yes", false, "give up what is shown, and recover")
	durationVar(cmd.Flags(), &wait, "wait", "wait up to this long until the cluster has settled, and fail if it has not")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		losses, err := r.Recover(cmd.Context(), recovery)
		if err == nil {
			err = show(cmd, r, losses, render.Losses)
		}
		switch {
		case err != nil:
			return err
		case !recovery.Confirm:
			return errors.New("nothing has been changed; to give that up and carry on, run this again with --yes")
		case len(recovery.Without) > 0:
			err = seeThrough(cmd.Context(), r.Recover, recovery, losses)
		}
		if err != nil || wait <= 0 {
			return err
		}
		return await(cmd, r, wait, settledFor, func(s apiv1.Status) string { return s.Placement.Unsettled })
	}
	return cmd
}

const (
	// survivorWait allows for a survivor's restart.
	survivorWait = 2 * time.Minute
	// stalledAfter is ample for a survivor that is in touch to begin its group.
	stalledAfter = 5 * time.Second
)

// seeThrough returns once no log is lost any more. A survivor that has rebooted, and restarts before it hears of a recovery, may not
// do without absent servers on an old word. The operator's holds while this runs, so it is given again if that gives up nothing more.
func seeThrough(ctx context.Context, ask func(context.Context, apiv1.Recovery) ([]apiv1.Loss, error), recovery apiv1.Recovery, agreed []apiv1.Loss) error {
	ctx, cancel := context.WithTimeout(ctx, survivorWait)
	defer cancel()
	isNew := func(l apiv1.Loss) bool {
		return !slices.ContainsFunc(agreed, func(a apiv1.Loss) bool {
			return a.Stream == l.Stream && a.Survivor == l.Survivor && a.Kept == l.Kept && a.Blanked == l.Blanked
		})
	}
	for moved := time.Now(); pause.For(ctx, waitPoll); {
		left, err := ask(ctx, apiv1.Recovery{Without: recovery.Without})
		switch {
		case err != nil && strings.Contains(err.Error(), consensus.ErrNothingLost.Error()):
			return nil
		case err != nil:
			moved = time.Now()
		case time.Since(moved) < stalledAfter:
		case slices.ContainsFunc(left, isNew):
			return errors.New("the recovery has begun, but more has been lost since; run this again without --yes to see what")
		default:
			_, _ = ask(ctx, recovery) // The next plan shows whether it was taken.
			moved = time.Now()
		}
	}
	return fmt.Errorf("the recovery has begun, but not every survivor has taken it up within %s; start those that are down, and run this again", survivorWait)
}
