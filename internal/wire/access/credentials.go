package access

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// The files of a holder's folder. Only the first is always there.
const (
	AuthorityFile = "ca.crt"
	TokenFile     = "token"
	CertFile      = "tls.crt"
	KeyFile       = "tls.key"
	RevokedFile   = "revoked" // the ids of tokens that this node refuses
)

// rereadAfter is how long what was read from a folder is believed. Reading it again, and not watching it, works
// alike for a file that is overwritten and for a Kubernetes secret, whose folder is swapped.
const rereadAfter = time.Second

// Credentials are one holder's. They follow the folder, so that a certificate or token can be replaced, and a token
// revoked, while the holder runs. Only the authority is fixed. Nil stands for having none: no TLS, and no checks.
type Credentials struct {
	dir   string
	roots *x509.CertPool
	key   *ecdsa.PublicKey // the authority's

	founded, loaded time.Time // when the authority was made, and when these were first read
	wallClock       func() time.Time
	cluster         atomic.Pointer[ClusterTime] // see FallBackOn
	now             func() time.Time            // the plausibleTime of these, or of those that they were made from

	latest  atomic.Pointer[contents]
	reading sync.Mutex // held by whoever reads the folder again
	callers callers
}

// contents are what a folder held at one time.
type contents struct {
	read    time.Time
	files   map[string][]byte
	token   string
	claims  claims           // the token's
	cert    *tls.Certificate // or nil
	revoked map[string]bool
}

// Load reads a holder's folder. Without a name it returns nil.
func Load(dir string) (*Credentials, error) {
	if dir == "" {
		return nil, nil
	}
	c := &Credentials{dir: dir, roots: x509.NewCertPool(), loaded: time.Now(), wallClock: time.Now}
	c.now = c.plausibleTime
	if err := c.load(); err != nil {
		return nil, fmt.Errorf("cannot use the credentials in %s (%w); give one holder's folder from `vouch certs`", dir, err)
	}
	return c, nil
}

func (c *Credentials) load() error {
	authority, err := readCertificate(filepath.Join(c.dir, AuthorityFile))
	if err != nil {
		return err
	}
	c.roots.AddCert(authority)
	c.founded = authority.NotBefore
	c.key, _ = authority.PublicKey.(*ecdsa.PublicKey)
	if c.key == nil {
		return fmt.Errorf("%s has no ECDSA key", AuthorityFile)
	}
	first := &contents{read: time.Now()}
	if first.files, err = readFiles(c.dir); err == nil {
		first.revoked, err = idsIn(first.files[RevokedFile]), c.parse(first)
	}
	c.latest.Store(first)
	return err
}

func readCertificate(path string) (*x509.Certificate, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, fmt.Errorf("%s is not PEM", path)
	}
	return x509.ParseCertificate(block.Bytes)
}

func readFiles(dir string) (files map[string][]byte, err error) {
	files = map[string][]byte{}
	for _, name := range []string{TokenFile, CertFile, KeyFile, RevokedFile} {
		if files[name], err = os.ReadFile(filepath.Join(dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return files, nil
}

func idsIn(list []byte) map[string]bool {
	ids := map[string]bool{}
	for id := range strings.FieldsSeq(string(list)) {
		ids[id] = true
	}
	return ids
}

// parse fills in the token and the certificate. A token that has expired will do: its collector then
// keeps its samples until it gets another.
func (c *Credentials) parse(in *contents) (err error) {
	in.token = strings.TrimSpace(string(in.files[TokenFile]))
	in.claims = claims{}
	in.cert = nil
	if in.token != "" {
		in.claims, err = verifyToken(c.key, in.token)
	} else if in.files[CertFile] == nil {
		err = errors.New("it has neither a token nor a certificate")
	}
	if err != nil || in.files[CertFile] == nil {
		return err
	}
	cert, err := tls.X509KeyPair(in.files[CertFile], in.files[KeyFile])
	if err == nil {
		at := time.Now()
		if c.latest.Load() == nil && at.Before(cert.Leaf.NotBefore) { // A renewal from the future must not replace what works.
			at = cert.Leaf.NotBefore
			slog.Warn("this machine's clock is before its certificate was made; correct that clock, or the one of the machine that made it", "folder", c.dir, "valid_from", at)
		}
		_, err = cert.Leaf.Verify(x509.VerifyOptions{Roots: c.roots, CurrentTime: at})
	}
	in.cert = &cert
	return err
}

// current returns what the folder has lately held. Only one caller at a time waits for the disk.
func (c *Credentials) current() *contents {
	if c.dir != "" && time.Since(c.latest.Load().read) > rereadAfter && c.reading.TryLock() {
		c.reread()
		c.reading.Unlock()
	}
	return c.latest.Load()
}

// reread keeps what it has in place of anything that is unusable, as a folder is while it is being copied. For the same
// reason, a token that has been seen revoked stays so.
func (c *Credentials) reread() {
	kept := *c.latest.Load()
	kept.read = time.Now()
	defer c.latest.Store(&kept)
	files, err := readFiles(c.dir)
	if err != nil || maps.EqualFunc(files, kept.files, bytes.Equal) {
		return
	}
	revoked := idsIn(files[RevokedFile])
	maps.Copy(revoked, kept.revoked)
	kept.files = files
	kept.revoked = revoked
	next := kept
	if err = c.parse(&next); err == nil && next.holder() != kept.holder() {
		err = errors.New("they are another holder's")
	}
	if err != nil {
		slog.Warn("cannot use the new credentials; keeping the old; copy this node's whole folder from `vouch certs` again", "folder", c.dir, "err", err)
		return
	}
	kept = next
}

// holder is what a renewal must leave as it is.
func (in *contents) holder() string {
	if in.cert == nil {
		return fmt.Sprint(in.claims.grant())
	}
	return fmt.Sprint(in.claims.grant(), in.cert.Leaf.Subject)
}

func (c *Credentials) certificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return c.current().cert, nil
}

// Expires is when the first of the holder's token and certificate does.
func (c *Credentials) Expires() time.Time {
	in := c.current()
	if in.cert == nil || in.token != "" && in.claims.ExpiresAt.Before(in.cert.Leaf.NotAfter) {
		return in.claims.ExpiresAt.Time
	}
	return in.cert.Leaf.NotAfter
}

// Export adds Expires, and that of its callers' tokens, to a node's metrics, unless it has no credentials.
func (c *Credentials) Export(to prometheus.Registerer) {
	if c != nil {
		to.MustRegister(&c.callers, prometheus.NewGaugeFunc(
			prometheus.GaugeOpts{Name: "vouch_credentials_expiry_timestamp_seconds", Help: "When this node's own token or certificate expires."},
			func() float64 { return float64(c.Expires().Unix()) }))
	}
}

// Scheme is how the holder's cluster is reached: "https://" or "http://".
func (c *Credentials) Scheme() string {
	if c == nil {
		return "http://"
	}
	return "https://"
}

// Grant is what the holder's token allows.
func (c *Credentials) Grant() Grant { return c.current().claims.grant() }

func isMember(cert *x509.Certificate) bool {
	return slices.Contains(cert.Subject.OrganizationalUnit, string(Member))
}

func (c *Credentials) isMember() bool {
	cert := c.latest.Load().cert
	return cert != nil && isMember(cert.Leaf)
}

// CheckMember explains why the holder cannot be the server that others reach at host, if it cannot.
// The host is "" for a server that is alone.
func (c *Credentials) CheckMember(host string) error {
	if c == nil {
		return nil
	}
	if !c.isMember() {
		return errors.New("the credentials are not a server's; give a folder from `vouch certs --servers`")
	}
	if err := c.current().cert.Leaf.VerifyHostname(host); err != nil && host != "" {
		return fmt.Errorf("the credentials are another server's (%w); give this server's own folder", err)
	}
	return nil
}

// WithMembers is the settings for either end of a connection whose other end must be a member.
// The authority's signature is not enough, since gateways have that too.
func (c *Credentials) WithMembers() *tls.Config {
	if c == nil {
		return nil
	}
	settings := &tls.Config{
		MinVersion: tls.VersionTLS13, RootCAs: c.roots, ClientCAs: c.roots, ClientAuth: tls.RequireAndVerifyClientCert, Time: c.now,
		VerifyConnection: func(s tls.ConnectionState) error {
			if len(s.PeerCertificates) == 0 || !isMember(s.PeerCertificates[0]) {
				return errors.New("the other end is not one of the cluster's servers")
			}
			return nil
		},
	}
	if c.isMember() {
		settings.GetCertificate = c.certificate
		settings.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.certificate(nil) }
	}
	return settings
}

// Transport makes base reach the cluster's servers as the holder. It takes base over.
func (c *Credentials) Transport(base *http.Transport) http.RoundTripper {
	if c == nil {
		return base
	}
	base.TLSClientConfig = c.WithMembers()
	base.ForceAttemptHTTP2 = false
	return &holder{base, c}
}

// Anonymous makes base reach the cluster's servers as nobody, for requests that bring a token of their
// own. It takes base over.
func (c *Credentials) Anonymous(base *http.Transport) http.RoundTripper {
	if c == nil {
		return base
	}
	return c.nobody().Transport(base)
}

func (c *Credentials) nobody() *Credentials {
	nobody := &Credentials{roots: c.roots, now: c.now}
	nobody.latest.Store(new(contents))
	return nobody
}

// AsNobody is the settings of Anonymous, for a connection of one's own.
func (c *Credentials) AsNobody() *tls.Config {
	if c == nil {
		return nil
	}
	return c.nobody().WithMembers()
}

// Client reaches the cluster's servers as the holder.
func (c *Credentials) Client() *http.Client {
	base := http.DefaultTransport.(*http.Transport).Clone()
	base.MaxIdleConnsPerHost, base.MaxIdleConns = 128, 0 // The default is 100 for all servers together.
	base.WriteBufferSize = 32 << 10                      // So a gateway's usual request is one write, and one packet where those are large.
	return &http.Client{Transport: c.Transport(base)}
}

// APIClient is Client for the public API. A gateway is the most exposed node, so unless it is trusted, it is shown only the tokens
// that it sees anyway: the read token, which Grafana sends it, and a team's, since a gateway is often all that a team can reach.
func (c *Credentials) APIClient(trustsGateways bool) *http.Client {
	client := c.Client()
	h, secure := client.Transport.(*holder)
	if !secure {
		return client
	}
	verifyMember := h.TLSClientConfig.VerifyConnection
	mayShowGateways := trustsGateways || c.Grant().Team() != "" || c.Grant().Role == Read
	h.TLSClientConfig.VerifyConnection = func(s tls.ConnectionState) error {
		if err := verifyMember(s); err != nil && !mayShowGateways {
			return fmt.Errorf("%w, and could keep this token; ask a server, or give --trust-gateway", err)
		}
		return nil
	}
	return client
}

type holder struct {
	*http.Transport
	credentials *Credentials
}

func (h *holder) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Scheme != "https" {
		if r.Body != nil {
			r.Body.Close()
		}
		return nil, errors.New("credentials are never sent in the clear; use an https:// URL")
	}
	if token := h.credentials.current().token; token != "" {
		r = r.Clone(r.Context())
		r.Header.Set("Authorization", "Bearer "+token)
	}
	return h.Transport.RoundTrip(r)
}
