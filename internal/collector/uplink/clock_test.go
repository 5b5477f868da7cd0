package uplink

import (
	"context"
	"log/slog"
	"net/http"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/clock"
	"vouch/internal/wire/batch"
)

// told is what a server says of the time.
type told struct {
	ahead         time.Duration // of the collector's wall clock
	alone, unsure bool
}

func (t *told) tell(reply http.Header, server string) (wall int64) {
	now := time.Now().Add(t.ahead).UnixMilli()
	if !t.unsure {
		reply.Set(batch.TimeHeader, strconv.FormatInt(now, 10))
		reply.Set(batch.TellerHeader, clock.Teller{ID: uint32(server[0]), Servers: 3, Alone: t.alone}.String())
	}
	return now
}

// The collector knows only of a at first.
func TestACollectorAsksOtherServersBeforeItGivesUpItsOwnTime(t *testing.T) {
	const never, paused = time.Minute, -15 * time.Second
	down := condition{status: http.StatusServiceUnavailable}
	tells := func(t told) condition { return condition{clock: &t} }
	for name, c := range map[string]struct {
		a, others     condition
		ahead, within time.Duration
	}{
		"all agree":                        {tells(told{}), down, 0, 0},
		"a was paused":                     {tells(told{ahead: paused}), tells(told{}), 0, 0},
		"a was paused, and is cut off":     {tells(told{ahead: paused, alone: true}), down, 0, never},
		"a was suspended, and says so":     {tells(told{unsure: true}), tells(told{ahead: time.Hour}), time.Hour, 0},
		"the host is wrong":                {tells(told{ahead: -time.Hour}), tells(told{ahead: -time.Hour}), -time.Hour, 0},
		"the host is wrong, and a too":     {tells(told{ahead: time.Hour + paused}), tells(told{ahead: time.Hour}), time.Hour, 0},
		"the host is wrong, and reaches a": {tells(told{ahead: -time.Hour}), down, -time.Hour, 20 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			n := &network{conditions: map[string]condition{"a": c.a, "b": c.others, "c": c.others}}
			u, err := New([]string{"http://a"}, &http.Client{Transport: n}, slog.New(slog.DiscardHandler))
			if err != nil {
				t.Fatal(err)
			}
			var wg sync.WaitGroup
			defer wg.Wait()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			wg.Go(func() { u.Run(ctx) })
			time.Sleep(c.within)
			synctest.Wait()
			if connected, ahead := u.ProducerLabel() != "", -u.Clock().Skew().Round(time.Second); connected != (c.within != never) || ahead != c.ahead {
				t.Errorf("%s: it has moved its time by %s, and is connected: %v", name, ahead, connected)
			}
		})
	}
}
