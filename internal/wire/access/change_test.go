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
