package access

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	year = 365 * 24 * time.Hour
	// DefaultLife is long, since a credential that expires stops its holder, and it is the operator who renews them.
	DefaultLife, authorityLife = 5 * year, 20 * year
	// backdating allows for clocks that are behind.
	backdating = 24 * time.Hour
)

// A Holder is someone to make credentials for.
type Holder struct {
	Folder    string   // under the authority's
	Grant     Grant    // a Member's is shown by its certificate, and all others by a token
	Addresses []string // the host names and IP addresses at which it is reached, if it is
}

// ForServer is a member of the cluster.
func ForServer(name string, addresses ...string) Holder {
	return Holder{folder("servers", name), Grant{Role: Member}, addresses}
}

// ForGateway takes pushes over TLS, and writes them for any producer.
func ForGateway(name string, addresses ...string) Holder {
	return Holder{folder("gateways", name), Grant{Role: Write}, addresses}
}

// ForHost writes one producer.
func ForHost(producer string) Holder {
	return Holder{Folder: folder("hosts", producer), Grant: Grant{Role: Host, Producer: producer}}
}

// ForTeam is the holder of a team's token for Read, Write or Admin.
func ForTeam(name string, role Role) Holder {
	return Holder{Folder: filepath.Join(folder("teams", name), string(role)), Grant: Grant{Role: role.OfTeam(), Producer: name}}
}

// ForRole is the holder of the token for Read, Write or Admin.
func ForRole(role Role) Holder { return Holder{Folder: string(role), Grant: Grant{Role: role}} }

// folder keeps any name inside its parent.
func folder(parent, name string) string {
	name = url.PathEscape(name)
	if name == "" || name[0] == '.' {
		name = "%" + name
	}
	return filepath.Join(parent, name)
}

// An Authority makes credentials, in folders beside its own.
type Authority struct {
	Life time.Duration // of the tokens and certificates that it makes

	dir     string
	cert    *x509.Certificate
	key     *ecdsa.PrivateKey
	revoked []byte
}

const authorityFolder = "authority"

// OpenAuthority makes a new one if dir is empty. A second one would not know the first one's holders.
func OpenAuthority(dir string) (*Authority, error) {
	home := filepath.Join(dir, authorityFolder)
	if entries, _ := os.ReadDir(dir); len(entries) == 0 {
		files, err := newAuthority()
		if err == nil {
			err = writeFolder(home, files)
		}
		if err != nil {
			return nil, fmt.Errorf("cannot make %s: %w", home, err)
		}
	}
	pair, err := tls.LoadX509KeyPair(filepath.Join(home, AuthorityFile), filepath.Join(home, KeyFile))
	key, ok := pair.PrivateKey.(*ecdsa.PrivateKey)
	if !ok {
		return nil, errors.Join(fmt.Errorf("%s is not empty and has no usable authority; put that back, or choose another folder", dir), err)
	}
	files, err := readFiles(home)
	return &Authority{Life: DefaultLife, dir: dir, cert: pair.Leaf, key: key, revoked: files[RevokedFile]}, err
}

// Issue is [Authority.Issue] by the authority in dir.
func Issue(dir string, holders ...Holder) (made []string, err error) {
	a, err := OpenAuthority(dir)
	if err != nil {
		return nil, err
	}
	return a.Issue(holders...)
}

// Issue makes whatever is missing of a token for each of Read, Write and Admin, and of the holders' credentials.
// It returns the folders that it made.
func (a *Authority) Issue(holders ...Holder) (made []string, _ error) {
	for _, h := range append([]Holder{ForRole(Read), ForRole(Write), ForRole(Admin)}, holders...) {
		path := filepath.Join(a.dir, h.Folder)
		if _, err := os.Stat(path); err == nil {
			if err := a.checkAddresses(h); err != nil {
				return made, err
			}
			continue
		} else if err := a.write(h); err != nil {
			return made, err
		}
		made = append(made, path)
	}
	return made, nil
}

// checkAddresses fails if a holder's certificate exists, and lacks one of its addresses.
func (a *Authority) checkAddresses(h Holder) error {
	cert, err := readCertificate(filepath.Join(a.dir, h.Folder, CertFile))
	for _, address := range h.Addresses {
		if err == nil && !slices.Contains(cert.DNSNames, address) && cert.VerifyHostname(address) != nil {
			return fmt.Errorf("the certificate in %s is not for %s; add that address with: vouch certs --renew %s, and the same flags", filepath.Join(a.dir, h.Folder), address, h.Folder)
		}
	}
	return nil
}

func (a *Authority) write(h Holder) error {
	path := filepath.Join(a.dir, h.Folder)
	files, err := a.files(h)
	if err == nil {
		err = writeFolder(path, files)
	}
	if err != nil {
		return fmt.Errorf("cannot make %s: %w", path, err)
	}
	return nil
}

// Renew gives new keys, certificates and tokens to the holders whose folders match a pattern, such as hosts/*.
// The old ones stay good until they expire. A holder gains the addresses that it has in given. It keeps its own, at which it may still be running.
func (a *Authority) Renew(pattern string, given ...Holder) (renewed []string, _ error) {
	holders, err := a.holders(pattern)
	for _, h := range holders {
		for _, g := range given {
			if g.Folder == h.Folder {
				h.Addresses = slices.Compact(slices.Sorted(slices.Values(slices.Concat(h.Addresses, g.Addresses))))
			}
		}
		if err := a.write(h); err != nil {
			return renewed, err
		}
		renewed = append(renewed, filepath.Join(a.dir, h.Folder))
	}
	isWholeKind := pattern == "gateways/*" || pattern == "hosts/*" // A cluster need not have any.
	if err == nil && renewed == nil && !isWholeKind {
		err = fmt.Errorf("no holder's folder in %s matches %q; give one such as read, servers/a or hosts/*", a.dir, pattern)
	}
	return renewed, err
}

// holders works out from their folders who they are.
func (a *Authority) holders(pattern string) (all []Holder, _ error) {
	folders, err := fs.Glob(os.DirFS(a.dir), strings.TrimSuffix(pattern, "/"))
	for _, folder := range folders {
		parent, escaped := filepath.Split(folder)
		if escaped == "%" || strings.HasPrefix(escaped, "%.") {
			escaped = escaped[1:]
		}
		name, _ := url.PathUnescape(escaped)
		h := map[string]Holder{"servers/": ForServer(name), "gateways/": ForGateway(name), "hosts/": ForHost(name), "": ForRole(Role(name))}[parent]
		if strings.HasPrefix(parent, "teams/") && slices.Contains(TeamRoles, Role(name).OfTeam()) {
			h = ForTeam(filepath.Base(parent), Role(name))
		}
		if h.Folder != folder || parent == "" && !slices.Contains([]Role{Read, Write, Admin}, h.Grant.Role) {
			continue
		}
		if parent == "servers/" || parent == "gateways/" {
			cert, err := readCertificate(filepath.Join(a.dir, folder, CertFile))
			if err != nil {
				return nil, err
			}
			h.Addresses = cert.DNSNames
			for _, ip := range cert.IPAddresses {
				h.Addresses = append(h.Addresses, ip.String())
			}
		}
		all = append(all, h)
	}
	return all, err
}

// Revoke lists a token as revoked in the folder of each server and gateway, and in those that it makes later.
// It returns the files that it changed.
func (a *Authority) Revoke(token string) (changed []string, _ error) {
	c, err := verifyToken(&a.key.PublicKey, strings.TrimSpace(token))
	if err != nil {
		return nil, err
	}
	a.revoked = fmt.Appendln(a.revoked, c.ID)
	for _, pattern := range []string{authorityFolder, "servers/*", "gateways/*"} {
		folders, _ := fs.Glob(os.DirFS(a.dir), pattern) // The patterns are valid.
		for _, folder := range folders {
			if err := writeFolder(filepath.Join(a.dir, folder), map[string][]byte{RevokedFile: a.revoked}); err != nil {
				return changed, err
			}
			changed = append(changed, filepath.Join(a.dir, folder, RevokedFile))
		}
	}
	return changed, nil
}

func newAuthority() (map[string][]byte, error) {
	cert, key, err := certify(&x509.Certificate{
		Subject: pkix.Name{CommonName: "Vouch " + rand.Text()[:8]}, NotAfter: time.Now().Add(authorityLife),
		IsCA: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageDigitalSignature,
	}, nil, nil)
	return map[string][]byte{AuthorityFile: cert, KeyFile: key}, err
}

func (a *Authority) files(h Holder) (files map[string][]byte, err error) {
	authority, key, expires := a.cert, a.key, time.Now().Add(a.Life)
	files = map[string][]byte{AuthorityFile: asPEM("CERTIFICATE", authority.Raw)}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: filepath.Base(h.Folder)}, NotAfter: expires,
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	if h.Grant.Role == Member {
		template.Subject.OrganizationalUnit = []string{string(Member)}
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageClientAuth)
	} else {
		token, err := signToken(key, h.Grant, expires)
		if err != nil {
			return nil, err
		}
		files[TokenFile] = []byte(token + "\n")
	}
	for _, address := range h.Addresses {
		if ip := net.ParseIP(address); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, address)
		}
	}
	if len(h.Addresses) > 0 {
		files[CertFile], files[KeyFile], err = certify(template, authority, key)
		files[RevokedFile] = a.revoked
	}
	return files, err
}

// certify makes a key and its certificate, which signs itself if there is no authority.
func certify(template, authority *x509.Certificate, signer *ecdsa.PrivateKey) (certPEM, keyPEM []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if authority == nil {
		authority = template
		signer = key
	}
	template.NotBefore = time.Now().Add(-backdating)
	template.BasicConstraintsValid = true
	cert, err := x509.CreateCertificate(rand.Reader, template, authority, &key.PublicKey, signer)
	if err != nil {
		return nil, nil, err
	}
	der, err := x509.MarshalPKCS8PrivateKey(key)
	return asPEM("CERTIFICATE", cert), asPEM("PRIVATE KEY", der), err
}

func asPEM(kind string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})
}

// writeFolder writes for the owner alone. A new folder appears whole, and so does each file in one that exists.
func writeFolder(path string, files map[string][]byte) error {
	draft := path + "%new"
	err := os.MkdirAll(draft, 0o700)
	for name, content := range files {
		err = errors.Join(err, os.WriteFile(filepath.Join(draft, name), content, 0o600))
	}
	if err != nil {
		return err
	}
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return os.Rename(draft, path)
	}
	for name := range files {
		err = errors.Join(err, os.Rename(filepath.Join(draft, name), filepath.Join(path, name)))
	}
	return errors.Join(err, os.Remove(draft))
}
