package dispatch

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"vouch/internal/server/api/call"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/readstream"
	"vouch/internal/wire/refusal"
)

// ForwardedHeader marks a request that has had its one hop.
const ForwardedHeader = "Vouch-Forwarded"

// A Peer is another server of the cluster.
type Peer struct {
	URL string
	// Alive ends when the peer stops responding, which frees the requests that wait for it.
	Alive context.Context
}

func newPeerTransport() *http.Transport {
	return &http.Transport{
		DialContext:         (&net.Dialer{Timeout: time.Second}).DialContext,
		MaxIdleConnsPerHost: 256,
		MaxConnsPerHost:     1024,
		IdleConnTimeout:     30 * time.Second,
		DisableCompression:  true,
	}
}

func (d *Dispatcher) peersFor(c *call.Call) []Peer {
	if c.R.Header.Get(ForwardedHeader) != "" {
		return nil
	}
	return d.Node.Peers()
}

// Forward has a ready peer serve the call. If it returns false, nothing has been sent to the client.
func (d *Dispatcher) Forward(ctx context.Context, c *call.Call) bool {
	peers := d.peersFor(c)
	return len(peers) > 0 && d.forwardTo(ctx, c, peers[0], false)
}

// ForwardForTeam is Forward for a call whose team this server cannot look up. The peer keeps it to the team of that name.
func (d *Dispatcher) ForwardForTeam(c *call.Call, name string, isChange bool) bool {
	ctx, timeout := c.R.Context(), d.Timeout
	if isChange {
		var err error
		if ctx, err = c.BeginChange(); err != nil {
			return false
		}
		timeout = ChangeTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	c.R.Header.Set(apiv1.TeamHeader, name)
	return name != "" && d.Forward(ctx, c)
}

// ForwardOldCut looks for a peer that keeps a cut from before this server joined or restarted.
func (d *Dispatcher) ForwardOldCut(ctx context.Context, c *call.Call) bool {
	c.PeersLacking = 0
	return slices.ContainsFunc(d.peersFor(c), func(peer Peer) bool { return d.forwardTo(ctx, c, peer, true) })
}

// PeersMayHaveIt follows a search for a cut or for summaries. It reports whether there were peers to ask, and none was reached.
func (d *Dispatcher) PeersMayHaveIt(c *call.Call) bool {
	return c.PeersLacking == 0 && d.SomePeerMayHaveIt(c)
}

// SomePeerMayHaveIt is true even if only one was not reached.
func (d *Dispatcher) SomePeerMayHaveIt(c *call.Call) bool {
	return c.R.Header.Get(ForwardedHeader) == "" && c.PeersLacking < len(d.Node.Status().Servers)-1
}

func (d *Dispatcher) forwardTo(ctx context.Context, c *call.Call, peer Peer, needsCut bool) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(peer.Alive, cancel)()

	req, err := http.NewRequestWithContext(ctx, c.R.Method, peer.URL+c.R.URL.RequestURI(), bytes.NewReader(c.Body))
	if err != nil {
		return false
	}
	req.Header.Set(ForwardedHeader, "1")
	if t := c.Team(); t != nil { // The peer sees only this server's certificate.
		req.Header.Set(apiv1.TeamHeader, t.Name)
	} else if name := c.R.Header.Get(apiv1.TeamHeader); name != "" {
		req.Header.Set(apiv1.TeamHeader, name)
	}
	req.Header.Set(apiv1.AddressHeader, c.R.RemoteAddr)
	for _, name := range []string{"Accept", "Content-Type", batch.ReplicaLabelHeader, apiv1.AddressHeader, apiv1.AgentHeader, apiv1.DashboardHeader, apiv1.AlertHeader} {
		if value, ok := c.R.Header[name]; ok {
			req.Header[name] = value
		}
	}
	req.Header["Idempotency-Key"] = nil // Not sent; lets net/http replace a connection that closed while idle.
	resp, err := d.peers.RoundTrip(req)
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	if readstream.Is(resp) {
		return d.relay(c, resp)
	}
	// The reply is read whole first, so that a peer that dies midway leaves the call to us.
	body := bytes.NewBuffer(make([]byte, 0, min(resp.ContentLength, call.MaxPooled)+bytes.MinRead))
	if _, err := io.Copy(body, resp.Body); err != nil {
		return false
	}
	if needsCut && resp.StatusCode != http.StatusOK && bytes.Contains(body.Bytes(), []byte(`"refused":"`+refusal.CutExpired+`"`)) {
		c.PeersLacking++
		return false
	}
	// Each server takes up a plan in its own time. Ours may have said that the query is planned, and a peer must not unsay that.
	if !needsCut && resp.StatusCode == http.StatusServiceUnavailable && resp.Header.Get(apiv1.RefusedHeader) == string(refusal.Unplanned) {
		c.PeersLacking++
		return false
	}
	for _, name := range []string{"Retry-After", apiv1.RefusedHeader, apiv1.CertificateHeader} {
		if value, ok := resp.Header[name]; ok {
			c.W.Header()[name] = value
		}
	}
	if encoding, ok := resp.Header["Content-Encoding"]; ok { // Remote read has its own.
		c.W.Header()["Content-Encoding"] = encoding
		c.R.Header.Del("Accept-Encoding")
	}
	d.forwarded.Inc()
	c.Send(resp.StatusCode, resp.Header["Content-Type"], body.Bytes())
	return true
}

// relay passes on a streamed reply, which is too large to read whole first.
func (d *Dispatcher) relay(c *call.Call, resp *http.Response) bool {
	if !readstream.CanBreak(c.R) {
		return false
	}
	c.WorkDone()
	for _, name := range []string{"Content-Type", apiv1.CertificateHeader} {
		c.W.Header()[name] = resp.Header[name]
	}
	d.forwarded.Inc()
	readstream.Relay(c.W, resp.Body)
	return true
}
