package control

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"vouch/internal/log/shardlog"
	"vouch/internal/log/statelog"
	"vouch/internal/promql/plan"
	"vouch/internal/wire/access"
	"vouch/tools/testkit"
)

// hedgeDelay detects a hang, not slowness.
const hedgeDelay = 2 * time.Minute

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var eventually = testkit.Within(hedgeDelay)

func openLog(t *testing.T) *shardlog.Log {
	t.Parallel()
	log := must(shardlog.Open(t.Context(), shardlog.Config{
		Name: "test", Dir: t.TempDir(), Streams: []string{Stream}, Logger: slog.New(slog.DiscardHandler),
	}))
	t.Cleanup(func() { log.Close() })
	return log
}

// startNode returns a ready node, and checks the versions that it announces.
func startNode(t *testing.T, log statelog.Log) *Control {
	var last *plan.Plan
	c := New(Config{
		OverBudget: func(context.Context) (func(plan.ID) string, error) { return func(plan.ID) string { return "" }, nil },
		Log:        log, ProducerLabel: "instance", Logger: slog.New(slog.DiscardHandler),
		OnPlan: func(p *plan.Plan) {
			if last != nil && p.Version <= last.Version {
				t.Errorf("version %d was announced after %d", p.Version, last.Version)
			}
			last = p
		},
	})
	var wg sync.WaitGroup
	wg.Go(func() { c.Run(t.Context()) })
	t.Cleanup(wg.Wait)
	eventually(t, "the node is ready", c.Ready)
	return c
}

func sum(i int) plan.Query {
	return query(fmt.Sprintf(`sum by (depot) (rate(parcels_total{route="%d"}[5m]))`, i))
}

func sameSets(a, b *Control) bool { return maps.EqualFunc(a.Sets(), b.Sets(), slices.Equal) }

func TestPutAndDelete(t *testing.T) {
	log, ctx := openLog(t), t.Context()
	c := startNode(t, log)

	if v := must(c.Put(ctx, "a", []plan.Query{{Expr: sum(1).Expr}})); v != 1 || !c.Plan().Covers(sum(1)) || c.Sets()["a"][0] != sum(1) {
		t.Fatalf("version %d has %v", v, c.Sets())
	}
	_, err := c.Put(ctx, "a", []plan.Query{sum(2), query("sum(oops")})
	if _, ok := errors.AsType[Invalid](err); !ok || !strings.Contains(err.Error(), "sum(oops") {
		t.Errorf("bad PromQL: %v", err)
	}
	if v := must(c.Put(ctx, "b", []plan.Query{sum(1)})); v != 1 {
		t.Errorf("the same content became version %d", v)
	}
	if late := startNode(t, log); late.Plan().Version != 1 || !sameSets(c, late) {
		t.Errorf("a ready node has version %d with %v", late.Plan().Version, late.Sets())
	}
	must(c.Delete(ctx, "a"))
	if v := must(c.Delete(ctx, "b")); v != 2 || c.Plan().Covers(sum(1)) {
		t.Errorf("version %d after deleting everything", v)
	}
}

// An empty entry is all that a rollback has left of an edit.
func TestAClientCanTellThatAnEditMayHaveBeenLost(t *testing.T) {
	log := openLog(t)
	c := startNode(t, log)
	must(c.Put(t.Context(), "a", []plan.Query{sum(1)}))
	if c.Doubt() != 0 {
		t.Error("a sound log is doubted")
	}
	from := time.Now().UnixMilli()
	must(log.Append(t.Context(), Stream, nil))
	late := startNode(t, log)
	doubt := late.Doubt()
	if int64(doubt) < from || int64(doubt) > time.Now().UnixMilli() {
		t.Errorf("the doubt is until %d, and the entry came at %d", doubt, from)
	}
	must(c.Put(t.Context(), "b", []plan.Query{sum(2)})) // That need not be the edit that was lost.
	if err := log.Trim(t.Context(), Stream, must(c.snapshot(t.Context()))+1); err != nil {
		t.Fatal(err)
	}
	if got := startNode(t, log).Doubt(); got != doubt {
		t.Errorf("from a snapshot, the doubt is until %d and not %d", got, doubt)
	}
}

func TestFiftyThousandQueries(t *testing.T) {
	c := startNode(t, openLog(t))
	queries := make([]plan.Query, 50_000)
	for i := range queries {
		queries[i] = sum(i)
	}
	began := time.Now()
	must(c.Put(t.Context(), "all", queries))
	t.Logf("took %s; the record has %d bytes", time.Since(began), len(statelog.Encode(&record{Edit: &edit{Queries: queries}})))
	if n := len(c.Plan().QueriesSince(nil)); n != len(queries) {
		t.Errorf("the plan has %d queries", n)
	}
}

// echoingLog follows each append with a copy of a random earlier one, like a retry that was held up.
type echoingLog struct {
	*shardlog.Log
	mu   sync.Mutex
	sent [][]byte
}

func (l *echoingLog) Append(ctx context.Context, stream string, data []byte) (uint64, error) {
	position, err := l.Log.Append(ctx, stream, data)
	if err != nil {
		return 0, err
	}
	l.mu.Lock()
	l.sent = append(l.sent, data)
	echo := l.sent[rand.N(len(l.sent))]
	l.mu.Unlock()
	_, err = l.Log.Append(ctx, stream, echo)
	return position, err
}

func TestNodesAgreeThroughRacesRetriesAndTrims(t *testing.T) {
	const rounds = 20
	log, ctx := &echoingLog{Log: openLog(t)}, t.Context()
	nodes := []*Control{startNode(t, log), startNode(t, log), startNode(t, log)}
	persist := func(c *Control, set string, q plan.Query) uint64 {
		for {
			if v, err := c.Put(ctx, set, []plan.Query{q}); err != errOvertaken {
				return must(v, err)
			}
		}
	}

	var (
		wg       sync.WaitGroup
		contents sync.Map // of the shared set, by version
	)
	for n, c := range nodes {
		wg.Go(func() {
			for round := range rounds {
				q := sum(100*n + round)
				if other, taken := contents.LoadOrStore(persist(c, "shared", q), q); taken {
					t.Errorf("one version was given to %v and %v", q, other)
				}
				persist(c, fmt.Sprint("own", n), sum(-1-round))
				if round%5 == 4 {
					if err := log.Trim(ctx, Stream, must(c.snapshot(ctx))+1); err != nil {
						t.Error(err)
					}
				}
			}
		})
	}
	wg.Wait()

	blank := startNode(t, log)
	if first := must(log.First(ctx, Stream)); first < rounds {
		t.Fatalf("the stream still starts at %d", first)
	}
	for n, c := range nodes {
		eventually(t, "the nodes agree", func() bool { return c.Plan().Version == blank.Plan().Version && sameSets(c, blank) })
		if got := blank.Sets()[fmt.Sprint("own", n)]; got[0] != sum(-rounds) {
			t.Errorf("node %d's last put was undone by %v", n, got)
		}
	}
}

func TestBlankNodeStartsFromASnapshotOfManyParts(t *testing.T) {
	log, ctx := openLog(t), t.Context()
	c := startNode(t, log)
	noise := make([]byte, 2*statelog.PartBytes)
	rand.NewChaCha8([32]byte{}).Read(noise)
	must(c.Put(ctx, "big", []plan.Query{query(fmt.Sprintf("1 # %x", noise))}))

	// A node died while writing this one.
	half := must(c.append(ctx, record{Part: &statelog.Part{Position: 2, Count: 2, Data: []byte("half")}}))
	must(c.snapshot(ctx))
	if err := log.Trim(ctx, Stream, half); err != nil {
		t.Fatal(err)
	}
	if !sameSets(c, startNode(t, log)) {
		t.Error("the blank node has other sets")
	}
	must(c.Put(ctx, "small", []plan.Query{sum(1)}))

	c.mu.Lock()
	c.backlog.records = snapshotRecords
	c.mu.Unlock()
	eventually(t, "the stream is trimmed", func() bool { return must(log.First(ctx, Stream)) > half })

	version := must(c.Put(ctx, "later", []plan.Query{sum(2)}))
	if blank := startNode(t, log); blank.Plan().Version != version || !sameSets(c, blank) {
		t.Errorf("the blank node has version %d, want %d with the same sets", blank.Plan().Version, version)
	}
}

func TestLearning(t *testing.T) {
	log, ctx := openLog(t), t.Context()
	c, other := startNode(t, log), startNode(t, log)
	declared, recurring, once := sum(1), sum(2), sum(3)
	must(c.Put(ctx, "set", []plan.Query{declared}))

	refreshUntil := func(what string, ok func() bool) {
		eventually(t, what, func() bool {
			c.Saw("declared", declared, true)
			c.Saw("recurring", recurring, true)
			return ok()
		})
	}
	c.Saw("once", once, true)
	refreshUntil("the other node has the recurring query", func() bool { return other.Plan().Covers(recurring) })
	other.mu.Lock()
	if len(other.state.Learned) != 1 {
		t.Errorf("learned %v", other.state.Learned)
	}
	other.mu.Unlock()

	deleted := must(other.Delete(ctx, "set"))
	refreshUntil("the deleted set's query is learned", func() bool {
		p := c.Plan()
		return p.Version >= deleted && p.Covers(declared)
	})
}

func TestALearnedQueryThatPanicsIsDropped(t *testing.T) {
	c, q := startNode(t, openLog(t)), sum(1)
	eventually(t, "it is learned", func() bool {
		c.Saw("key", q, true)
		return c.Plan().Covers(q)
	})
	c.Blame(q.Expr)
	must(0, c.audit(t.Context()))
	eventually(t, "it is dropped", func() bool { return c.WhyDropped("key") != "" && !c.Plan().Covers(q) })
}

// A slowLog keeps its reader behind.
type slowLog struct{ *shardlog.Log }

func (l slowLog) Read(ctx context.Context, stream string, from uint64) ([]shardlog.Entry, error) {
	time.Sleep(30 * time.Millisecond)
	return l.Log.Read(ctx, stream, from)
}

func TestAConfirmedNodeHasWhatAnotherHasAcknowledged(t *testing.T) {
	log := openLog(t)
	c, slow := startNode(t, log), startNode(t, slowLog{log})
	for i := range 5 {
		version := must(c.Put(t.Context(), "set", []plan.Query{sum(i)}))
		eventually(t, "it is confirmed", func() bool { return slow.Confirm(t.Context()) == nil })
		if slow.Plan().Version < version || !sameSets(c, slow) {
			t.Fatalf("it has version %d, after %d was acknowledged", slow.Plan().Version, version)
		}
	}
}

func TestALargePlanTakesInLearnedQueriesInAQuietStream(t *testing.T) {
	c := startNode(t, openLog(t))
	queries := make([]plan.Query, 3*upkeepEvery/2/restPerQuery)
	for i := range queries {
		queries[i] = sum(i)
	}
	must(c.Put(t.Context(), "set", queries))
	for i := range 3 {
		must(c.append(t.Context(), add(keyID(i), sum(-1-i))))
	}
	eventually(t, "the plan has the last of them", func() bool { return c.Plan().Covers(sum(-3)) })
}

// A client gives up on an edit just after its server has looked for it, and makes the next through another.
func TestAnEditThatWasGivenUpDoesNotUndoTheNext(t *testing.T) {
	log := openLog(t)
	slow, other := startNode(t, log), startNode(t, log)
	f := func(set string, ctx context.Context, seen bool) error {
		gone := false
		ctx = access.Awaited(ctx, func() bool {
			if gone {
				return !seen
			}
			must(other.Put(t.Context(), set, []plan.Query{sum(2)}))
			gone = true
			return true
		})
		_, err := slow.Put(ctx, set, []plan.Query{sum(1)})
		if got := slow.Sets()[set]; !slices.Equal(got, []plan.Query{sum(2)}) {
			return fmt.Errorf("the set has %v, and the error is %v", got, err)
		}
		return nil
	}
	if err := f("a", t.Context(), true); err != nil {
		t.Error(err)
	}
	if err := f("b", access.WithBasis(t.Context(), other.Basis()), false); err != nil {
		t.Errorf("with a basis, and a hang-up that is not seen: %v", err)
	}
	// Without a basis, the server gets just what it would from a client that still waits, and is owed its change.
	if f("c", t.Context(), false) == nil {
		t.Error("the edit of a client that seems to wait is not made")
	}
	if _, err := slow.Put(access.WithBasis(t.Context(), slow.Basis()), "b", []plan.Query{sum(3)}); err != nil {
		t.Errorf("with a current basis: %v", err)
	}
}

func TestAPlanIsBuiltOnceForTheProposalsOfAllServers(t *testing.T) {
	c := startNode(t, openLog(t))
	queries := make([]plan.Query, 2*smallPlan)
	for i := range queries {
		queries[i] = sum(i)
	}
	must(c.Put(t.Context(), "set", queries))
	began, plans := time.Now(), map[*plan.Plan]bool{}
	for i := range 24 {
		must(c.append(t.Context(), add(keyID(i), sum(-1-i))))
		eventually(t, "it is applied", func() bool { return c.Confirm(t.Context()) == nil })
		plans[c.Plan()] = true
	}
	if took := time.Since(began); len(plans) > 2+int(took/upkeepEvery) {
		t.Errorf("there were %d plans in %s", len(plans), took)
	}
}
