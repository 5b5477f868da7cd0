package uplink

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// deniedFor outlasts the wait between two tries of a stream that is being refused.
const deniedFor = 15 * time.Second

// An authFailure is the cluster's last refusal of this collector's credentials.
type authFailure struct {
	why string
	at  time.Time
	// whole means that the token is no good at all, which holds until a request succeeds. Otherwise it is not
	// good for some producer, and other requests succeed meanwhile.
	whole bool
}

// Denied says why the cluster is refusing this collector's samples, if it is. An outage is no refusal.
func (u *Uplink) Denied() error {
	if d := u.authFailure.Load(); d != nil && (d.whole || time.Since(d.at) < deniedFor) {
		return errors.New(d.why)
	}
	if u.serversAreTooOld() {
		return fmt.Errorf("it writes format %d, and the cluster is in %d; upgrade the servers first", format.OldestLive, u.clusterFormat.Load())
	}
	return nil
}

func (u *Uplink) hearStatus(status int, reply []byte) {
	if status == http.StatusUnauthorized || status == http.StatusForbidden {
		failure := struct{ Error string }{http.StatusText(status)}
		_ = json.Unmarshal(reply, &failure) // The status will do.
		u.authFailure.Store(&authFailure{failure.Error, time.Now(), status == http.StatusUnauthorized})
	} else if d := u.authFailure.Load(); d != nil && d.whole && status == http.StatusOK {
		u.authFailure.CompareAndSwap(d, nil)
	}
}

// hearVerdicts notices a stream that may not open, in a request that also had permitted batches.
func (u *Uplink) hearVerdicts(encoded [][]byte, verdicts []batch.Verdict) {
	for i, v := range verdicts {
		if v.Outcome != batch.Invalid {
			continue
		}
		if h, err := batch.HeaderOf(encoded[i]); err == nil && h.Kind == batch.Open {
			u.authFailure.Store(&authFailure{why: v.Detail, at: time.Now()})
		}
	}
}

func (u *Uplink) serversAreTooOld() bool {
	theirs := u.clusterFormat.Load()
	return theirs != 0 && theirs < format.OldestLive
}
