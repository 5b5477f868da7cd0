package access

import (
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
)

// maxRemembered bounds the tokens whose signatures a port need not check again.
const maxRemembered = 200_000

// A Port is how a process is reached. With a certificate it speaks TLS and checks every request.
// Without one it checks nothing, and so stays on loopback unless it is Open.
type Port struct {
	Credentials *Credentials
	Open        bool
}

// Secure reports whether the port speaks TLS, without which nobody can show it a token.
func (p Port) Secure() bool { return p.Credentials != nil && len(p.Credentials.certs) > 0 }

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
	if err != nil || !p.Secure() {
		return listener, err
	}
	settings := &tls.Config{MinVersion: tls.VersionTLS12, Certificates: p.Credentials.certs}
	if p.Credentials.isMember() {
		settings.ClientAuth, settings.ClientCAs = tls.VerifyClientCertIfGiven, p.Credentials.roots
	}
	return tls.NewListener(listener, settings), nil
}

// Guard lets a request through to next, its body still unread, if its sender has the role that it
// needs. Otherwise refuse replies with a status and a reason.
func (p Port) Guard(next http.Handler, needs func(*http.Request) Role, refuse func(http.ResponseWriter, *http.Request, int, error)) http.Handler {
	if p.Credentials == nil {
		return next
	}
	identify := func(*http.Request) (Grant, error) { return p.Credentials.grant, nil } // Local senders act as the holder.
	if p.Secure() {
		identify = (&verifier{Credentials: p.Credentials, known: map[[sha256.Size]byte]Grant{}}).identify
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		grant, err := identify(r)
		switch need := needs(r); {
		case grant.Has(need):
			next.ServeHTTP(w, WithGrant(r, grant))
		case err != nil:
			w.Header()["Www-Authenticate"] = challenges(r)
			refuse(w, r, http.StatusUnauthorized, err)
		default:
			refuse(w, r, http.StatusForbidden, fmt.Errorf("this is a %s token, and the request needs %s", grant.Role, credentialFor[need]))
		}
	})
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
}

// A verifier remembers good tokens, as a signature costs more than most requests.
type verifier struct {
	*Credentials
	mu    sync.RWMutex
	known map[[sha256.Size]byte]Grant // by digest, so that the time of a lookup says nothing about a token
}

func (v *verifier) identify(r *http.Request) (Grant, error) {
	if r.TLS != nil && len(r.TLS.VerifiedChains) > 0 && isMember(r.TLS.VerifiedChains[0][0]) {
		return Grant{Role: Member}, nil
	}
	token := tokenOf(r)
	if token == "" {
		return Grant{}, errors.New("this needs a token; send it as a bearer token or as the password of basic auth, or give --credentials")
	}
	digest := sha256.Sum256([]byte(token))
	v.mu.RLock()
	grant, ok := v.known[digest]
	v.mu.RUnlock()
	if ok {
		return grant, nil
	}
	grant, id, err := verifyToken(v.key, token)
	if err != nil {
		return Grant{}, err
	}
	if slices.Contains(v.revoked, id) {
		return Grant{}, fmt.Errorf("token %s has been revoked; get another from `vouch certs`", id)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.known) == maxRemembered {
		clear(v.known)
	}
	v.known[digest] = grant
	return grant, nil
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
