package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"time"

	"vouch/internal/rawstore"
)

// PathPrefix is where a Store must be mounted for its peers to reach it.
const PathPrefix = "/internal/v1/store/"

// imageStall is how long a transfer may make no progress. It has no limit as a whole.
const imageStall = 10 * time.Second

func (s *Store) ServeHTTP(w http.ResponseWriter, req *http.Request) { s.mux.ServeHTTP(w, req) }

// serveImage sends a shard's checkpoint, if a log that starts at the position "first" follows on from it.
func (s *Store) serveImage(w http.ResponseWriter, req *http.Request) {
	index, indexErr := strconv.Atoi(req.PathValue("shard"))
	first, firstErr := strconv.ParseUint(req.FormValue("first"), 10, 64)
	if indexErr != nil || firstErr != nil || index < 0 || index >= len(s.replicas) {
		http.Error(w, "want a shard of this cluster, and first=POSITION", http.StatusBadRequest)
		return
	}
	r := s.replicas[index]
	image, err := rawstore.OpenImage(r.dir)
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	defer image.Close()
	if image.Position == 0 || image.Position+1 < first {
		http.Error(w, fmt.Sprintf("its checkpoint is at %d, and the log starts at %d", image.Position, first), http.StatusNotFound)
		return
	}
	if err := image.Send(impatientWriter{w}); err != nil {
		r.logger.Warn("cannot send an image to a peer", "err", err)
	}
}

// fetchImage replaces the closed shard's checkpoint with one that the log follows on from.
func (r *replica) fetchImage(ctx context.Context) error {
	s := r.store
	limited, cancel := context.WithTimeout(ctx, imageStall)
	defer cancel()
	first, err := s.cfg.Log.First(limited, r.stream)
	if err != nil {
		return fmt.Errorf("cannot find the start of the log: %w", err)
	}
	// Never an older one than ours: we may have been counted as one of the two that allow a trim.
	first = max(first, r.checkpointed()+2)

	errs := []error{fmt.Errorf("the log has been trimmed, and no peer gave a checkpoint; start one that has it, or restore %s from a backup", r.dir)}
	for _, i := range rand.Perm(len(s.peers)) {
		name, began := s.peers[i], now()
		url := fmt.Sprintf("%s%sshards/%d/image?first=%d", strings.TrimSuffix(s.cfg.Peers[name], "/"), PathPrefix, r.index, first)
		err := r.download(ctx, url)
		if err == nil {
			r.logger.Info("installed a peer's checkpoint", "peer", name, "took", now()-began)
			return nil
		}
		errs = append(errs, fmt.Errorf("%s: %w", name, err))
	}
	return errors.Join(errs...)
}

func (r *replica) download(ctx context.Context, url string) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(imageStall, func() { cancel(fmt.Errorf("nothing came for %s", imageStall)) })
	defer watchdog.Stop()

	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	client := *r.store.cfg.Client
	client.Timeout = 0
	resp, err := client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(resp.Body, 512))
		return fmt.Errorf("%s: %s", resp.Status, strings.TrimSpace(string(reason)))
	}
	return rawstore.Install(r.dir, impatientReader{resp.Body, watchdog})
}

// An impatientReader runs a watchdog while it waits for the peer, and not while we wait for our disk.
type impatientReader struct {
	r        io.Reader
	watchdog *time.Timer
}

func (r impatientReader) Read(p []byte) (int, error) {
	r.watchdog.Reset(imageStall)
	defer r.watchdog.Stop()
	return r.r.Read(p)
}

// An impatientWriter gives each write its own deadline, in place of the server's for the whole reply.
// It is generous, because the receiver stops to fsync.
type impatientWriter struct{ w http.ResponseWriter }

func (w impatientWriter) Write(p []byte) (int, error) {
	// A wrapped ResponseWriter may not support deadlines, and then goes without.
	_ = http.NewResponseController(w.w).SetWriteDeadline(time.Now().Add(6 * imageStall))
	return w.w.Write(p)
}
