package access

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"slices"
	"strings"
)

// A token is four fields with dots between them, the last two in base64:
//
//	role . id . producer . signature of all before it
const (
	tokenFields   = 4
	maxTokenBytes = 4 << 10
)

var (
	tokenRoles = []Role{Read, Write, Host, Admin}
	encoding   = base64.RawURLEncoding

	errForeignToken = errors.New("the token was not made by this cluster's authority; get one from `vouch certs`")
)

// tokenDigest starts as no certificate does, so that neither's signature can pass for the other's.
func tokenDigest(claims string) []byte {
	sum := sha256.Sum256([]byte("vouch token\x00" + claims))
	return sum[:]
}

func signToken(key *ecdsa.PrivateKey, g Grant) (string, error) {
	claims := strings.Join([]string{string(g.Role), rand.Text()[:12], encoding.EncodeToString([]byte(g.Producer))}, ".")
	signature, err := ecdsa.SignASN1(rand.Reader, key, tokenDigest(claims))
	return claims + "." + encoding.EncodeToString(signature), err
}

func verifyToken(key *ecdsa.PublicKey, token string) (g Grant, id string, err error) {
	fields := strings.SplitN(token, ".", tokenFields)
	if len(token) > maxTokenBytes || len(fields) != tokenFields || !slices.Contains(tokenRoles, Role(fields[0])) {
		return g, "", errForeignToken
	}
	producer, badProducer := encoding.DecodeString(fields[2])
	signature, badSignature := encoding.DecodeString(fields[3])
	if badProducer != nil || badSignature != nil || !ecdsa.VerifyASN1(key, tokenDigest(strings.Join(fields[:3], ".")), signature) {
		return g, "", errForeignToken
	}
	return Grant{Role: Role(fields[0]), Producer: string(producer)}, fields[1], nil
}
