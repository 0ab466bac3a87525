package identity

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"
)

// A token is "keelson1.CLAIMS.SIGNATURE", signed by the authority. The prefix is the format's
// version, and it keeps the signed bytes apart from those of any certificate.
const (
	tokenPrefix   = "keelson1."
	maxTokenBytes = 1024
)

var tokenEncoding = base64.RawURLEncoding.Strict()

type claims struct {
	Holder
	Expires time.Time `json:"expires"`
}

// Token returns a bearer token for a client.
func (a *Authority) Token(h Holder, validFor time.Duration) (string, error) {
	if h.Role != "" {
		return "", errors.New("a node needs a certificate, not a token")
	}
	expires, err := a.expiry(h, validFor)
	if err != nil {
		return "", err
	}
	body, err := json.Marshal(claims{h, expires.UTC().Truncate(time.Second)})
	if err != nil {
		return "", err
	}
	signed := tokenPrefix + tokenEncoding.EncodeToString(body)
	digest := sha256.Sum256([]byte(signed))
	signature, err := ecdsa.SignASN1(rand.Reader, a.key, digest[:])
	return signed + "." + tokenEncoding.EncodeToString(signature), err
}

// verifyToken returns the claims of a token that one of the authorities signed, expired or not.
func verifyToken(token string, authorities []*x509.Certificate) (claims, error) {
	rest, known := strings.CutPrefix(token, tokenPrefix)
	encodedBody, encodedSignature, _ := strings.Cut(rest, ".")
	if !known || len(token) > maxTokenBytes || strings.ContainsAny(token, "\r\n") { // base64 would skip them
		return claims{}, errors.New("the token is not in a format that this version knows")
	}
	signature, err := tokenEncoding.DecodeString(encodedSignature)
	signs := func(ca *x509.Certificate) bool {
		return ca.CheckSignature(x509.ECDSAWithSHA256, []byte(tokenPrefix+encodedBody), signature) == nil
	}
	if err != nil || !slices.ContainsFunc(authorities, signs) {
		return claims{}, errors.New("the token is damaged, or was not signed by this cluster's authority")
	}
	body, err := tokenEncoding.DecodeString(encodedBody)
	if err != nil {
		return claims{}, err
	}
	var c claims
	if err := json.Unmarshal(body, &c); err != nil {
		return claims{}, err
	}
	return c, c.validate()
}
