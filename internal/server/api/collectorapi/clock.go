package collectorapi

import (
	"cmp"
	"net"
	"strconv"
	"strings"
	"time"

	"vouch/internal/server/api/call"
	"vouch/internal/wire/access"
	"vouch/internal/wire/batch"
)

// tellTime gives a collector the cluster's time, if this server is sure of it.
func (a *handler) tellTime(c *call.Call) {
	if now, sure := a.Clock.Tell(); sure {
		c.W.Header()[batch.TimeHeader] = []string{strconv.FormatInt(now, 10)}
		c.W.Header()[batch.TellerHeader] = []string{a.Clock.Teller().String()}
	}
}

// hearWitness takes a collector's word on the time. A host's token has one voice, however many names it gives.
func (a *handler) hearWitness(c *call.Call) {
	name, text, _ := strings.Cut(c.R.Header.Get(batch.WitnessHeader), " ")
	address, _, _ := net.SplitHostPort(c.R.RemoteAddr)
	if name == "" { // It is of version 0.2, and cannot tell.
		name = address
		text = "0"
	}
	if now, err := strconv.ParseInt(text, 10, 64); err == nil {
		a.Clock.HearWitness(cmp.Or(access.GrantOf(c.R.Context()).Producer, strings.Clone(batch.Shorten(name, maxHostName))), address, now)
	}
}

// maxHostName keeps the names of all hosts with wrong clocks well within what peers read of this server's directory.
const maxHostName = 256

// noteSkew hears that a collector's wall clock is wrong, and names its host by the first producer that it
// has sent for. A gateway dates nothing, so its clock does not matter.
func (a *handler) noteSkew(c *call.Call, encoded [][]byte, verdicts []batch.Verdict) {
	text := c.R.Header.Get(batch.SkewHeader)
	if text == "" || len(encoded) == 0 || verdicts[0].Outcome != batch.Saved {
		return
	}
	skew, _ := time.ParseDuration(text) // Zero is no fault.
	if h, err := batch.HeaderOf(encoded[0]); err == nil && h.Kind != batch.Push {
		a.Clock.NoteHost(batch.Shorten(h.Producer, maxHostName), skew)
	}
}
