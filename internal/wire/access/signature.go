package access

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"strings"
)

// A signature has its server's certificate with it. So any node can check it, also once that server is gone and all disks are empty.

// Sign returns a server's signature under a text, in characters that fit a header.
func (c *Credentials) Sign(text string) string {
	cert := c.current().cert
	proof, _ := cert.PrivateKey.(crypto.Signer).Sign(rand.Reader, digestOf(text), crypto.SHA256) // Without one, nobody believes the text.
	return base64.RawURLEncoding.EncodeToString(proof) + "." + base64.RawURLEncoding.EncodeToString(cert.Leaf.Raw)
}

// MemberSigned reports whether one of the authority's servers has signed a text. Its certificate may have expired since.
func (c *Credentials) MemberSigned(text, signature string) bool {
	first, second, _ := strings.Cut(signature, ".")
	proof, _ := base64.RawURLEncoding.DecodeString(first) // What is damaged fails below.
	der, _ := base64.RawURLEncoding.DecodeString(second)
	cert, err := x509.ParseCertificate(der)
	if err != nil || !isMember(cert) {
		return false
	}
	_, err = cert.Verify(x509.VerifyOptions{Roots: c.roots, CurrentTime: cert.NotBefore})
	key, ok := cert.PublicKey.(*ecdsa.PublicKey)
	return err == nil && ok && ecdsa.VerifyASN1(key, digestOf(text), proof)
}

// digestOf keeps these signatures apart from those that the same key makes for TLS.
func digestOf(text string) []byte {
	digest := sha256.Sum256([]byte("signed by a Vouch server: " + text))
	return digest[:]
}
