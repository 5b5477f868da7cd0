package rawstore

import (
	"testing"
	"testing/synctest"
	"time"
)

// A slowFile takes as many milliseconds for a read as its offset says.
type slowFile struct{}

func (slowFile) ReadAt(p []byte, offset int64) (int, error) {
	time.Sleep(time.Duration(offset) * time.Millisecond)
	return len(p), nil
}

func TestOneReadThatHangsIsToldFromManyThatAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w ReadWatch
		file := w.over(slowFile{})
		const slow, hangBegins, hangEnds = 4900, 30_000, 60_000
		for ms := 0; ms < 90_000; ms += 100 {
			go file.ReadAt(nil, slow)
			if ms == hangBegins {
				go file.ReadAt(nil, hangEnds-hangBegins)
			}
			synctest.Wait()
			may, must := hangBegins+5000 <= ms && ms < hangEnds, hangBegins+10_000 <= ms && ms < hangEnds
			if got := w.Hanging(); got && !may || !got && must {
				t.Errorf("at %d ms, hanging is %t", ms, got)
			}
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(slow * time.Millisecond)
	})
}
