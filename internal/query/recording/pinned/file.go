package pinned

import (
	"bytes"
	"context"
	"encoding/gob"
)

// A Block is a range of one rule's steps.
type Block struct {
	From, To, Step int64 // its first and last step, and the time between two
	// Data is its Contents, encoded. A term has none in memory: each of its blocks stands for those in a File.
	Data []byte `json:"-"`
	File string
	Size int64
	// Redone counts the times that the file's steps have been evaluated again.
	Redone int `json:",omitempty"`
	// Origin is kept in the file, beside Data.
	Origin Origin `json:"-"`
}

// Steps returns its own.
func (b Block) Steps() Steps { return Steps{b.From, b.To} }

// A file takes further blocks while it is this small, and spans at most so much time, or a sixteenth of the
// retention. That keeps the files few, a rewrite cheap, and expiry close to its time.
const (
	openFileBytes = 512 << 10
	mostFileTime  = 7 * 24 * 3600_000
)

// A Loader returns the contents of a file, or nil if those are lost for good.
type Loader func(ctx context.Context, file string) ([]byte, error)

// Blocks returns those in a file, or none if it is lost.
func (load Loader) Blocks(ctx context.Context, file string) (blocks []Block, _ error) {
	data, err := load(ctx, file)
	if err != nil || data == nil {
		return nil, err
	}
	err = gob.NewDecoder(bytes.NewReader(data)).Decode(&blocks)
	for i, b := range blocks {
		blocks[i].Origin = b.Origin.upgraded(b.Steps())
	}
	return blocks, err
}

// OpenFile returns the term's last file, if a new block is to be added to that. It may stand for several, as from Pack.
func (t *Term) OpenFile(b Block) (_ Block, open bool) {
	if len(t.Blocks) == 0 {
		return Block{}, false
	}
	last := t.Blocks[len(t.Blocks)-1]
	hasRoom := last.Size+b.Size < openFileBytes && b.To-last.From <= min(t.Retention/16, mostFileTime)
	return last, hasRoom && b.From == last.To+last.Step
}

// Pack returns the file for some blocks that follow one another, and the block that stands for it.
func Pack(blocks []Block) (whole Block, file []byte) {
	var out bytes.Buffer
	_ = gob.NewEncoder(&out).Encode(blocks) // Plain values cannot fail.
	last := blocks[len(blocks)-1]
	return Block{From: blocks[0].From, To: last.To, Step: last.Step, Size: int64(out.Len())}, out.Bytes()
}
