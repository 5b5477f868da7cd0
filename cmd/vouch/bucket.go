package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/cli/render"
	"vouch/internal/roster/moved"
	"vouch/internal/storage/backup"
	"vouch/internal/storage/history"
	"vouch/internal/storage/store"
	"vouch/internal/wire/batch"
)

func giveUpCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "give-up-day DATE", GroupID: "run", Args: arguments(1, 1),
		Short: "Do without a day's missing or damaged objects in the bucket, for good",
		Long: `Queries that need such an object are refused. If you cannot put it back, this has them answered without it,
and with a warning. It reads the day's objects first, and keeps those that are sound.`,
		Example: "  vouch give-up-day 2026-03-14 --server https://10.0.0.1:9090 --credentials certs/admin",
	}
	r := newRemote(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		shards, err := r.GiveUpDay(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		return show(cmd, r, shards, func(w io.Writer, shards []int) {
			if len(shards) == 0 {
				fmt.Fprintf(w, "No object of %s is missing or damaged, so nothing was changed.\n", args[0])
			} else {
				fmt.Fprintf(w, "Gave up %s in %s.\n", args[0], render.Count(len(shards), "shard"))
			}
		})
	}
	return cmd
}

// movedDates returns, in order, the days that some of a backup's shards have in a bucket.
func movedDates(shards []store.Shortfall) (dates []moved.Date, where string) {
	for _, s := range shards {
		for _, d := range s.Moved.During(batch.Span{From: batch.Never, To: batch.Forever}) {
			dates, where = append(dates, d.Date), s.Moved.Where
		}
	}
	slices.Sort(dates)
	return slices.Compact(dates), where
}

// probeMoved fails unless the objects that a backup lists are there. It leaves out those that have passed the retention since.
func probeMoved(ctx context.Context, b *backup.Backup) error {
	shards, err := store.Shortfalls(b)
	dates, where := movedDates(shards)
	if err != nil || dates == nil {
		return err
	}
	var days []moved.Day
	for _, s := range shards {
		kept := batch.Span{From: batch.Never, To: batch.Forever}
		if s.KeptFrom > 0 {
			kept.From = s.KeptFrom + time.Since(b.Began).Milliseconds()
		}
		days = append(days, s.Moved.During(kept)...)
	}
	if err := history.New(history.Config{Location: where}).Probe(ctx, days); err != nil {
		return fmt.Errorf("the backup's own files are whole, but it also needs %s: %w", where, err)
	}
	return nil
}
