// Package filestore keeps small files that never change on the disk of every server. They hold what is too
// large for a state machine of the log, which lists only their names: the archives of recording rules.
//
// A file is written first and listed afterwards. What must hold:
//
//  1. A file is synced on two servers before it is listed, as an entry of the log is. The others then fetch it.
//  2. Its name has its checksum, so any server's copy will do, and a damaged one is fetched again.
//  3. Its name also has a deadline, after which the state machine refuses to list it. So a server that has
//     applied a later record may delete a file that is not listed, however far behind the log it is.
package filestore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/prometheus/tsdb/fileutil"

	"vouch/internal/durable"
	"vouch/internal/wire/codec"
)

const (
	// PathPrefix is where a Store must be mounted for its peers to reach it.
	PathPrefix = "/internal/v1/files/"
	// MaxBytes bounds a file.
	MaxBytes = 16 << 20

	nameFormat  = "%d-%016x-%08x" // the deadline, a random number and the checksum
	peerTimeout = 5 * time.Second
)

// ErrLost means that every server has been asked, and none has a sound copy.
var ErrLost = errors.New("no server has a sound copy")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Store is one server's folder. It is safe for concurrent use.
type Store struct {
	Dir    string
	Peers  func() []string // the other servers' URLs
	Client *http.Client
	// OtherZones returns those of the peers that would outlast the loss of this server's zone. It may be nil.
	OtherZones func() []string

	silent sync.Map // by URL; see likeliestFirst
	upkeep
}

// parse returns zeros for a name that Put cannot have made.
func parse(name string) (deadline int64, sum uint32) {
	var id uint64
	if _, err := fmt.Sscanf(name, nameFormat, &deadline, &id, &sum); err != nil || name != fmt.Sprintf(nameFormat, deadline, id, sum) {
		return 0, 0
	}
	return deadline, sum
}

// Deadline is the time, in Unix milliseconds, after which a file must not be listed for the first time.
func Deadline(name string) int64 {
	deadline, _ := parse(name)
	return deadline
}

func sound(name string, data []byte) bool {
	deadline, sum := parse(name)
	return deadline != 0 && sum == crc32.Checksum(data, castagnoli)
}

// Put returns the name of a new file once two servers have it, or the only one. They are in two zones, if there are two.
func (s *Store) Put(ctx context.Context, deadline int64, data []byte) (name string, err error) {
	name = fmt.Sprintf(nameFormat, deadline, rand.Uint64(), crc32.Checksum(data, castagnoli))
	if err := s.Install(name, data); err != nil {
		return "", err
	}
	peers := s.Peers()
	if s.OtherZones != nil {
		if apart := s.OtherZones(); len(apart) > 0 {
			peers = apart
		}
	}
	for _, peer := range s.likeliestFirst(peers) {
		if _, err = s.ask(ctx, http.MethodPut, peer, name, data); err == nil {
			break
		}
	}
	return name, err
}

// Install saves a copy here.
func (s *Store) Install(name string, data []byte) error {
	if !sound(name, data) {
		return fmt.Errorf("the file %q fails its checksum", name)
	}
	if err := durable.MkdirAll(s.Dir, 0o700); err != nil {
		return err
	}
	draft, err := os.CreateTemp(s.Dir, name+".") // If it is left behind, Tend deletes it.
	if err != nil {
		return err
	}
	_, err = draft.Write(data)
	if err = errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return errors.Join(err, os.Remove(draft.Name()))
	}
	return fileutil.Rename(draft.Name(), filepath.Join(s.Dir, name))
}

// Get returns a file's contents, from another server if the copy here is missing or damaged.
func (s *Store) Get(ctx context.Context, name string) ([]byte, error) {
	data, own := s.read(name)
	if own == nil {
		return data, nil
	}
	data, err := s.fetch(ctx, name)
	if errors.Is(err, ErrLost) && !errors.Is(own, ErrLost) {
		err = own
	}
	return data, err
}

// read tells a lost file from a passing trouble, such as too many open files.
func (s *Store) read(name string) ([]byte, error) {
	if Deadline(name) == 0 {
		return nil, ErrLost
	}
	data, err := os.ReadFile(filepath.Join(s.Dir, name))
	if errors.Is(err, fs.ErrNotExist) || err == nil && !sound(name, data) {
		return nil, ErrLost
	}
	return data, err
}

func (s *Store) fetch(ctx context.Context, name string) ([]byte, error) {
	failure := ErrLost
	for _, peer := range s.likeliestFirst(s.Peers()) {
		data, err := s.ask(ctx, http.MethodGet, peer, name, nil)
		if err == nil && !sound(name, data) {
			err = fmt.Errorf("what %s sent fails its checksum", peer)
		}
		if err == nil {
			return data, nil
		} else if !errors.Is(err, ErrLost) {
			failure = err
		}
	}
	return nil, failure
}

// likeliestFirst shuffles peers, but puts those last that gave no reply when last asked: each call to a dead machine takes peerTimeout.
func (s *Store) likeliestFirst(peers []string) []string {
	var replying, silent []string
	for _, i := range rand.Perm(len(peers)) {
		if _, is := s.silent.Load(peers[i]); is {
			silent = append(silent, peers[i])
		} else {
			replying = append(replying, peers[i])
		}
	}
	return append(replying, silent...)
}

func (s *Store) ask(ctx context.Context, method, peer, name string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, method, peer+PathPrefix+name, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	resp, err := s.Client.Do(req)
	if err != nil {
		s.silent.Store(peer, nil)
		return nil, err
	}
	s.silent.Delete(peer)
	defer resp.Body.Close()
	reply, err := codec.ReadAll(resp.Body, resp.ContentLength, MaxBytes)
	switch resp.StatusCode {
	case http.StatusOK:
		return reply, err
	case http.StatusGone:
		return nil, ErrLost
	}
	return nil, fmt.Errorf("%s: %s: %.200s", peer, resp.Status, reply)
}

// ServeHTTP gives and takes copies. It asks no other server in turn.
func (s *Store) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	name := strings.TrimPrefix(r.URL.Path, PathPrefix)
	var reply []byte
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, MaxBytes))
	if err == nil && r.Method == http.MethodPut {
		err = s.Install(name, body)
	} else if err == nil {
		reply, err = s.read(name)
	}
	switch {
	case errors.Is(err, ErrLost):
		w.WriteHeader(http.StatusGone)
	case err != nil:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	default:
		w.Write(reply)
	}
}
