package operator

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"

	"tieline.dev/tieline/internal/node/folder"
)

// ClientOf returns a client of the agent that runs from a folder, at a URL or else at the address in its config.
// It trusts the folder's own certificate, as well as the system's authorities.
func ClientOf(party *folder.Party, url string) (*Client, error) {
	config := &party.Config
	if config.Party.IsReplica() {
		return nil, fmt.Errorf("%s is a replica's folder, and only an agent knows its region's inputs", party.Dir)
	}
	if config.API == "" && url == "" {
		return nil, errors.New(`the agent's config.json has no "api", so give its URL`)
	}
	transport := &http.Transport{MaxIdleConnsPerHost: 16}
	c := &Client{URL: cmp.Or(url, "http://"+config.API), Region: config.Party.ID, Token: party.Token, HTTP: &http.Client{Transport: transport}}
	if config.TLSCert == "" {
		return c, nil
	}
	pem, errCert := os.ReadFile(party.Path(config.TLSCert))
	roots, errRoots := x509.SystemCertPool()
	if err := cmp.Or(errCert, errRoots); err != nil {
		return nil, err
	}
	roots.AppendCertsFromPEM(pem)
	c.URL, transport.TLSClientConfig = cmp.Or(url, "https://"+config.API), &tls.Config{RootCAs: roots}
	return c, nil
}
