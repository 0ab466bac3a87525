package identity

import "net/http"

// Shown returns whose credential a request has shown to Authenticate, even if that has expired or was revoked, and then why
// it has ended. The name is empty for a stranger, whose credential the authority has not signed. It checks no signature again.
func (c *Credentials) Shown(r *http.Request) (_ Holder, ended error) {
	m := c.current()
	if r.Header.Get("Authorization") != "" {
		token, _ := tokenIn(r)
		known, ok := m.tokens.Load(token)
		if !ok {
			return Holder{}, nil
		}
		shown := known.(claims)
		_, ended = m.admit(shown.Holder, shown.Expires)
		return shown.Holder, ended
	}
	if r.TLS == nil || !m.trusts(r.TLS.VerifiedChains) {
		return Holder{}, nil
	}
	holder, err := holderOf(r.TLS.PeerCertificates[0])
	if err != nil {
		return Holder{}, nil
	}
	_, ended = m.admit(holder, r.TLS.PeerCertificates[0].NotAfter)
	return holder, ended
}
