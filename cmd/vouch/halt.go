package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/cli/client"
	"vouch/internal/cli/render"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/storage/backup"
	"vouch/internal/storage/backup/place"
	"vouch/internal/wire/apiv1"
)

// copy is copyCluster, within a halt if the backup is to be final. A backup that fails ends its halt, as there is nothing to restore.
func (j backupJob) copy(server client.Client, status apiv1.Status, began time.Time, w *backup.Writer) (b *backup.Backup, sent int64, err error) {
	if !j.final {
		return copyCluster(j.cmd, server, status, began, w)
	} else if halts := status.Store.Halts; halts != nil {
		return nil, 0, fmt.Errorf("the cluster is halted already, for the backup in %s; restore that, or run `vouch resume` first", apiv1.BackupOf(halts[0]))
	}
	location := w.Location()
	if !place.IsURL(location) {
		if location, err = filepath.Abs(location); err != nil {
			return nil, 0, err
		}
	}
	halt := apiv1.HaltName(rand.Text(), strings.ToValidUTF8(location, "?")) // It travels as JSON.
	if err := w.ClaimFinal(halt); err != nil {
		return nil, 0, err
	}
	if err = server.Halt(j.cmd.Context(), halt); err == nil {
		b, sent, err = copyCluster(j.cmd, server, status, began, w)
	}
	if err == nil {
		return b, sent, nil
	}
	others, unended := j.endHalt(location, halt)
	return nil, 0, fmt.Errorf("%w; %s", err, afterFailure(others, unended))
}

// afterFailure says how a final backup that has failed leaves its cluster.
func afterFailure(others []string, unended error) string {
	if unended != nil {
		return fmt.Sprintf("the cluster may still be halted (%v), so see `vouch status`, and run `vouch resume` first", unended)
	} else if len(others) > 0 {
		return fmt.Sprintf("the cluster is still halted for another final backup, in %s, and takes no samples until that fails or you run `vouch resume`", apiv1.BackupOf(others[0]))
	}
	return "the cluster takes samples again"
}

// endHalt returns the halts of other commands, which stand.
func (j backupJob) endHalt(location, halt string) (others []string, _ error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(j.cmd.Context()), dispatch.ChangeTimeout)
	defer cancel()
	// The reply to the last write may be all that was lost. Without a claim, or without a manifest, no restore counts on the halt.
	if err := backup.VoidClaim(ctx, location, halt); err != nil && !backup.LacksManifest(ctx, location) {
		return nil, err
	}
	server, _, err := j.servers.find(ctx)
	if err == nil {
		err = server.Resume(ctx, halt)
	}
	if err != nil {
		return nil, err
	}
	status, err := server.Status(ctx)
	if err != nil || status.Store == nil {
		return nil, cmp.Or(err, errors.New(status.Self+" is not ready"))
	}
	return status.Store.Halts, nil
}

func resumeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "resume [DIR]", Args: arguments(0, 1),
		Short: "Have a cluster take samples again after a final backup",
		Long: `The backup is first marked as no longer final, so that restoring it names the time since as lost. That needs
the right to write to it. Give DIR if it has been moved, and delete final.json in any copy of it.`,
		Example: "  vouch resume --server https://10.0.0.1:9090 --credentials certs/admin",
	}
	r := newRemote(cmd)
	// This ends a halt whose backup cannot be reached. It is off because a restore of that backup would then pass for lossless, until a collector
	// shows otherwise. Give it only once the backup is deleted: journal/decisions/storage/final-backups.md.
	deleted := cmd.Flags().Bool("backup-deleted", false, "promise that the final backup is gone, and so needs no mark")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		status, err := r.Status(cmd.Context())
		if err != nil {
			return err
		} else if status.Store == nil || !status.Store.Ready { // It may not have heard of the halt.
			return errors.New(status.Self + " is not ready; retry shortly, or ask another server")
		}
		for _, halt := range status.Store.Halts {
			if !*deleted {
				if err := backup.VoidClaim(cmd.Context(), cmp.Or(strings.Join(args, ""), apiv1.BackupOf(halt)), halt); err != nil {
					return fmt.Errorf("%w; the cluster stays halted; say where its final backup is, or give --backup-deleted", err)
				}
			}
			if err := r.Resume(cmd.Context(), halt); err != nil {
				return err
			}
		}
		err = await(cmd, r, time.Minute, 0, func(s apiv1.Status) string {
			status = s
			if s.Store.Halts != nil {
				return "some shard is still halted"
			}
			return ""
		})
		if err != nil {
			return err
		}
		return show(cmd, r, status, func(w io.Writer, s apiv1.Status) {
			fmt.Fprintf(w, "The cluster takes samples, in all of its %s.\n", render.Count(s.Shards, "shard"))
		})
	}
	return cmd
}
