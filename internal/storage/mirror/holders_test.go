package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/plan"
	"vouch/internal/sched/meter"
	"vouch/internal/sched/share"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
)

func (f *fleet) readHeld(ctx context.Context, h *Holders, expr string, isNew bool) (slabs.ReadResponse, error) {
	req := slabs.ReadRequest{Grid: f.requests[0].Grid, MayDefer: batch.Forever}
	req.View, req.Hold = slabs.HoldOf(plan.Build(1, []plan.Query{{Expr: expr}}, "instance", nil).Entries[0])
	req.Hold.IsNew, req.Hold.Follow = isNew, true
	x := make([]slabs.ReadResponse, 1)
	x[0].Reset()
	err := h.Read(ctx, f.places, []slabs.ReadRequest{req}, x)
	if err == nil && !x[0].Whole() {
		err = fmt.Errorf("it is not whole: %s", x[0].OverBudget)
	}
	return x[0], err
}

const wide = `sum by (pod) (wide)`

// widen gives the first shard groups of which an answer is larger than FreeReply.
func (f *fleet) widen(t testing.TB) {
	b := batch.Batch{Producer: "host", Kind: batch.Push}
	for i := range 500 {
		b.Samples.Add(labels.FromStrings("__name__", "wide", "instance", "host", "pod", fmt.Sprint(strings.Repeat("p", 1000), i)), []promql.FPoint{{T: now, F: 1}}, nil)
	}
	f.shards[0].Begin(2, now)
	_, _, err := f.shards[0].Admit(&b)
	if err = errors.Join(err, f.shards[0].Publish()); err != nil {
		t.Fatal(err)
	}
	f.places[0].Position = 2
}

func (f *fleet) here() *Holders {
	return &Holders{Writers: func(int) []string { return []string{"self"} }, Self: "self",
		Open: func(context.Context) func(shard.Place) *shard.Shard { return f.owner().Open }}
}

func TestReadersOnAWritersServerShareItsBlocks(t *testing.T) {
	f := newFleet(t)
	f.widen(t)
	h := f.here()
	first, err1 := f.readHeld(t.Context(), h, wide, true)
	second, err2 := f.readHeld(t.Context(), h, wide, true)
	if err := errors.Join(err1, err2); err != nil {
		t.Fatal(err)
	} else if &first.Blocks[0].Data[0] != &second.Blocks[0].Data[0] {
		t.Error("each has a copy")
	}
}

func TestLargeAnswersWaitForRoomAndAreChargedToTheirReaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, room := newFleet(t), share.NewLine(3<<20)
		f.widen(t)
		var mu sync.Mutex
		var sending, most int64
		send := func(bytes int) {
			mu.Lock()
			defer mu.Unlock()
			sending += int64(bytes)
			most = max(most, sending)
		}
		h := &Holders{Writers: func(int) []string { return []string{"a"} }, Exchange: func(ctx context.Context, _ string, request []byte) ([]byte, error) {
			owner := f.owner()
			owner.Room = room
			defer owner.Release()
			reply, err := owner.ReplyOnceBuilt(ctx, nil, request)
			send(len(reply))
			time.Sleep(10 * time.Millisecond)
			send(-len(reply))
			return reply, err
		}}
		var readers sync.WaitGroup
		for range 20 {
			readers.Go(func() {
				ctx := &meter.Context{Context: t.Context()}
				if x, err := f.readHeld(ctx, h, wide, true); err != nil {
					t.Error(err)
				} else if bytes := int64(len(x.Blocks[0].Data)); bytes < FreeReply || ctx.Meter.Held() < bytes {
					t.Errorf("an answer of %d bytes is charged as %d", bytes, ctx.Meter.Held())
				}
			})
		}
		readers.Wait()
		if most > room.Bytes() {
			t.Errorf("replies of %d bytes were under way at once", most)
		}
	})
}

func TestASlowWriterIsWaitedForAndAloneFollowsItsView(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		var mu sync.Mutex
		var following []string
		h := &Holders{Writers: func(int) []string { return []string{"a", "b", "c"} }, Exchange: func(ctx context.Context, server string, request []byte) ([]byte, error) {
			if questions, _ := f.owner().decodeRequest(request); len(questions) > 0 && !questions[0].prompt {
				mu.Lock()
				if questions[0].requests[0].Hold.Follow {
					following = append(following, server)
				}
				mu.Unlock()
				select {
				case <-time.After(40 * time.Second):
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			}
			return f.owner().ReplyOnceBuilt(ctx, nil, request)
		}}
		if _, err := f.readHeld(t.Context(), h, `sum(m)`, false); err != nil || !slices.Equal(following, []string{"a"}) {
			t.Errorf("%q follow the view: %v", following, err)
		}
	})
}

func TestAWriterThatGetsNoPacketsIsPassedOverUntilItIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		var isBack atomic.Bool
		var last atomic.Value
		h := &Holders{Writers: func(int) []string { return []string{"blocked", "well"} }, Exchange: func(ctx context.Context, server string, request []byte) ([]byte, error) {
			if server == "blocked" && !isBack.Load() {
				<-ctx.Done()
				return nil, ctx.Err()
			} else if len(request) > 1 {
				last.Store(server)
			}
			return f.owner().ReplyOnceBuilt(ctx, nil, request)
		}}
		refresh := func() time.Duration {
			defer time.Sleep(15 * time.Second)
			began := time.Now()
			if _, err := f.readHeld(t.Context(), h, `sum(m)`, false); err != nil {
				t.Fatal(err)
			}
			return time.Since(began)
		}
		refresh()
		if took := refresh(); took > 100*time.Millisecond {
			t.Errorf("the second refresh takes %v", took)
		}
		isBack.Store(true)
		refresh()
		refresh()
		if last.Load() != "blocked" {
			t.Error("the writer is not asked again")
		}
	})
}

func TestAWritersWorkEndsWithItsLastReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, ended := newFleet(t), make(chan time.Time, 1)
		h := &Holders{Writers: func(int) []string { return []string{"a"} }, Exchange: func(ctx context.Context, _ string, request []byte) ([]byte, error) {
			if len(request) > 1 {
				<-ctx.Done()
				ended <- time.Now()
			}
			return nil, ctx.Err()
		}}
		began := time.Now()
		for _, patience := range []time.Duration{time.Second, 5 * time.Second} {
			go func() {
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				_, _ = f.readHeld(ctx, h, `sum(m)`, true)
			}()
		}
		if took := (<-ended).Sub(began); took != 5*time.Second+abandonAfter {
			t.Errorf("it ends after %v", took)
		}
		synctest.Wait()
	})
}

func TestAPanicInAMendFailsOnlyItsRead(t *testing.T) {
	f := newFleet(t)
	h, b := f.here(), batch.Batch{Producer: "host", Kind: batch.Push}
	if _, err := f.readHeld(t.Context(), h, `sum(m)`, true); err != nil {
		t.Fatal(err)
	}
	for i := range 2000 {
		b.Samples.Add(labels.FromStrings("__name__", "m", "instance", "host", "n", fmt.Sprint(i)), []promql.FPoint{{T: now - 1000, F: 1}}, nil)
	}
	f.shards[0].Begin(2, now)
	_, _, err := f.shards[0].Admit(&b)
	if err = errors.Join(err, f.shards[0].Publish()); err != nil {
		t.Fatal(err)
	}
	f.places[0].Position = 2
	f.shards[0].Summaries().Stopwatch = func() time.Duration { panic("seeded") }
	if x, _ := f.readHeld(t.Context(), h, `sum(m)`, true); !x.Dropped || !strings.Contains(x.OverBudget, "seeded") {
		t.Errorf("got %+v", x)
	}
}
