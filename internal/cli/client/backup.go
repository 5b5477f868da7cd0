package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"vouch/internal/storage/rawstore"
	"vouch/internal/wire/apiv1"
)

// backupStall is how long a piece may make no progress. It outlasts the server's wait for a checkpoint.
const backupStall = 150 * time.Second

// A PieceWriter takes one stream's piece of a backup.
type PieceWriter interface {
	io.Writer
	// Has lists the segments that need not be sent.
	Has() []uint64
	// Segment is as in [rawstore.SplitSnapshot].
	Segment(id uint64, receive func(io.Writer) error) error
}

// Backup writes one stream's piece of a backup to w, checks that it is whole, and returns its position in the history.
// Meter gets a copy of all that arrives.
func (c Client) Backup(ctx context.Context, history, stream string, reached int64, w PieceWriter, meter io.Writer) (position uint64, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(backupStall, func() { cancel(fmt.Errorf("nothing came for %s", backupStall)) })
	defer watchdog.Stop()

	resp, err := c.open(ctx, http.MethodGet, "backup/"+stream+"?history="+history+"&reached="+strconv.FormatInt(reached, 10)+"&has="+apiv1.FormatSegments(w.Has()), "", nil)
	if err != nil {
		return 0, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(resp.Body)
		return 0, c.failure(resp.StatusCode, body)
	}
	piece := io.TeeReader(resp.Body, watchedWriter{meter, watchdog, backupStall})
	text := resp.Header.Get(apiv1.PositionHeader)
	if text == "" {
		return rawstore.SplitSnapshot(piece, w, w.Segment)
	}
	if _, err := io.Copy(w, piece); err != nil {
		return 0, err
	}
	return strconv.ParseUint(text, 10, 64)
}

type watchedWriter struct {
	w        io.Writer
	watchdog *time.Timer
	stall    time.Duration
}

func (w watchedWriter) Write(p []byte) (int, error) {
	defer w.watchdog.Reset(w.stall)
	return w.w.Write(p)
}
