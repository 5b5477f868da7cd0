package ruler

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"vouch/internal/promql/engine"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
	"vouch/internal/team"
)

// Rules are in the log, so a server cannot shed them, and loads them again at each start. So their memory is estimated
// before an edit is written, and one that would take them past their share is refused.

// These are bytes that a server keeps; see journal/decisions/alerts/room-for-rules.md.
const (
	// A rule has its place in the ledger, the schedule and the plan. Its expression is kept parsed several times over.
	ruleBytes, exprByteBytes = 4 << 10, 32
	// A selector has a part in the plan, a list of producers for each shard, and a view in each shard that the server holds.
	selectorBytes, scopeBytes, viewBytes = 3 << 10, 256, 1200
	// An alerting rule has its own copy of each selector in the recording rules behind it.
	behindBytes = 256
)

// A weigher estimates what rules keep. It is safe for concurrent use.
type weigher struct {
	mu    sync.Mutex           // guards sizes
	sizes map[uint64]rule.Size // by the hash of an expression
}

// learn takes what reading some files has shown.
func (w *weigher) learn(files map[string]rule.File) {
	for _, f := range files {
		for expr, size := range f.Sizes {
			w.note(expr, size)
		}
	}
}

func (w *weigher) note(text string, size rule.Size) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.sizes == nil || len(w.sizes) > 2*maxAlerting { // Most of them have gone by then.
		w.sizes = map[uint64]rule.Size{}
	}
	w.sizes[xxhash.Sum64String(text)] = size
}

// sizeOf parses an expression only if another server, or an earlier process, has read its file.
func (w *weigher) sizeOf(text string) rule.Size {
	w.mu.Lock()
	size, known := w.sizes[xxhash.Sum64String(text)]
	w.mu.Unlock()
	if !known {
		if expr, err := engine.Parse(text); err == nil { // Or else an earlier release has saved it, and it is never evaluated.
			size = rule.SizeOf(expr)
		}
		w.note(text, size)
	}
	return size
}

// weigh returns the bytes of a set's rules by their teams, where "" is the cluster's own. book has its recording rules.
func (w *weigher) weigh(set *rule.Set, book *rulebook.Book, shards, held int) map[string]int64 {
	type teamsPattern struct {
		team string
		key  uint64
	}
	counted := map[teamsPattern]bool{}
	readsRecorded := set.Readers(slices.Collect(maps.Keys(set.Recording)))
	behind := newBehindWeigher(book)
	byTeam := map[string]int64{}
	for _, r := range set.Rules {
		bytes := int64(ruleBytes + exprByteBytes*len(r.Expr) + 2*int(r.Labels.ByteSize()+r.Annotations.ByteSize()))
		size := w.sizeOf(r.Expr)
		bytes += int64(size.Selectors * (selectorBytes + scopeBytes*shards + viewBytes*held))
		for _, p := range size.Patterns {
			if key := (teamsPattern{set.Files[r.File].Team, p.Key}); !counted[key] {
				counted[key] = true
				bytes += p.Bytes
			}
		}
		if !r.Records && readsRecorded(r.Expr) {
			if expr, err := engine.Parse(r.Expr); err == nil {
				bytes += behind.of(book.Bind(expr))
			}
		}
		byTeam[set.Files[r.File].Team] += bytes
	}
	return byTeam
}

// A behindWeigher takes time by the number of rules, though thousands of alerts may each read thousands. For that it counts a rule
// once for each way that leads to it, but never more than all the rules.
type behindWeigher struct {
	all    int64
	byRule map[*rulebook.Rule]int64
}

func newBehindWeigher(book *rulebook.Book) behindWeigher {
	w := behindWeigher{byRule: map[*rulebook.Rule]int64{}}
	for _, r := range book.Rules {
		w.all += copiedBytes(r)
	}
	return w
}

func copiedBytes(r *rulebook.Rule) int64 {
	if r.Query == nil {
		return 0
	}
	return int64(behindBytes*len(r.Query.Uses) + 2*len(r.Expr))
}

// of takes a query that may be nil.
func (w behindWeigher) of(q *rulebook.Query) (bytes int64) {
	if q == nil {
		return 0
	}
	for r := range q.Rules {
		if _, known := w.byRule[r]; !known {
			w.byRule[r] = 0 // A cycle comes back here.
			w.byRule[r] = copiedBytes(r) + w.of(r.Query)
		}
		bytes = min(bytes+w.byRule[r], w.all)
	}
	return bytes
}

// checkRoom refuses an edit that leads to more rules than fit this server. One that adds nothing to them always passes.
// A team may take half of what the others have left, so that it cannot keep them from loading theirs.
func (r *Ruler) checkRoom(ctx context.Context, l *alert.Ledger, after *rule.Set) error {
	size := r.cfg.Engine.Memory()
	if size == 0 {
		return nil
	}
	shards, held := r.cfg.Engine.CountShards(ctx)
	weigh := func(set *rule.Set) map[string]int64 {
		return r.weigher.weigh(set, newBook(set.Files, l.Pinned(), l.Now, r.KnownRecordings().Book()), shards, held)
	}
	t := team.Of(ctx)
	// split returns the bytes of whoever makes the edit, and of the others.
	split := func(byTeam map[string]int64) (own, others int64) {
		for name, bytes := range byTeam {
			if t == nil || name == t.Name {
				own += bytes
			} else {
				others += bytes
			}
		}
		return own, others
	}
	own, others := split(weigh(after))
	room, whose := size.Rules(), "the rules"
	if t != nil {
		room, whose = max(0, room-others)/2, "team "+t.Name+"'s rules"
	}
	if own <= room {
		return nil
	} else if had, _ := split(weigh(l.Rules())); own <= had {
		return nil
	}
	return Invalid{fmt.Errorf("%s would take about %d MiB of each server's memory, and --memory %s leaves them %d MiB; delete some rules, or raise --memory",
		whose, own>>20, size>>20<<20, room>>20)}
}
