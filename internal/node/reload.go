package node

import (
	"crypto/tls"
	"fmt"
	"sync"
	"sync/atomic"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/rights"
	"tieline.dev/tieline/internal/protocol/pool"
)

// secrets are the tokens and the certificate of a node's API, which its
// operator may replace while it runs.
type secrets struct {
	mu          sync.Mutex
	lists       []tokenList
	certified   *folder.Party // whose config names the certificate; nil for plain HTTP
	certificate atomic.Pointer[tls.Certificate]
}

// A tokenList has a party's tokens, and what they are read from.
type tokenList struct {
	tokens  *rights.Tokens
	party   *folder.Party
	pool    func() *pool.Pool
	replace replacer
}

// A replacer has some tokens follow a party's lists.
type replacer func(*rights.Tokens, rights.Grants)

// loadTokens returns a party's tokens, which reload keeps up to date.
func (s *secrets) loadTokens(p *folder.Party, in func() *pool.Pool) (*rights.Tokens, error) {
	return s.loadTokensWith(p, in, (*rights.Tokens).Replace)
}

func (s *secrets) loadTokensWith(p *folder.Party, in func() *pool.Pool, replace replacer) (*rights.Tokens, error) {
	grants, err := p.Grants()
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	tokens := rights.NewTokens(nil)
	replace(tokens, grants)
	tokens.Insist(p.InsistsOnTokens(in()))
	s.lists = append(s.lists, tokenList{tokens, p, in, replace})
	return tokens, nil
}

// loadCertificate returns the source of a party's certificate, which reload keeps up to date.
func (s *secrets) loadCertificate(p *folder.Party) (func() *tls.Certificate, error) {
	certificate, err := readCertificate(p)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.certified = p
	s.certificate.Store(certificate)
	return s.certificate.Load, nil
}

func readCertificate(p *folder.Party) (*tls.Certificate, error) {
	certFile, keyFile := p.Path(p.Config.TLSCert), p.Path(p.Config.TLSKey)
	certificate, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("tls_cert %s and tls_key %s must be a PEM certificate and its key: %w", certFile, keyFile, err)
	}
	return &certificate, nil
}

// Reload reads the API's tokens and certificate again. It reads every file
// before it uses any, so after an error all is as it was.
func (g *group) Reload() error { return g.secrets.reload() }

func (s *secrets) reload() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	read, insists := map[*rights.Tokens]rights.Grants{}, map[*rights.Tokens]bool{}
	for _, list := range s.lists {
		fresh, err := list.party.Reread()
		if err != nil {
			return err
		}
		insists[list.tokens] = fresh.InsistsOnTokens(list.pool())
		read[list.tokens], err = fresh.Grants()
		if err != nil {
			return err
		}
	}
	if s.certified != nil {
		certificate, err := readCertificate(s.certified)
		if err != nil {
			return err
		}
		s.certificate.Store(certificate)
	}
	for _, l := range s.lists {
		l.replace(l.tokens, read[l.tokens])
		l.tokens.Insist(insists[l.tokens])
	}
	return nil
}
