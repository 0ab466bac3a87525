package identity

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"testing"
	"time"
)

func TestACertificateOfAnotherAuthorityWorksOrIsToldWhatItLacks(t *testing.T) {
	c, key := newCluster(t), must(rsa.GenerateKey(rand.Reader, 2048))
	own := c.writers(CAFile)
	company := &x509.Certificate{Subject: pkix.Name{CommonName: "Company"}, NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign}
	issue := func(template *x509.Certificate) string {
		return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: must(x509.CreateCertificate(rand.Reader, template, company, key.Public(), key))}))
	}
	c.write("writer", KeyFile, string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})))
	both := []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth}
	for _, test := range []struct {
		authorities, unit string
		usage             []x509.ExtKeyUsage
		advice            string
	}{
		{own, "writer", both, "put its authority in ca.crt"},
		{issue(company), "IT", both, "as OU just one of the roles"},
		{issue(company), "writer", both[1:], "must include clientAuth"},
		{issue(company) + own, "writer", both, ""},
	} {
		c.write("writer", CAFile, test.authorities)
		c.write("writer", CertFile, issue(&x509.Certificate{Subject: pkix.Name{CommonName: "w1", OrganizationalUnit: []string{test.unit}}, NotAfter: company.NotAfter, ExtKeyUsage: test.usage}))
		_, err := Load(c.path("writer"))
		c.expect(err, test.advice)
	}
	_, err := c.load("writer").Authenticate(bearing("Bearer " + must(c.Token(alice, time.Minute))))
	c.expect(err, "")
}
