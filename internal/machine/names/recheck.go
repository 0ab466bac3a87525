package names

import (
	"crypto/tls"
	"time"
	"weak"
)

const recheckEvery = time.Second

// Recheck closes a connection once its configuration's VerifyConnection refuses it, as when the other end's certificate
// is revoked. Its owner may close it unannounced, so the checks end only once nothing else refers to it.
func Recheck(conn *tls.Conn, config *tls.Config) {
	if config.VerifyConnection != nil {
		recheckLater(weak.Make(conn), config.VerifyConnection)
	}
}

func recheckLater(held weak.Pointer[tls.Conn], verify func(tls.ConnectionState) error) {
	time.AfterFunc(recheckEvery, func() {
		switch conn := held.Value(); {
		case conn == nil:
		case verify(conn.ConnectionState()) != nil:
			conn.NetConn().Close()
		default:
			recheckLater(held, verify)
		}
	})
}
