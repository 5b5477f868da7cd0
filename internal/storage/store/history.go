package store

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"vouch/internal/log/consensus"
	"vouch/internal/log/shardlog"
	"vouch/internal/storage/rawstore"
	"vouch/internal/wire/refusal"
)

const (
	historyHeader = "Vouch-History"
	horizonHeader = "Vouch-Horizon"
)

// A position means something only within one history of the log, and a store lives in just one. So the
// history is checked at the store's three doors, and nothing inside needs to carry it: the folder when
// it is opened, each request of a peer, and the topics of announcements.

// checkRival refuses while the cluster is split in two. Answers would lack the other side's samples, and one side's will be given up.
func (s *Store) checkRival() error {
	if s.cfg.Rival == nil {
		return nil
	}
	if rival := s.cfg.Rival(); rival != "" {
		return refusal.New(refusal.Unavailable, "%s and %s are in different recoveries of the cluster; stop the servers of one side, and empty their folders", s.cfg.Name, rival)
	}
	return nil
}

// IsUnused reports whether every replica here is open, and none has a producer.
func (s *Store) IsUnused() bool {
	for _, t := range s.handles {
		if !t.kept.Load() {
			continue
		}
		if core := t.replica.core.Load(); core == nil || len(core.Roster().AppendCatalogs(nil)) > 0 || core.Moving().Days != nil {
			return false
		}
	}
	return true
}

// tellLog says what the replica has, so that a recovery can go on from it.
func (r *replica) tellLog() {
	r.telling.Lock()
	defer r.telling.Unlock()
	c := r.closed
	if core := r.core.Load(); core != nil {
		c.Saved = r.checkpointed()
		c.Applied = core.Position()
	}
	// While a restore is under way, the backup is a checkpoint too.
	if b := r.store.cfg.Restore; b != nil && slices.Contains(r.store.cfg.Log.Breaks(r.stream), b.Piece(r.stream).Position) {
		c.Saved = max(c.Saved, b.Piece(r.stream).Position)
	}
	c.Applied = max(c.Applied, c.Saved)
	r.store.cfg.Log.SetCheckpoint(r.stream, c)
}

// noteOpening is for a replica whose folder may change from now on.
func (r *replica) noteOpening() {
	r.telling.Lock()
	defer r.telling.Unlock()
	r.closed = consensus.UnknownCheckpoint
}

// noteClosed looks at what a closed replica would start from.
func (r *replica) noteClosed() {
	position, err := rawstore.Position(r.dir)
	r.telling.Lock()
	defer r.telling.Unlock()
	r.closed = shardlog.Checkpoint{Saved: position, Applied: position}
	if err != nil {
		r.closed = consensus.UnknownCheckpoint
	}
}

// topic keeps the announcements of different histories apart.
func (s *Store) topic(name string) string { return s.history + "/" + name }

// ServeHTTP serves the peers that are in this history. Each reply says how far retention may have dropped what it was made from.
func (s *Store) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	if theirs := req.Header.Get(historyHeader); theirs != s.history {
		http.Error(w, fmt.Sprintf("this server is in the history %q, and the request is from %q", s.history, theirs), http.StatusConflict)
		return
	}
	w.Header()[horizonHeader] = []string{strconv.FormatInt(s.Horizon(), 10)}
	s.mux.ServeHTTP(w, req)
}

// A peerTransport is the other side of Store.ServeHTTP.
type peerTransport struct {
	http.RoundTripper
	store *Store
}

func (t peerTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	req.Header[historyHeader] = []string{t.store.history} // Each request is the store's own, and is sent once.
	resp, err := t.RoundTripper.RoundTrip(req)
	if err != nil || resp.StatusCode != http.StatusOK {
		return resp, err
	}
	horizon, err := strconv.ParseInt(resp.Header.Get(horizonHeader), 10, 64)
	if err != nil {
		resp.Body.Close()
		return nil, errors.New("its reply does not say how far back it has samples")
	}
	t.store.directory.RaiseHorizon(horizon)
	return resp, nil
}
