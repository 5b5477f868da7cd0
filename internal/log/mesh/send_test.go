package mesh

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// A tally is a connection that counts the bytes of each write.
type tally struct {
	net.Conn
	writes chan int
}

func (tally) SetWriteDeadline(time.Time) error { return nil }

func (c tally) Write(p []byte) (int, error) {
	if len(p) > 0 {
		c.writes <- len(p)
	}
	return len(p), nil
}

func TestRoutineFramesShareAWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		conn := tally{writes: make(chan int, 10)}
		l := newListener(conn)
		m := &Mesh{listeners: map[string]*listener{"b": l}}
		m.flusher = time.AfterFunc(time.Hour, m.flush)
		go l.write(ctx)

		want := func(after time.Duration, classes ...Class) {
			t.Helper()
			began := time.Now()
			for _, class := range classes {
				m.Send("b", class, func(dst []byte) []byte { return append(dst, 1) })
				synctest.Wait()
			}
			const frameBytes = 5
			if frames := <-conn.writes / frameBytes; frames != len(classes) || time.Since(began) != after {
				t.Errorf("of the frames %v, %d left after %v; want all after %v", classes, frames, time.Since(began), after)
			}
		}
		want(linger, Routine, Routine, Routine)
		want(linger, Routine)
		want(0, Routine, Urgent)
		want(linger, Spare, Routine)
		want(trailFor, Trailing, Trailing)
		want(0, Trailing, Bulky)
		time.AfterFunc(linger, m.Hurry)
		want(linger, Trailing)

		m.Send("b", Spare, func(dst []byte) []byte { return dst })
		m.Send("c", Routine, nil)
		time.Sleep(time.Minute)
		if len(conn.writes) > 0 {
			t.Error("a spare frame has had a write to itself")
		}
	})
}
