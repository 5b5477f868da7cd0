package main

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"vouch/internal/cli/client"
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

// copyCluster fills and finishes a backup. It also returns how many bytes the servers sent.
func copyCluster(cmd *cobra.Command, first client.Client, status apiv1.Status, began time.Time, w *backup.Writer) (_ *backup.Backup, sent int64, _ error) {
	// The alerts come first, so that the backup has the samples behind each of their decisions.
	streams := append([]string{ruler.Stream, control.Stream}, store.Streams(status.Shards)...)
	m := backup.Manifest{Format: status.Format, History: status.History, Began: began.UTC().Truncate(time.Second), Leaps: status.Leaps,
		Shards: status.Shards, ProducerLabel: status.ProducerLabel, Pieces: make([]backup.Piece, len(streams))}
	meter := startProgress(cmd, "Copied", len(streams))
	defer meter.stop()

	copying, ctx := errgroup.WithContext(cmd.Context())
	copying.SetLimit(piecesAtOnce)
	from := newSources(first, status)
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
		return nil, 0, err
	}
	m.Format = max(m.Format, from.consented(cmd.Context()))
	b, err := w.Finish(m)
	return b, meter.bytes.Load(), err
}

// sources are the servers to ask. Any of them can give any piece, so one is used until it fails.
type sources struct {
	client.Client
	history  string
	urls     []string
	failures atomic.Int64
}

func newSources(first client.Client, status apiv1.Status) *sources {
	s := &sources{Client: first, history: status.History, urls: []string{first.URL}}
	for _, server := range status.Servers {
		if server.Name != status.Self && server.State == apiv1.Ready {
			s.urls = append(s.urls, server.URL)
		}
	}
	return s
}

// consented returns the newest format that a piece can have, since an upgrade may be finalized during a backup.
// If no server says, the backup is all the more needed, and an older release would still stop at a newer piece.
func (s *sources) consented(ctx context.Context) int {
	for i := range s.urls {
		server := s.Client
		server.URL = s.urls[(int(s.failures.Load())+i)%len(s.urls)]
		limited, cancel := context.WithTimeout(ctx, statusWait)
		status, err := server.Status(limited)
		cancel()
		if err == nil && status.History == s.history {
			return status.Consented
		}
	}
	return 0
}

func (s *sources) fetch(ctx context.Context, w *backup.Writer, stream string, meter *progress) (backup.Piece, error) {
	reached := store.Reached(w.Previous(), stream)
	for retries := pieceRetries; ; retries-- {
		server, failures := s.Client, s.failures.Load()
		server.URL = s.urls[int(failures)%len(s.urls)]
		piece, err := w.Add(stream, func(piece *backup.PieceWriter) (uint64, error) {
			return server.Backup(ctx, s.history, stream, reached, piece, meter)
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
