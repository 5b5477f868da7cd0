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
		Short: "Do without what is missing or damaged of a day in the bucket",
		Long: `Queries that need such an object are refused. If you cannot put it back, this has them answered from what still
passes its checksums, and with a warning. Two owners of the shard must find the damage. No object is deleted for it.`,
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
				fmt.Fprintf(w, "No object of %s is newly missing or damaged, so nothing was changed.\n", args[0])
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

// probeMoved fails unless the objects that a backup lists are there. It returns those that are gone, but have passed the retention since.
func probeMoved(ctx context.Context, b *backup.Backup) (expired []moved.Date, _ error) {
	shards, err := store.Shortfalls(b)
	dates, where := movedDates(shards)
	if err != nil || dates == nil {
		return nil, err
	}
	var days []moved.Day
	keptFrom := batch.Never
	for _, s := range shards {
		if s.KeptFrom > 0 {
			keptFrom = max(keptFrom, s.KeptFrom+time.Since(b.Began).Milliseconds())
		}
		days = append(days, s.Moved.During(batch.Span{From: batch.Never, To: batch.Forever})...)
	}
	lacking, err := history.New(history.Config{Location: where}).Lacking(ctx, days)
	if err != nil {
		return nil, fmt.Errorf("the backup's own files are whole, but it also needs %s: %w", where, err)
	} else if slices.ContainsFunc(lacking, func(d moved.Date) bool { return d.End() > keptFrom }) {
		return nil, fmt.Errorf("the backup's own files are whole, but a restore cannot read %s from the bucket %s, whose objects are missing or damaged; "+
			"put those back from its versions, or use a newer backup", history.NameDates(lacking), where)
	}
	return lacking, nil
}
