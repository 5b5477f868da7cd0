package uplink

import (
	"context"
	"net/url"
	"sync"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/holdup"
)

const holdUpsEvery = time.Second

// HeldUp tells the cluster that it is keeping a sender waiting.
func (u *Uplink) HeldUp(sender holdup.Sender) {
	u.holdUps.Note(sender)
	pause.Nudge(u.heldUp)
}

// turnedAway tells the cluster whose batches found no room here. It would otherwise hold the silence against their producers.
func (u *Uplink) turnedAway(encoded [][]byte, awaited bool) {
	var b batch.Batch
	for _, e := range encoded {
		if b.Decode(e) != nil {
			continue
		}
		if b.Origin != 0 { // The rest are of the same push.
			u.HeldUp(holdup.Sender{Origin: b.Origin, Awaited: awaited})
			return
		}
		u.HeldUp(holdup.Sender{Producer: holdup.HashOf(b.Producer), Awaited: awaited})
	}
}

// reportHoldUps tells every server, since a gateway whose senders are all stuck has no batches for most of them.
func (u *Uplink) reportHoldUps(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for {
		list := u.holdUps.List()
		if list == "" {
			select {
			case <-u.heldUp:
				continue
			case <-ctx.Done():
				return
			}
		}
		u.tellAll(ctx, &calls, holdup.Path, list, func([]byte) {})
		if !pause.For(ctx, holdUpsEvery) {
			return
		}
	}
}

// Serves notes that a sender has pushed to this gateway.
func (u *Uplink) Serves(origin, witness uint32) {
	u.served.Note(holdup.Sender{Origin: origin, StuckAt: witness})
}

// ReportServed tells every server whose pushes this gateway takes, until ctx ends.
func (u *Uplink) ReportServed(ctx context.Context, gateway string) {
	var calls sync.WaitGroup
	defer calls.Wait()
	path := holdup.Path + "?" + url.Values{holdup.GatewayParam: {gateway}}.Encode()
	for pause.For(ctx, holdUpsEvery) {
		u.tellAll(ctx, &calls, path, u.served.List(), u.hearOfGateways)
	}
}

func (u *Uplink) hearOfGateways(reply []byte) {
	now := time.Now()
	if string(reply) == holdup.AllHeard {
		u.allHeard.Store(&now)
	} else {
		u.oneSilent.Store(&now)
	}
}

// LetGo reports whether a sender's connection may be ended, and if so notes that it is. Its next could reach any gateway, so all must be well.
func (u *Uplink) LetGo(origin uint32) bool {
	isRecent := func(at *time.Time) bool { return at != nil && time.Since(*at) < 2*holdUpsEvery }
	return isRecent(u.allHeard.Load()) && !isRecent(u.oneSilent.Load()) && u.served.NoteLeft(origin)
}

func (u *Uplink) tellAll(ctx context.Context, calls *sync.WaitGroup, path string, list holdup.List, hear func(reply []byte)) {
	for _, s := range u.first.servers.fromOwn() {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, 3*holdUpsEvery)
			defer cancel()
			if reply, err := u.first.call(ctx, s, path, []byte(list)); err == nil { // Else it is told again in a moment.
				hear(reply)
			}
		})
	}
}
