package access

import (
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// The files of a holder's folder. Only the first is always there.
const (
	AuthorityFile = "ca.crt"
	TokenFile     = "token"
	CertFile      = "tls.crt"
	KeyFile       = "tls.key"
	RevokedFile   = "revoked" // the ids of tokens that this node refuses
)

// Credentials are one holder's. Nil stands for having none: no TLS, and no checks.
type Credentials struct {
	roots   *x509.CertPool
	key     *ecdsa.PublicKey // the authority's
	token   string
	grant   Grant             // the token's
	certs   []tls.Certificate // one or none
	revoked []string
}

// Load reads a holder's folder. Without a name it returns nil.
func Load(dir string) (*Credentials, error) {
	if dir == "" {
		return nil, nil
	}
	c, err := load(dir)
	if err != nil {
		return nil, fmt.Errorf("cannot use the credentials in %s (%w); give one holder's folder from `vouch certs`", dir, err)
	}
	return c, nil
}

func load(dir string) (*Credentials, error) {
	files := map[string][]byte{}
	for _, name := range []string{AuthorityFile, TokenFile, CertFile, KeyFile, RevokedFile} {
		var err error
		if files[name], err = os.ReadFile(filepath.Join(dir, name)); err != nil && (name == AuthorityFile || !errors.Is(err, fs.ErrNotExist)) {
			return nil, err
		}
	}
	block, _ := pem.Decode(files[AuthorityFile])
	if block == nil {
		return nil, fmt.Errorf("%s is not PEM", AuthorityFile)
	}
	authority, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil, err
	}
	c := &Credentials{roots: x509.NewCertPool(), token: strings.TrimSpace(string(files[TokenFile])), revoked: strings.Fields(string(files[RevokedFile]))}
	c.roots.AddCert(authority)
	if c.key, _ = authority.PublicKey.(*ecdsa.PublicKey); c.key == nil {
		return nil, fmt.Errorf("%s has no ECDSA key", AuthorityFile)
	}
	if c.token == "" && files[CertFile] == nil {
		return nil, errors.New("it has neither a token nor a certificate")
	}
	if c.token != "" {
		if c.grant, _, err = verifyToken(c.key, c.token); err != nil {
			return nil, err
		}
	}
	if files[CertFile] == nil {
		return c, nil
	}
	cert, err := tls.X509KeyPair(files[CertFile], files[KeyFile])
	if err == nil {
		_, err = cert.Leaf.Verify(x509.VerifyOptions{Roots: c.roots})
	}
	c.certs = []tls.Certificate{cert}
	return c, err
}

// Scheme is how the holder's cluster is reached: "https://" or "http://".
func (c *Credentials) Scheme() string {
	if c == nil {
		return "http://"
	}
	return "https://"
}

// Grant is what the holder's token allows.
func (c *Credentials) Grant() Grant { return c.grant }

func isMember(cert *x509.Certificate) bool {
	return slices.Contains(cert.Subject.OrganizationalUnit, string(Member))
}

func (c *Credentials) isMember() bool { return len(c.certs) > 0 && isMember(c.certs[0].Leaf) }

// CheckMember explains why the holder cannot be the server that others reach at host, if it cannot.
// The host is "" for a server that is alone.
func (c *Credentials) CheckMember(host string) error {
	if c == nil {
		return nil
	}
	if !c.isMember() {
		return errors.New("the credentials are not a server's; give a folder from `vouch certs --servers`")
	}
	if err := c.certs[0].Leaf.VerifyHostname(host); err != nil && host != "" {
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
		MinVersion: tls.VersionTLS13, RootCAs: c.roots, ClientCAs: c.roots, ClientAuth: tls.RequireAndVerifyClientCert,
		VerifyConnection: func(s tls.ConnectionState) error {
			if len(s.PeerCertificates) == 0 || !isMember(s.PeerCertificates[0]) {
				return errors.New("the other end is not one of the cluster's servers")
			}
			return nil
		},
	}
	if c.isMember() {
		settings.Certificates = c.certs
	}
	return settings
}

// Transport makes base reach the cluster's servers as the holder. It takes base over.
func (c *Credentials) Transport(base *http.Transport) http.RoundTripper {
	if c == nil {
		return base
	}
	base.TLSClientConfig, base.ForceAttemptHTTP2 = c.WithMembers(), false
	return &holder{base, c.token}
}

// Anonymous makes base reach the cluster's servers as nobody, for requests that bring a token of their
// own. It takes base over.
func (c *Credentials) Anonymous(base *http.Transport) http.RoundTripper {
	if c == nil {
		return base
	}
	return (&Credentials{roots: c.roots}).Transport(base)
}

// Client reaches the cluster's servers as the holder.
func (c *Credentials) Client() *http.Client {
	base := http.DefaultTransport.(*http.Transport).Clone()
	base.MaxIdleConnsPerHost = 64
	return &http.Client{Transport: c.Transport(base)}
}

type holder struct {
	*http.Transport
	token string
}

func (h *holder) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Scheme != "https" {
		if r.Body != nil {
			r.Body.Close()
		}
		return nil, errors.New("credentials are never sent in the clear; use an https:// URL")
	}
	if h.token != "" {
		r = r.Clone(r.Context())
		r.Header.Set("Authorization", "Bearer "+h.token)
	}
	return h.Transport.RoundTrip(r)
}
