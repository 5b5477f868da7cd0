package turns

import (
	"os"
	"runtime"
	"sync"
	"syscall"
)

// After runtime.Gosched, a core takes any goroutine that can run, even that same one, before it looks at the network. So while tasks fill all
// cores, a message waits for the runtime's own look, which comes every 10 ms. A task therefore stands back by waiting for a message of
// its own. The core that finds that one finds all the others too. See journal/decisions/queries/standing-back.md.

// An echo is a pipe on which a goroutine writes to itself. The garbage collector closes it.
type echo struct {
	in     syscall.RawConn
	out    *os.File
	sent   bool
	letter [1]byte
	poll   func(fd uintptr) bool // bound only once
}

var echoes sync.Pool

func newEcho() (*echo, error) {
	in, out, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	e := &echo{out: out}
	e.poll = e.sendOrTake
	e.in, err = in.SyscallConn()
	return e, err
}

// sendOrTake reports whether the wait is over.
func (e *echo) sendOrTake(fd uintptr) bool {
	if e.sent = !e.sent; e.sent {
		_, err := e.out.Write(e.letter[:])
		return err != nil
	}
	_, _ = syscall.Read(int(fd), e.letter[:]) // The byte has been written, so this cannot fail or wait.
	return true
}

// standBack lets whatever can run do so, and whatever has had a message.
func standBack() {
	e, isKept := echoes.Get().(*echo)
	var err error
	if !isKept {
		e, err = newEcho()
	}
	if err != nil || e.in.Read(e.poll) != nil || e.sent { // The process may be out of descriptors.
		runtime.Gosched()
		return
	}
	echoes.Put(e)
}
