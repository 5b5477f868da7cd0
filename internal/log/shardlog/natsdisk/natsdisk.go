// Package natsdisk checks the files of a stopped NATS server. NATS itself cuts
// a damaged Raft log short and votes with what is left, and serves a damaged
// stream with a hole in it, so damage has to be found before it starts.
//
//	jetstream/$SYS/_js_/GROUP/msgs/N.blk              a Raft log
//	jetstream/$SYS/_js_/GROUP/snapshots/snap.TERM.IDX what it was compacted into
//	jetstream/$G/streams/NAME/msgs/N.blk              a stream's entries
//	jetstream/$G/streams/NAME/meta.inf, meta.sum      its settings
package natsdisk

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/minio/highwayhash"
)

// Marks gives, for each Raft group, an index that its log is known to have reached.
type Marks map[string]uint64

func raftRoot(dir string) string { return filepath.Join(dir, "jetstream", "$SYS", "_js_") }

// CheckRaft fails if a Raft log or snapshot under dir is damaged or falls short
// of its mark. An incomplete last record is no damage, since a crash can leave
// one. But if it ends where no crash would, cut says that more may be missing.
func CheckRaft(dir string, marks Marks) (cut bool, err error) {
	root := raftRoot(dir)
	groups, err := listStores(root)
	if err != nil {
		return false, err
	}
	reached := Marks{}
	for _, group := range groups {
		held, err := checkGroup(filepath.Join(root, group))
		if err != nil {
			return false, fmt.Errorf("raft group %s: %w", group, err)
		}
		reached[group], cut = held.last, cut || held.cut
	}
	for group, mark := range marks {
		if reached[group] < mark {
			return false, fmt.Errorf("raft group %s ends at %d, but had reached %d", group, reached[group], mark)
		}
	}
	return cut, nil
}

// CheckStreams fails if a stream under dir has a damaged entry or a gap. Its settings count only on a server
// that is alone. In a cluster NATS takes them from the metadata's Raft log if they fail their checksum,
// as they do after a crash between the two writes of an update.
func CheckStreams(dir string, alone bool) error {
	root := filepath.Join(dir, "jetstream", "$G", "streams")
	streams, err := listStores(root)
	if err != nil {
		return err
	}
	synced := syncedThrough(dir)
	for _, name := range streams {
		path := filepath.Join(root, name)
		held, err := checkBlocks(path, nil)
		if last, replayed := synced[name]; replayed && held.last >= last && (errors.Is(err, errTorn) || errors.Is(err, errGap)) {
			continue // A power cut does this to what was never synced.
		}
		if err == nil && alone && held.last > 0 {
			err = checkSettings(path)
		}
		if err != nil {
			return fmt.Errorf("stream %s: %w", name, err)
		}
	}
	return nil
}

// checkGroup verifies a Raft log. The span's end takes the snapshot into account.
func checkGroup(dir string) (span, error) {
	compacted, _, err := readSnapshot(dir)
	if err != nil {
		return span{}, err
	}
	held, err := checkBlocks(dir, nil)
	if err != nil {
		return span{}, err
	}
	if held.first > compacted+1 {
		return span{}, fmt.Errorf("its log starts at %d, but its snapshot ends at %d", held.first, compacted)
	}
	held.last = max(held.last, compacted)
	return held, nil
}

// readSnapshot verifies a group's newest snapshot, and returns its last index, or 0, and its contents:
//
//	term (8), index (8), length of the peers (4), peers, contents, checksum (8)
func readSnapshot(dir string) (uint64, []byte, error) {
	names, err := list(filepath.Join(dir, "snapshots"))
	if err != nil {
		return 0, nil, err
	}
	var newest string
	var newestIndex uint64
	for _, name := range names {
		var term, index uint64
		if _, err := fmt.Sscanf(name, "snap.%d.%d\n", &term, &index); err == nil && index > newestIndex {
			newest, newestIndex = name, index
		}
	}
	if newest == "" {
		return 0, nil, nil
	}
	data, err := os.ReadFile(filepath.Join(dir, "snapshots", newest))
	if err != nil {
		return 0, nil, err
	}
	end := len(data) - checksumSize
	if end < snapshotHeader || !bytes.Equal(checksum(keyedHash(filepath.Base(dir)), data[:end]), data[end:]) {
		return 0, nil, fmt.Errorf("%s fails its checksum", newest)
	}
	return newestIndex, data[min(end, snapshotHeader+int(le.Uint32(data[16:]))):end], nil
}

func checkSettings(dir string) error {
	settings, err1 := os.ReadFile(filepath.Join(dir, "meta.inf"))
	sum, err2 := os.ReadFile(filepath.Join(dir, "meta.sum"))
	if err := errors.Join(err1, err2); err != nil {
		return err
	}
	if hex.EncodeToString(checksum(keyedHash(filepath.Base(dir)), settings)) != string(sum) {
		return errors.New("meta.inf fails its checksum")
	}
	return nil
}

// listStores leaves out those that NATS was deleting, which it first renames with a leading dot.
func listStores(dir string) ([]string, error) {
	names, err := list(dir)
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, ".") }), err
}

// list returns the names in a directory, and none if it does not exist.
func list(dir string) ([]string, error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var names []string
	for _, e := range entries {
		names = append(names, e.Name())
	}
	return names, err
}

const checksumSize, snapshotHeader = 8, 20

var le = binary.LittleEndian

func keyedHash(name string) hash.Hash {
	key := sha256.Sum256([]byte(name))
	h, _ := highwayhash.New64(key[:]) // It fails only on a key of another size.
	return h
}

func checksum(h hash.Hash, parts ...[]byte) []byte {
	h.Reset()
	for _, p := range parts {
		h.Write(p)
	}
	return h.Sum(nil)
}
