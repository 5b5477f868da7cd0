// Package segment writes and reads the immutable files that hold raw samples.
//
//	file       | part | part | ... | index | trailer | index | trailer |
//	part       | synopses | directory | series | series | ... |     one bundle, as package chunk has it
//	synopses   their checksum, and for each series one aggregate of all its samples; left out if none is long
//	directory  for each series: where it ends in the part, and its checksum
//	index      for each part: its bundle, slots, times, size, and its directory's checksum
//	trailer    some totals, the base of times, and the checksum of these and the index
//
// With the index in memory, some series of a bundle take one pread or two, and all that is read
// is checked. Damage costs the series that it is in, or in a directory the part; the index is there
// twice, since it would cost the whole file. The format's version is that of the manifest that lists the file.
package segment

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sort"
	"syscall"

	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/storage/rawstore/chunk"
)

// ErrDamaged means that a file is not what was written.
var ErrDamaged = errors.New("stored data is damaged")

const (
	entryBytes = 8
	// cheapBytes take about as long to copy as another pread to start.
	cheapBytes = 6 << 10
	// mostBytes are read at once, unless one series is longer. A cursor holds them for each segment.
	mostBytes = 64 << 10
)

var (
	order      = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

type part struct {
	ID           bundle.ID
	DirectoryCRC uint32
	Slots        bundle.Slots
	Span         bundle.Span
	Start, End   int64 // less the synopses, which begin where the part before ends
}

type trailer struct {
	Parts, Samples, Heaviest, Base int64
}

// A Segment is safe for concurrent use.
type Segment struct {
	Span     bundle.Span
	Samples  int64
	Heaviest int64 // the most memory that one bundle takes when it is read

	file  io.ReaderAt
	base  int64
	parts []part // by bundle
}

// Open reads the index that ends at a size: the file's, or for the spare index what Write returned.
func Open(file io.ReaderAt, size int64) (*Segment, error) {
	var t trailer
	tailBytes, partBytes := int64(binary.Size(t)+crc32.Size), int64(binary.Size(part{}))
	if size < tailBytes {
		return nil, fmt.Errorf("%w: a segment has only %d bytes", ErrDamaged, size)
	}
	if err := binary.Read(io.NewSectionReader(file, size-tailBytes, tailBytes), order, &t); err != nil {
		return nil, err
	}
	if t.Parts < 0 || t.Parts > (size-tailBytes)/partBytes {
		return nil, fmt.Errorf("%w: a segment of %d bytes claims %d parts", ErrDamaged, size, t.Parts)
	}
	index := make([]byte, t.Parts*partBytes+tailBytes)
	if _, err := file.ReadAt(index, size-int64(len(index))); err != nil {
		return nil, err
	}
	if err := check(index[:len(index)-crc32.Size], order.Uint32(index[len(index)-crc32.Size:])); err != nil {
		return nil, err
	}
	s := &Segment{Span: bundle.Never, Samples: t.Samples, Heaviest: t.Heaviest, file: file, base: t.Base, parts: make([]part, t.Parts)}
	if _, err := binary.Decode(index, order, s.parts); err != nil {
		return nil, err
	}
	var previous int64
	for _, p := range s.parts {
		if p.Start < previous || p.End < p.Start || p.End > size || p.End-p.Start < int64(p.Slots.Len()*entryBytes) {
			return nil, fmt.Errorf("%w: a part lies outside its segment", ErrDamaged)
		}
		s.Span, previous = s.Span.Union(p.Span), p.End
	}
	return s, nil
}

func check(data []byte, crc uint32) error {
	if crc32.Checksum(data, castagnoli) != crc {
		return fmt.Errorf("%w: a segment fails its checksum", ErrDamaged)
	}
	return nil
}

// Bundles lists those that have samples here.
func (s *Segment) Bundles() []bundle.ID {
	ids := make([]bundle.ID, len(s.parts))
	for i, p := range s.parts {
		ids[i] = p.ID
	}
	return ids
}

func (s *Segment) find(id bundle.ID) (part int, found bool) {
	n := len(s.parts)
	if n == 0 || id < s.parts[0].ID || id > s.parts[n-1].ID {
		return 0, false
	}
	// Few IDs are left out, so a bundle's distance from the first and from the last leaves few places.
	from, to := max(0, n-1-int(s.parts[n-1].ID-id)), min(n, int(id-s.parts[0].ID)+1)
	part, found = sort.Find(to-from, func(i int) int { return cmp.Compare(id, s.parts[from+i].ID) })
	return from + part, found
}

// Read adds the wanted samples to a read buffer, and a lost span for each series that is damaged.
func (s *Segment) Read(r *bundle.ReadBuffer) error {
	i, found := s.find(r.ID)
	if !found {
		return nil
	}
	p := &s.parts[i]
	wanted := p.Slots & r.During(p.Span)
	if wanted == 0 {
		return nil
	}
	w := lastRead{file: s.file, part: p, data: r.Buffer}
	defer func() { r.Buffer = w.data }()
	var places [bundle.Size]place
	rest, err := w.locate(places[:0], wanted)
	if isDamage(err) {
		r.MissFor(wanted, p.Span, Unreadable(err))
		return nil
	} else if err != nil {
		return err
	}
	var decoder chunk.Decoder
	var stopped error
	for ; len(rest) > 0 && stopped == nil; rest = rest[1:] {
		slot := rest[0].slot
		if !r.Wanted.Has(slot) { // It has been shed.
			continue
		}
		more := func() (wanted bool) {
			wanted, stopped = r.StillWants(slot)
			return wanted
		}
		data, err := w.series(rest)
		if isDamage(err) {
			r.MissFor(1<<slot, p.Span, Unreadable(err))
		} else if err != nil {
			return err
		} else if err := decoder.DecodeWhile(&r.Points[slot], data, s.base, r.Spans[slot], more); err != nil {
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
	}
	return stopped
}

// isDamage tells bytes that are wrong, unreadable or gone from a passing trouble.
func isDamage(err error) bool {
	return err != nil && (errors.Is(err, ErrDamaged) || Unreadable(err) || errors.Is(err, io.EOF))
}

// Unreadable reports whether the disk failed a read. That may be a bad sector, so it is worth asking another replica. But it
// may as well be a volume that is away for some seconds, so it is no proof that anything is gone.
func Unreadable(err error) bool { return errors.Is(err, syscall.EIO) }

// A place is where a series lies in its part.
type place struct {
	slot       int
	start, end int64
	crc        uint32
}

// A lastRead is the piece of a part that was read last.
type lastRead struct {
	file  io.ReaderAt
	part  *part
	start int64
	data  []byte
}

func (w *lastRead) move(start, end int64) error {
	w.start, w.data = start, slices.Grow(w.data[:0], int(end-start)+chunk.Slack)[:end-start]
	n, err := w.file.ReadAt(w.data, w.part.Start+start)
	w.data = w.data[:n]
	return err
}

// locate appends the places of the wanted series, in order.
func (w *lastRead) locate(places []place, wanted bundle.Slots) ([]place, error) {
	size, directory := w.part.End-w.part.Start, int64(w.part.Slots.Len()*entryBytes)
	end := directory
	if size <= cheapBytes {
		end = size
	}
	err := w.move(0, end)
	if int64(len(w.data)) < directory {
		return nil, err
	}
	if err := check(w.data[:directory], w.part.DirectoryCRC); err != nil {
		return nil, err
	}
	previous := directory
	for slot := range wanted.All() {
		at := w.part.Slots.Rank(slot) * entryBytes
		p := place{slot, directory, int64(order.Uint32(w.data[at:])), order.Uint32(w.data[at+4:])}
		if at > 0 {
			p.start = int64(order.Uint32(w.data[at-entryBytes:]))
		}
		if p.start < previous || p.end < p.start || p.end > size {
			return nil, fmt.Errorf("%w: a series lies outside its part", ErrDamaged)
		}
		places = append(places, p)
		previous = p.end
	}
	return places, nil
}

// series returns the first of some series. If it must read, it takes in those that lie close behind.
func (w *lastRead) series(places []place) ([]byte, error) {
	p := places[0]
	if p.start < w.start || p.end > w.start+int64(len(w.data)) {
		n := 1
		for n < len(places) && places[n].start-places[n-1].end <= cheapBytes && places[n].end-p.start <= mostBytes {
			n++
		}
		err := w.move(p.start, places[n-1].end)
		if p.end > w.start+int64(len(w.data)) {
			return nil, err
		}
	}
	data := w.data[p.start-w.start : p.end-w.start]
	return data, check(data, p.crc)
}
