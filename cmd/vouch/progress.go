package main

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/cli/render"
	"vouch/internal/sched/pause"
)

const progressEvery = 2 * time.Second

// A progress tells a person, on standard error, how far work on some pieces has come. It counts what is written to it.
type progress struct {
	done, bytes atomic.Int64
	say         func(format string, args ...any)
	stop        func()
}

func startProgress(cmd *cobra.Command, verb string, pieces int) *progress {
	return startTelling(cmd, func(p *progress) {
		p.say("%s %d of %d pieces, %s.", verb, p.done.Load(), pieces, render.Bytes(p.bytes.Load()))
	})
}

func startTelling(cmd *cobra.Command, tell func(*progress)) *progress {
	ctx, cancel := context.WithCancel(cmd.Context())
	var telling sync.WaitGroup
	p := &progress{
		say:  func(format string, args ...any) { cmd.PrintErrf(format+"\n", args...) },
		stop: func() { cancel(); telling.Wait() },
	}
	telling.Go(func() {
		for pause.For(ctx, progressEvery) {
			tell(p)
		}
	})
	return p
}

func (p *progress) Write(b []byte) (int, error) {
	p.bytes.Add(int64(len(b)))
	return len(b), nil
}
