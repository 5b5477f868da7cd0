package access

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestAChangeIsRefusedIfItsCloseFollowsARoundTripLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 40 * time.Millisecond
		for closed, want := range map[time.Duration]error{0: ErrAbandoned, roundTrip: ErrAbandoned, time.Hour: nil} {
			began := time.Now()
			err := checkSender(func() sender { return sender{open: time.Since(began) < closed, roundTrip: roundTrip} })
			if !errors.Is(err, want) {
				t.Errorf("with a close after %v, the error is %v", closed, err)
			}
		}
	})
}

func TestAChangeIsRefusedIfItsNodeIsPausedWhileItWaitsForTheClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := func(first, second time.Duration, want error) {
			t.Helper()
			silent := first
			err := checkSender(func() (s sender) {
				s, silent = sender{open: true, silent: silent, roundTrip: time.Second}, second
				return s
			})
			if !errors.Is(err, want) {
				t.Errorf("after %v and then %v of silence, the error is %v", first, second, err)
			}
		}
		f(0, time.Minute, errUnread)
		f(time.Minute, time.Minute, errUnread)
		f(longestUnread, longestUnread+longestWait, nil)
	})
}
