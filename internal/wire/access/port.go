package access

import (
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// maxRemembered bounds the tokens whose signatures a port need not check again.
const maxRemembered = 200_000

// A Port is how a process is reached. With a certificate it speaks TLS and checks every request.
// Without one it keeps out only web pages, and so stays on loopback unless it is Open.
type Port struct {
	Credentials *Credentials
	Open        bool
	HTTP2       bool     // it also speaks that, as gRPC needs
	Hosts       []string // further names that it answers to without TLS; a leading * stands for anything
	// ConnectionBytes is the memory for open connections. If it is zero, only the limit on open files bounds them.
	ConnectionBytes int64

	origins []string // see AllowOrigin
}

// Secure reports whether the port speaks TLS, without which nobody can show it a token.
func (p Port) Secure() bool { return p.Credentials != nil && p.Credentials.latest.Load().cert != nil }

// Check refuses an address at which strangers could do as they like.
func (p Port) Check(addr string) error {
	if p.Secure() || p.Open {
		return nil
	}
	resolved, err := net.ResolveTCPAddr("tcp", addr)
	if err != nil {
		return err
	}
	if !resolved.IP.IsLoopback() {
		return fmt.Errorf("anyone who can reach %s could use it; give --credentials with a certificate (see `vouch certs`), "+
			"listen on 127.0.0.1, or say --open if the network is trusted", addr)
	}
	return nil
}

// Listen opens the port, if Check allows it.
func (p Port) Listen(addr string) (net.Listener, error) {
	if err := p.Check(addr); err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, err
	}
	return p.withTLS(newConnections(listener.(*net.TCPListener), p.ConnectionBytes)), nil
}

func (p Port) withTLS(listener net.Listener) net.Listener {
	if !p.Secure() {
		return listener
	}
	settings := &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: p.Credentials.certificate, Time: p.Credentials.now}
	if p.HTTP2 {
		settings.NextProtos = []string{"h2", "http/1.1"}
	}
	if p.Credentials.isMember() {
		settings.ClientAuth = tls.VerifyClientCertIfGiven
		settings.ClientCAs = p.Credentials.roots
	}
	return tls.NewListener(listener, settings)
}

// Guard lets a request through to next, its body still unread, if its sender has the role that it
// needs. Otherwise refuse replies with a status and a reason. Only a sender with credentials has a body.
func (p Port) Guard(next http.Handler, needs func(*http.Request) Role, refuse func(http.ResponseWriter, *http.Request, int, error)) http.Handler {
	identify := p.identifier()
	var servedHeads atomic.Int64
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if bytes := unusualBytes(r); bytes > 0 {
			defer servedHeads.Add(-bytes)
			if servedHeads.Add(bytes) > maxServedHeads {
				w.Header().Set("Retry-After", "1")
				refuse(w, withoutBody(w, r), http.StatusTooManyRequests, errLargeHeads)
				return
			}
		}
		grant, err := identify(r)
		need := needs(r)
		administers := need == Admin || need == Member || p.Secure() && grant.Has(Admin)
		holder := grant
		if !p.Secure() { // All senders have the same grant.
			holder = Grant{Role: Member}
		}
		conn, _ := r.Context().Value(connectionKey{}).(*connection)
		known := err == nil && grant.Has(need) && conn.recognize(holder, administers)
		if !known && conn.inTheWay() {
			w.Header().Set("Connection", "close")
		}
		narrowed, tenantErr := forTenant(r, grant, need)
		switch {
		case errors.Is(err, errTimeUnknown) && need != Anyone:
			w.Header().Set("Retry-After", "1")
			refuse(w, withoutBody(w, r), http.StatusServiceUnavailable, err)
		case err != nil && need != Anyone:
			w.Header()["Www-Authenticate"] = challenges(r)
			refuse(w, withoutBody(w, r), http.StatusUnauthorized, err)
		case !grant.Has(need):
			refuse(w, withoutBody(w, r), http.StatusForbidden, fmt.Errorf("this is a %s token, and the request needs %s", grant.Role, credentialFor[need]))
		case tenantErr != nil:
			refuse(w, withoutBody(w, r), tenantStatus(need), tenantErr)
		case known:
			next.ServeHTTP(w, WithGrant(r, narrowed))
		case need == Anyone:
			next.ServeHTTP(w, WithGrant(withoutBody(w, r), grant))
		default:
			w.Header().Set("Retry-After", "1")
			refuse(w, withoutBody(w, r), http.StatusTooManyRequests, errCrowded)
		}
	})
}

// ErrExpired is wrapped by the refusal of a token that has only run out.
var ErrExpired = errors.New("expired")

var errCrowded = errors.New("all of this node's connections are busy; retry shortly, or ask another")

func (p Port) identifier() func(*http.Request) (Grant, error) {
	if p.Secure() {
		return (&verifier{Credentials: p.Credentials, known: map[[sha256.Size]byte]claims{}}).identify
	}
	everyone := Grant{Role: Member}
	if p.Credentials != nil {
		everyone = p.Credentials.Grant() // Local senders act as the holder.
	}
	return func(*http.Request) (Grant, error) { return everyone, nil }
}

// withoutBody keeps a request from taking room for its body. net/http discards a short one before it
// replies, and is given a moment for that.
func withoutBody(w http.ResponseWriter, r *http.Request) *http.Request {
	if r.ContentLength == 0 {
		return r
	}
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(time.Second)) // Only test recorders have none.
	bare := *r
	bare.Body = http.NoBody
	bare.ContentLength = 0
	return &bare
}

// challenges spares a page's script the offer of basic auth, which would make the browser put up
// a dialog of its own.
func challenges(r *http.Request) []string {
	if r.Header.Get("Sec-Fetch-Dest") == "empty" {
		return []string{"Bearer"}
	}
	return []string{`Basic realm="Vouch"`, "Bearer"}
}

var credentialFor = map[Role]string{
	Read: "a read or admin token", Write: "a write token", Host: "a write or host token",
	Admin: "an admin token", Member: "a server's certificate",
	TeamRead: "a read or admin token", TeamWrite: "a write or host token", TeamAdmin: "an admin token",
}

// A verifier remembers good tokens, as a signature costs more than most requests.
type verifier struct {
	*Credentials
	mu    sync.RWMutex
	known map[[sha256.Size]byte]claims // by digest, so that the time of a lookup says nothing about a token
}

func (v *verifier) identify(r *http.Request) (Grant, error) {
	if r.TLS != nil && len(r.TLS.VerifiedChains) > 0 && isMember(r.TLS.VerifiedChains[0][0]) {
		return Grant{Role: Member}, nil
	}
	token := tokenOf(r)
	if token == "" {
		return Grant{}, errors.New("this needs a token; send it as a bearer token or as the password of basic auth, or give --credentials")
	}
	c, err := v.verify(token)
	now, sure := v.judgeTime()
	switch {
	case err != nil:
		return Grant{}, err
	case v.current().revoked[c.ID]:
		return Grant{}, fmt.Errorf("token %s has been revoked; get another from `vouch certs`", c.ID)
	case !sure:
		return Grant{}, errTimeUnknown
	case !now.Before(c.ExpiresAt.Time):
		return Grant{}, fmt.Errorf("token %s %w at %s; get another from `vouch certs --renew`", c.ID, ErrExpired, c.ExpiresAt.UTC().Format(time.RFC3339))
	}
	v.callers.saw(c)
	return c.grant(), nil
}

func (v *verifier) verify(token string) (c claims, err error) {
	digest := sha256.Sum256([]byte(token))
	v.mu.RLock()
	c, ok := v.known[digest]
	v.mu.RUnlock()
	if ok {
		return c, nil
	}
	if c, err = verifyToken(v.key, token); err != nil {
		return c, err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.known) == maxRemembered {
		clear(v.known)
	}
	v.known[digest] = c
	return c, nil
}

// tokenOf ignores the user name of basic auth.
func tokenOf(r *http.Request) string {
	if _, password, ok := r.BasicAuth(); ok {
		return password
	}
	if scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(token)
	}
	return ""
}
