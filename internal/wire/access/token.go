package access

import (
	"crypto/ecdsa"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

const maxTokenBytes = 4 << 10

var errForeignToken = errors.New("the token was not made by this cluster's authority, or was made by Vouch 0.1; get one from `vouch certs`")

// A token is a JSON Web Token that the authority has signed with ES256. A host's subject is its producer.
type claims struct {
	Role Role `json:"role"`
	jwt.RegisteredClaims
}

func (c claims) grant() Grant { return Grant{Role: c.Role, Producer: c.Subject} }

func signToken(key *ecdsa.PrivateKey, g Grant, expires time.Time) (string, error) {
	c := claims{g.Role, jwt.RegisteredClaims{ID: rand.Text()[:12], Subject: g.Producer, ExpiresAt: jwt.NewNumericDate(expires)}}
	return jwt.NewWithClaims(jwt.SigningMethodES256, c).SignedString(key)
}

var tokenParser = jwt.NewParser(jwt.WithValidMethods([]string{jwt.SigningMethodES256.Alg()}), jwt.WithoutClaimsValidation())

// verifyToken checks only what stays true, so that its result can be remembered. Expiry is for each request to check.
func verifyToken(key *ecdsa.PublicKey, token string) (c claims, _ error) {
	if len(token) > maxTokenBytes {
		return claims{}, errForeignToken
	}
	_, err := tokenParser.ParseWithClaims(token, &c, func(*jwt.Token) (any, error) { return key, nil })
	hasRole := slices.Contains([]Role{Read, Write, Host, Admin}, c.Role) || c.grant().Team() != ""
	if err != nil || c.ExpiresAt == nil || !hasRole {
		return claims{}, errForeignToken
	}
	return c, nil
}
