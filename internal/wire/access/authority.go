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
	"time"
)

const (
	year = 365 * 24 * time.Hour
	// Nothing renews a certificate, and one that expires stops its node, so they last long.
	authorityLife, certificateLife = 20 * year, 5 * year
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

// ForRole is the holder of the token for Read, Write or Admin.
func ForRole(role Role) Holder { return Holder{Folder: string(role), Grant: Grant{Role: role}} }

// folder keeps any name inside its parent.
func folder(parent, name string) string {
	if name = url.PathEscape(name); name == "" || name[0] == '.' {
		name = "%" + name
	}
	return filepath.Join(parent, name)
}

// Issue makes under dir whatever is missing of an authority, a token for each of Read, Write and
// Admin, and the holders' credentials. It returns the folders that it made.
func Issue(dir string, holders ...Holder) (made []string, err error) {
	fill := func(folder string, files func() (map[string][]byte, error)) error {
		path := filepath.Join(dir, folder)
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		content, err := files()
		if err == nil {
			err = writeFolder(path, content)
		}
		if err != nil {
			return fmt.Errorf("cannot make %s: %w", path, err)
		}
		made = append(made, path)
		return nil
	}
	home := filepath.Join(dir, "authority")
	if entries, _ := os.ReadDir(dir); len(entries) == 0 { // A second authority would not know the first one's holders.
		if err := fill(filepath.Base(home), newAuthority); err != nil {
			return made, err
		}
	}
	authority, err := tls.LoadX509KeyPair(filepath.Join(home, AuthorityFile), filepath.Join(home, KeyFile))
	key, ok := authority.PrivateKey.(*ecdsa.PrivateKey)
	if !ok {
		return made, errors.Join(fmt.Errorf("%s is not empty and has no usable authority; put that back, or choose another folder", dir), err)
	}
	for _, h := range append([]Holder{ForRole(Read), ForRole(Write), ForRole(Admin)}, holders...) {
		if err := fill(h.Folder, func() (map[string][]byte, error) { return h.files(authority.Leaf, key) }); err != nil {
			return made, err
		}
	}
	return made, nil
}

func newAuthority() (map[string][]byte, error) {
	cert, key, err := certify(&x509.Certificate{
		Subject: pkix.Name{CommonName: "Vouch " + rand.Text()[:8]}, NotAfter: time.Now().Add(authorityLife),
		IsCA: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageDigitalSignature,
	}, nil, nil)
	return map[string][]byte{AuthorityFile: cert, KeyFile: key}, err
}

func (h Holder) files(authority *x509.Certificate, key *ecdsa.PrivateKey) (files map[string][]byte, err error) {
	files = map[string][]byte{AuthorityFile: asPEM("CERTIFICATE", authority.Raw)}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: filepath.Base(h.Folder)}, NotAfter: time.Now().Add(certificateLife),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	if h.Grant.Role == Member {
		template.Subject.OrganizationalUnit = []string{string(Member)}
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageClientAuth)
	} else {
		token, err := signToken(key, h.Grant)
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
		authority, signer = template, key
	}
	template.NotBefore, template.BasicConstraintsValid = time.Now().Add(-backdating), true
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

// writeFolder makes a folder appear whole, for its owner alone.
func writeFolder(path string, files map[string][]byte) error {
	if err := os.MkdirAll(path+"%new", 0o700); err != nil {
		return err
	}
	for name, content := range files {
		if err := os.WriteFile(filepath.Join(path+"%new", name), content, 0o600); err != nil {
			return err
		}
	}
	return os.Rename(path+"%new", path)
}
