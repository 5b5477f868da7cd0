// Package memory keeps a server within one number, its --memory.
//
// Three things take memory, and each is held in its own way:
//
//   - What readers cause has a fixed share each: requests, replies, cached results, summaries, the plan and rules. Beyond
//     its share a query is refused or answered exactly, so no reader can cost a sample. One [Account] adds them up.
//   - Series take what they need, and cannot be given back at will. A [HeapMonitor] watches the heap. As it
//     fills, the shards first forget ended series early, and at last refuse new ones, which certificates say.
//   - Garbage gets room in proportion to the heap, and Go's own limit is the last line.
//
// Of 4 GiB, series, summaries and caches may thus take 2.3, and requests and replies 1.1. The rest is for
// garbage and the program itself.
package memory

import (
	"fmt"
	"os"
	"strconv"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/alecthomas/units"
)

// Least is the smallest size that leaves room for what a server needs when it is empty.
const Least Size = 512 << 20

// A Size is all of a server's memory, in bytes. As a flag it is like 4GiB.
type Size int64

// Available is nine tenths of what the process's control group allows, or of the machine if that is less.
func Available() Size {
	size := uint64(16 << 30) // on a system that does not say
	if machine, err := memlimit.FromSystem(); err == nil {
		size = machine
	}
	if group, err := memlimit.FromCgroup(); err == nil {
		size = min(size, group)
	}
	size = min(size, highMark(os.DirFS("/")))
	return max(Least, Size(size/10*9))
}

// heap is what the shares are of. It leaves out the program's code, which Go's limit does not count.
func (s Size) heap() int64 { return int64(s) - 96<<20 }

// Requests is the share of all queries while they run.
func (s Size) Requests() int64 { return s.heap() / 5 }

// Replies is the share of those that clients have yet to read, and again of those from other servers.
func (s Size) Replies() int64 { return s.heap() / 25 }

// Bodies is the share of the requests that one role has sent, from their first byte until they are answered.
func (s Size) Bodies() int64 { return s.heap() / 20 }

// Connections is the share of those that are open, whether or not they have a request.
func (s Size) Connections() int64 { return s.heap() / 4 }

// Results is the share of prepared queries and their cached points.
func (s Size) Results() int64 { return s.heap() / 10 }

// Coverage is the share of what queries remember of the producers that their groups lack.
func (s Size) Coverage() int64 { return s.heap() / 20 }

// Tiles is the share of the steps of recording rules.
func (s Size) Tiles() int64 { return s.heap() / 10 }

// Summaries is their share, in all shards together.
func (s Size) Summaries() int64 { return s.heap() / 5 }

// Work is the share of summaries while they are being made, in all shards together.
func (s Size) Work() int64 { return s.heap() / 100 * 16 }

// Windows is the share of what long windows remember from one step to the next, in all shards together.
func (s Size) Windows() int64 { return s.heap() / 10 }

// Rules is the share of what alerting and recording rules keep while they are loaded.
func (s Size) Rules() int64 { return s.heap() / 100 * 30 }

// Declared is the share of the definitions of declared queries, with their place in each shard.
func (s Size) Declared() int64 { return s.heap() / 5 }

// SavedPlan is what declared queries that are already saved may take together with those of rules, if that is more than their share.
func (s Size) SavedPlan() int64 { return s.heap() / 5 * 2 }

// Learned is the share of the definitions of learned queries.
func (s Size) Learned() int64 { return s.heap() / 20 }

// Surge is the most that a backlog may take for a while without counting against the limits on series.
func (s Size) Surge() int64 { return s.heap() / 100 * 15 }

// Exemplars is their share, in all shards together. A query may go through all of it.
func (s Size) Exemplars() int64 { return min(s.heap()/100, 128<<20) }

// Garbage is the most that is left to grow beside so much live heap, so that collections may be rare.
func (s Size) Garbage(live int64) int64 { return max(s.heap()/4, s.heap()/4*3-live) }

// Objects is the share of what has lately been read from the bucket.
func (s Size) Objects() int64 { return min(s.heap()/50, 512<<20) }

// SoftLimit is how much may be kept before ended series are forgotten early.
func (s Size) SoftLimit() int64 { return s.heap() / 100 * 45 }

// HardLimit is how much may be kept before new series are refused.
func (s Size) HardLimit() int64 { return s.heap() / 100 * 60 }

// Set implements pflag.Value.
func (s *Size) Set(text string) error {
	bytes, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		if bytes, err = units.ParseStrictBytes(text); err != nil {
			return fmt.Errorf("%q is not a size such as 4GiB", text)
		}
	}
	*s = Size(bytes)
	return nil
}

func (s Size) String() string {
	if s == 0 {
		return "0"
	}
	return units.Base2Bytes(s).String()
}

// Type implements pflag.Value.
func (Size) Type() string { return "size" }
