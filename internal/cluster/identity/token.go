package identity

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/model"
)

// A token is "keelson1.CLAIMS.SIGNATURE", signed by the authority. The prefix is the format's
// version, and it keeps the signed bytes apart from those of any certificate. A token with a scope has a
// version of its own, so that a node which knows no scopes refuses it, and does not pass over the limit.
const (
	tokenPrefix       = "keelson1."
	scopedTokenPrefix = "keelson2."
	maxTokenBytes     = 4096
)

var tokenEncoding = base64.RawURLEncoding.Strict()

type claims struct {
	Holder
	Expires time.Time `json:"expires"`
	// body is the JSON that they were read from.
	body string
}

// Token returns a bearer token for a client.
func (a *Authority) Token(h Holder, validFor time.Duration) (string, error) {
	if h.Role != "" {
		return "", errors.New("a node needs a certificate, not a token")
	}
	if h.May(model.AdminRight) {
		return "", errors.New("the admin right needs a certificate, since any node that is shown a token can use it: use `keelson issue client NAME --right admin --out DIR`")
	}
	return a.token(h, validFor)
}

func (a *Authority) token(h Holder, validFor time.Duration) (string, error) {
	expires, err := a.expiry(h, validFor)
	if err != nil {
		return "", err
	}
	body, err := json.Marshal(claims{Holder: h, Expires: expires.UTC().Truncate(time.Second)})
	if err != nil {
		return "", err
	}
	prefix := tokenPrefix
	if !h.Scope.IsZero() {
		prefix = scopedTokenPrefix
	}
	signed := prefix + tokenEncoding.EncodeToString(body)
	digest := sha256.Sum256([]byte(signed))
	signature, err := ecdsa.SignASN1(rand.Reader, a.key, digest[:])
	token := signed + "." + tokenEncoding.EncodeToString(signature)
	if len(token) > maxTokenBytes {
		return "", fmt.Errorf("the token would take %d bytes, and the most is %d: name fewer tables, or their common beginning and a *", len(token), maxTokenBytes)
	}
	return token, err
}

// verifyToken returns the claims of a token that one of the authorities signed, expired or not.
func verifyToken(token string, authorities []*x509.Certificate) (claims, error) {
	version, rest, _ := strings.Cut(token, ".")
	prefix := version + "."
	known := prefix == tokenPrefix || prefix == scopedTokenPrefix
	encodedBody, encodedSignature, _ := strings.Cut(rest, ".")
	if !known || len(token) > maxTokenBytes || strings.ContainsAny(token, "\r\n") { // base64 would skip them
		return claims{}, errors.New("the token is not in a format that this version knows")
	}
	signature, err := tokenEncoding.DecodeString(encodedSignature)
	signs := func(ca *x509.Certificate) bool {
		return ca.CheckSignature(x509.ECDSAWithSHA256, []byte(prefix+encodedBody), signature) == nil
	}
	if err != nil || !slices.ContainsFunc(authorities, signs) {
		return claims{}, errors.New("the token is damaged, or was not signed by this cluster's authority")
	}
	body, err := tokenEncoding.DecodeString(encodedBody)
	if err != nil {
		return claims{}, err
	}
	c := claims{body: string(body)}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields() // It may be a limit.
	if err := decoder.Decode(&c); err != nil {
		return claims{}, fmt.Errorf("the token has a claim that this version does not know: %w", err)
	}
	if err := c.validate(); err != nil {
		return claims{}, err
	}
	if c.May(model.AdminRight) { // An earlier release has issued it. Its holder's points and dashboards go on working.
		c.Rights = []model.Right{model.ReadRight, model.IngestRight}
	}
	return c, nil
}
