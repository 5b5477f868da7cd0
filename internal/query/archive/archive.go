package archive

import (
	"bytes"
	"context"
	"encoding/gob"
	"slices"
	"sort"
)

// A Block is a range of one name's steps.
type Block struct {
	From, To, Step int64 // its first and last step, and the time between two
	// Follows is set if no step was skipped since the block before.
	Follows bool `json:",omitempty"`
	// Data is its Contents, encoded. An archive has none in memory: each of its blocks stands for those in a File.
	Data []byte `json:"-"`
	File string
	Size int64
	// Origin is kept in the file, beside Data.
	Origin Origin `json:"-"`
}

// An Origin says what a block was made of. The zero value is that of one of which that is not known.
type Origin struct {
	Rule   uint64  // a hash of its expanded text
	Inputs []int64 // for each of its selectors, the samples in the time that the steps read
}

// Covers reports whether a block of origin o may take the place of one of origin old. After an edit or a deletion,
// the old one is all that is left of what it was made of.
func (o Origin) Covers(old Origin) bool {
	return o.Rule == old.Rule && slices.EqualFunc(o.Inputs, old.Inputs, func(now, then int64) bool { return now >= then })
}

// A file takes further blocks while it is this small, and spans at most so much time, or a sixteenth of the
// retention. That keeps the files few, a rewrite cheap, and expiry close to its time.
const (
	openFileBytes = 512 << 10
	mostFileTime  = 7 * 24 * 3600_000
)

// A Loader returns the contents of a file, or nil if those are lost for good.
type Loader func(ctx context.Context, file string) ([]byte, error)

func (load Loader) blocks(ctx context.Context, file string) (blocks []Block, _ error) {
	data, err := load(ctx, file)
	if err != nil || data == nil {
		return nil, err
	}
	err = gob.NewDecoder(bytes.NewReader(data)).Decode(&blocks)
	return blocks, err
}

// Pack returns the file in which to save a new block, and the block that stands for that file. It begins with
// the blocks of the archive's last file, if that has room.
func (a *Archive) Pack(ctx context.Context, b Block, load Loader) (whole Block, file []byte) {
	var blocks []Block
	if n := len(a.Blocks) - 1; n >= 0 && b.Follows && b.Step == a.Blocks[n].Step &&
		a.Blocks[n].Size < openFileBytes && b.To-a.Blocks[n].From <= min(a.Retention/16, mostFileTime) {
		if earlier, err := load.blocks(ctx, a.Blocks[n].File); err == nil { // Or else a new file does as well.
			blocks = earlier
		}
	}
	return pack(append(blocks, b))
}

// Repack is like Pack for the blocks that one stands for, each as a function has changed it. The file is nil if none has changed.
func (whole Block) Repack(ctx context.Context, load Loader, change func(Block) (Block, error)) (_ Block, file []byte, _ error) {
	blocks, err := load.blocks(ctx, whole.File)
	changed := false
	for i := 0; i < len(blocks) && err == nil; i++ {
		old := blocks[i]
		blocks[i], err = change(blocks[i])
		changed = changed || !bytes.Equal(old.Data, blocks[i].Data) || !slices.Equal(old.Origin.Inputs, blocks[i].Origin.Inputs)
	}
	if err != nil || !changed {
		return whole, nil, err
	}
	whole, file = pack(blocks)
	return whole, file, nil
}

func pack(blocks []Block) (whole Block, file []byte) {
	b := blocks[len(blocks)-1]
	var out bytes.Buffer
	_ = gob.NewEncoder(&out).Encode(blocks) // Plain values cannot fail.
	return Block{From: blocks[0].From, To: b.To, Step: b.Step, Follows: blocks[0].Follows, Size: int64(out.Len())}, out.Bytes()
}

// An Archive is the past of one recorded name. It is replaced, never changed.
type Archive struct {
	// These are the rule's, as they last were.
	Retention, Interval int64
	Blocks              []Block
	// Mixed is set if the name's rules have different intervals, of which Interval is then the common step.
	Mixed bool `json:",omitempty"`
	// Deleted is when the name's last rule went, or 0. No view has the steps from the last block until then.
	Deleted int64 `json:",omitempty"`

	// Samples have come for the steps from Revised on, which are to be evaluated again; it is 0 if none have. RevisedAt is the position
	// of the last record that said so. Watched has a position for each shard, up to which somebody has looked for such samples.
	Revised   int64    `json:",omitempty"`
	RevisedAt uint64   `json:",omitempty"`
	Watched   []uint64 `json:",omitempty"`
}

// A Set has archives by their recorded names. It is replaced, never changed.
type Set map[string]*Archive

// Through is the last step that is archived, or 0.
func (a *Archive) Through() int64 {
	if a == nil || len(a.Blocks) == 0 {
		return 0
	}
	return a.Blocks[len(a.Blocks)-1].To
}

// Next is the first step that is not archived yet.
func (a *Archive) Next() int64 { return a.Through() - a.Through()%a.Interval + a.Interval }

// Unexpired returns the blocks that have a step within the retention.
func (a *Archive) Unexpired(now int64) []Block {
	if len(a.Blocks) == 0 || a.Blocks[0].To >= now-a.Retention {
		return a.Blocks
	}
	first := sort.Search(len(a.Blocks), func(i int) bool { return a.Blocks[i].To >= now-a.Retention })
	return slices.Clone(a.Blocks[first:])
}

// until returns the end of the time for which block i's last step stands. After an edit of the
// interval, that is more or less than one of its own steps.
func (a *Archive) until(i int) int64 {
	if i+1 == len(a.Blocks) {
		return a.Next()
	}
	b, next := a.Blocks[i], a.Blocks[i+1]
	if next.Follows {
		return next.From
	}
	return min(b.To+b.Step, next.From)
}

// Bytes is the size of all the blocks.
func (s Set) Bytes() (total int64) {
	for _, a := range s {
		for _, b := range a.Blocks {
			total += b.Size
		}
	}
	return total
}

// Files lists those of all the blocks, in order.
func (s Set) Files() (names []string) {
	for _, a := range s {
		for _, b := range a.Blocks {
			names = append(names, b.File)
		}
	}
	slices.Sort(names)
	return names
}
