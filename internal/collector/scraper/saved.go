package scraper

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// Each target has a file, which is written again whenever a series comes, goes or begins to fail:
//
//	hash of the rest (8) | snappy(version | job | tracks | URL's hash | home | usually dropped | label sets | for each series: stamped, failed at)
//
// The first label set is the target's own. The last are of series that have just ended, in case their markers are lost.
// Nothing is synced, and a file that cannot be used is deleted: the
// cluster then marks the series that do not come back itself.
const savedVersion = 1

func (s *sink) path(t *target) string {
	return filepath.Join(s.Dir, fmt.Sprintf("%016x%016x", labels.StableHash(t.labels), t.url))
}

// save writes a target's file, or deletes it if the target has no series.
func (s *sink) save(t *target) {
	var err error
	if !t.empty() {
		draft := s.path(t) + ".new"
		if err = errors.Join(os.MkdirAll(s.Dir, 0o700), os.WriteFile(draft, t.encode(), 0o600)); err == nil {
			err = os.Rename(draft, s.path(t))
		}
	} else if t.saved {
		err = os.Remove(s.path(t))
	}
	t.changed, t.saved = false, !t.empty()
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		s.warned.Do(func() {
			s.Logger.Warn("cannot keep the targets' series, so those that end during a restart will be named as missing; check that --dir is writable and has room", "err", err)
		})
	}
}

func (t *target) encode() []byte {
	var states []byte
	names := batch.SeriesList(nil).Append(t.labels)
	for l, s := range t.series {
		names, states = names.Append(l), binary.AppendVarint(append(states, s.stamped), s.failedAt)
	}
	for l, e := range t.ended {
		names, states = names.Append(l), binary.AppendVarint(append(states, e.stamped), 0)
	}
	b := append(binary.AppendUvarint([]byte{savedVersion}, uint64(len(t.job))), t.job...)
	if t.tracks {
		b = append(b, 1)
	} else {
		b = append(b, 0)
	}
	b = binary.AppendVarint(binary.AppendUvarint(binary.AppendUvarint(b, t.url), t.home), int64(t.usuallyDropped))
	b = snappy.Encode(nil, append(append(binary.AppendUvarint(b, uint64(len(names))), names...), states...))
	return append(binary.LittleEndian.AppendUint64(nil, xxhash.Sum64(b)), b...)
}

// decodeTarget returns nil for a file that is damaged, or of another version.
func decodeTarget(file []byte) *target {
	if len(file) < 8 || binary.LittleEndian.Uint64(file) != xxhash.Sum64(file[8:]) {
		return nil
	}
	b, err := snappy.Decode(nil, file[8:])
	d := codec.NewDecoder(b)
	if err != nil || d.Byte() != savedVersion {
		return nil
	}
	t := &target{job: d.Text(), tracks: d.Byte() != 0, series: map[labels.Labels]*series{}, ended: map[labels.Labels]ending{}, saved: true}
	t.url, t.home, t.usuallyDropped = d.Uvarint64(), d.Uvarint64(), int(d.Varint64())
	names, err := batch.SeriesList(d.Bytes()).Decode()
	if err != nil || len(names) == 0 {
		return nil
	}
	t.labels = names[0]
	for _, l := range names[1:] {
		t.series[l] = &series{seen: batch.Never, stamped: d.Byte(), failedAt: d.Varint64()}
	}
	if d.End() != nil {
		return nil
	}
	return t
}

// restore returns the targets of earlier runs. Their streams hear of their failures before they
// seal anything, since a batch without a failure tells the shard that it is over. A target from a copy of
// another collector's folder may still be that collector's, so nothing is said of it unless we discover it too.
func (s *sink) restore() (targets []*target) {
	files, _ := os.ReadDir(s.Dir) // It is missing at the first start.
	failing := scrapes{}
	for _, file := range files {
		path := filepath.Join(s.Dir, file.Name())
		content, _ := os.ReadFile(path)
		if t := decodeTarget(content); t != nil && s.path(t) == path {
			if t.home == s.home {
				s.tellFailures(t, failing)
			}
			targets = append(targets, t)
		} else {
			_ = os.Remove(path) // If this fails, so will saving, which warns.
		}
	}
	s.streams.Expect(nil, batch.Forever).Commit(failing)
	return targets
}
