package main

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"vouch/internal/cli/render"
	"vouch/internal/query/control"
	"vouch/internal/ruler"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/backup"
	"vouch/internal/storage/store"
	"vouch/internal/wire/apiv1"
)

const (
	piecesAtOnce = 2
	// A piece is asked for again for long enough to outlast an election, and from every server.
	pieceRetries = 10
	piecePause   = time.Second
)

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "backup DIR", Args: arguments(1, 1),
		Short: "Copy a running cluster's samples, plan, rules and alerts into a new folder",
		Long: `The backup has every sample that was acknowledged before the command began, and each of them once,
however many replicas the cluster keeps. To restore it, start any number of servers on empty folders,
each with --restore DIR.`,
		Example: `  vouch backup /backups/monday --server https://10.0.0.1:9090 --credentials certs/admin
  vouch backup /backups/monday --check
  vouch up --dir new --restore /backups/monday`,
	}
	r := newRemote(cmd)
	// This finds a damaged backup before it is needed. It is off because it then makes none. Use it on a backup that has been copied or has lain
	// for long. Nothing was measured: journal/bugs/damaged-backup-called-whole.md.
	check := cmd.Flags().Bool("check", false, "make no backup, but read the one in DIR and fail unless it is whole")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		var m backup.Manifest
		if *check {
			m, err = checkBackup(cmd, args[0])
		} else {
			m, err = takeBackup(cmd, r, args[0])
		}
		if err != nil {
			return err
		}
		except, err := knownLosses(args[0])
		if err != nil {
			return err
		}
		return show(cmd, r, m, func(w io.Writer, m backup.Manifest) {
			fmt.Fprintf(w, "The backup in %s is whole: %s, with all that was acknowledged before %s%s.\n",
				args[0], render.Bytes(m.Bytes()), m.Began.Format(time.RFC3339), except)
		})
	}
	return cmd
}

// knownLosses ends the sentence that says what a backup has.
func knownLosses(dir string) (string, error) {
	b, err := backup.Open(dir)
	if err != nil {
		return "", err
	}
	spans, err := store.LostSpans(b)
	if spans == 0 {
		return "", err
	}
	return fmt.Sprintf(", except for %s of samples that the cluster had already lost; see VouchDataLost in the runbook", render.Count(spans, "span")), err
}

func takeBackup(cmd *cobra.Command, r *remote, dir string) (m backup.Manifest, err error) {
	began := time.Now().UTC().Truncate(time.Second)
	status, err := r.Status(cmd.Context())
	if err != nil {
		return m, err
	}
	if status.History == "" {
		return m, fmt.Errorf("%s is still starting; retry shortly, or ask another server", status.Self)
	}
	w, err := backup.Create(dir)
	if err != nil {
		return m, err
	}
	// The alerts come first, so that the backup has the samples behind each of their decisions.
	streams := append([]string{ruler.Stream, control.Stream}, store.Streams(status.Shards)...)
	m = backup.Manifest{Format: status.Format, History: status.History, Began: began, Shards: status.Shards, ProducerLabel: status.ProducerLabel, Pieces: make([]backup.Piece, len(streams))}
	meter := startProgress(cmd, "Copied", len(streams))
	defer meter.stop()

	copying, ctx := errgroup.WithContext(cmd.Context())
	copying.SetLimit(piecesAtOnce)
	from := newSources(r, status)
	for i, stream := range streams {
		done := make(chan struct{})
		copying.Go(func() (err error) {
			defer close(done)
			m.Pieces[i], err = from.fetch(ctx, w, stream, meter)
			return err
		})
		if stream == ruler.Stream {
			<-done
		}
	}
	if err := copying.Wait(); err != nil {
		return m, fmt.Errorf("%w; %s is not a backup, so delete it", err, dir)
	}
	return w.Finish(m)
}

// sources are the servers to ask. Any of them can give any piece, so one is used until it fails.
type sources struct {
	*remote
	history  string
	urls     []string
	failures atomic.Int64
}

func newSources(r *remote, status apiv1.Status) *sources {
	s := &sources{remote: r, history: status.History, urls: []string{r.URL}}
	for _, server := range status.Servers {
		if server.Name != status.Self && server.State == apiv1.Ready {
			s.urls = append(s.urls, server.URL)
		}
	}
	return s
}

func (s *sources) fetch(ctx context.Context, w backup.Writer, stream string, meter *progress) (backup.Piece, error) {
	for retries := pieceRetries; ; retries-- {
		server, failures := s.Client, s.failures.Load()
		server.URL = s.urls[int(failures)%len(s.urls)]
		piece, err := w.Add(stream, func(file io.Writer) (uint64, error) {
			return server.Backup(ctx, s.history, stream, io.MultiWriter(file, meter))
		})
		if err == nil {
			meter.done.Add(1)
			return piece, nil
		}
		if retries == 0 || !pause.For(ctx, piecePause) {
			return piece, fmt.Errorf("cannot copy %s: %w", stream, err)
		}
		meter.say("Trying %s again: %v", stream, err)
		s.failures.CompareAndSwap(failures, failures+1)
	}
}

func checkBackup(cmd *cobra.Command, dir string) (backup.Manifest, error) {
	b, err := backup.Open(dir)
	if err != nil {
		return backup.Manifest{}, err
	}
	meter := startProgress(cmd, "Checked", len(b.Pieces))
	defer meter.stop()
	for _, piece := range b.Pieces {
		if err := b.Read(piece, func(r io.Reader) error { _, err := io.Copy(meter, r); return err }); err != nil {
			return b.Manifest, err
		}
		meter.done.Add(1)
	}
	for _, stream := range store.Streams(b.Shards) {
		if err := store.CheckPosition(b, b.Piece(stream)); err != nil {
			return b.Manifest, err
		}
	}
	return b.Manifest, nil
}
