package main

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/protocol/pool"
)

// certificatePEM is a certificate with this serial number, and its key.
func certificatePEM(serial int64) string {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	template := &x509.Certificate{SerialNumber: big.NewInt(serial)}
	certificate := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})) +
		string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))}))
}

func TestSIGHUPReloadsTokensAndCertificateOrNothing(t *testing.T) {
	t.Parallel()
	t.Run("agent", func(t *testing.T) { testReload(t, "agent", pool.Agent(1), "/v1/regions/1/stream") })
	t.Run("replica", func(t *testing.T) { testReload(t, "coordinator", pool.Replica(1), "/v1/status") })
}

// A reverse proxy that adds no header makes every stranger look like a user of the replica's own machine.
func TestOnceReadTokensAreSetALocalCallerNeedsOneToo(t *testing.T) {
	t.Parallel()
	const reader = "the-token-of-a-reader"
	p := newCrampedPool(t)
	party := must(folder.Open(folder.Dir(p.dir, pool.Replica(1))))
	write := func(name, text string) {
		if err := os.WriteFile(party.Path(name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	start := func() (*exec.Cmd, func()) {
		process := exec.CommandContext(p.ctx, "tieline", "coordinator", party.Dir)
		if err := process.Start(); err != nil {
			t.Fatal(err)
		}
		return process, func() { process.Process.Kill(); process.Wait() }
	}
	await := func(token string, status int) {
		t.Helper()
		p.retry("waiting for a status", func() error {
			req := must(http.NewRequestWithContext(p.ctx, "GET", "http://"+party.Config.API+"/v1/status", nil))
			req.Header.Set("Authorization", "Bearer "+token)
			resp, err := http.DefaultClient.Do(req)
			if err != nil {
				return err
			}
			resp.Body.Close()
			if resp.StatusCode != status {
				return fmt.Errorf("with the token %q the status is %d, want %d", token, resp.StatusCode, status)
			}
			return nil
		})
	}
	process, stop := start()
	defer func() { stop() }()
	await("", http.StatusOK)

	write("readers", reader)
	write(folder.ConfigFile, strings.Replace(string(must(os.ReadFile(party.Path(folder.ConfigFile)))), "{", `{"read_tokens": "readers",`, 1))
	process.Process.Signal(syscall.SIGHUP)
	await("", http.StatusUnauthorized)
	await(reader, http.StatusOK)

	// Withdrawing the last reader's token must not open the replica to all.
	stop()
	write("readers", "")
	_, stop = start()
	await(party.Token, http.StatusOK)
	await("", http.StatusUnauthorized)
}

func testReload(t *testing.T, command string, self pool.Party, path string) {
	const first, second = "the-first-of-two-tokens", "the-second-of-two-tokens"
	p := newCrampedPool(t)
	party := must(folder.Open(folder.Dir(p.dir, self)))
	write := func(name, text string) {
		if err := os.WriteFile(party.Path(name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	write("api.pem", certificatePEM(1))
	process := exec.CommandContext(p.ctx, "tieline", command, party.Dir, "--tls-cert", party.Path("api.pem"), "--tls-key", party.Path("api.pem"))
	log := must(os.Create(party.Path("log")))
	defer log.Close()
	process.Stderr = log
	if err := process.Start(); err != nil {
		t.Fatal(err)
	}
	defer process.Wait()
	defer process.Process.Kill()
	awaitLog := func(text string, times int) {
		p.retry("waiting for "+text, func() error {
			if all := must(os.ReadFile(log.Name())); bytes.Count(all, []byte(text)) < times {
				return fmt.Errorf("the log is:\n%s", all)
			}
			return nil
		})
	}
	hangUp := func(text string, times int) {
		process.Process.Signal(syscall.SIGHUP)
		awaitLog(text, times)
	}
	caller := &http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	expect := func(token string, status int, serial int64) io.Reader {
		t.Helper()
		req := must(http.NewRequestWithContext(p.ctx, "GET", "https://"+party.Config.API+path, nil))
		req.Host = "elsewhere.example" // a replica asks no token of its own machine
		req.Header.Set("Authorization", "Bearer "+token)
		resp := must(caller.Do(req))
		t.Cleanup(func() { resp.Body.Close() })
		if got := resp.TLS.PeerCertificates[0].SerialNumber.Int64(); resp.StatusCode != status || got != serial {
			t.Fatalf("status %d with certificate %d, want %d with %d", resp.StatusCode, got, status, serial)
		}
		return resp.Body
	}
	awaitLog("msg=started", 1)
	expect(first, http.StatusUnauthorized, 1)

	write("readers", first)
	write(folder.ConfigFile, strings.Replace(string(must(os.ReadFile(party.Path(folder.ConfigFile)))), "{", `{"read_tokens": "readers",`, 1))
	hangUp("reloaded", 1)
	stream := expect(first, http.StatusOK, 1)

	write("readers", second+"\nshort")
	write("api.pem", certificatePEM(2))
	hangUp("readers:2", 1)
	write("readers", second)
	write("api.pem", "half written")
	hangUp("api.pem must be a PEM", 1)
	expect(first, http.StatusOK, 1)
	expect(second, http.StatusUnauthorized, 1)

	write("api.pem", certificatePEM(2))
	hangUp("reloaded", 2)
	io.Copy(io.Discard, stream) // it ends, since its token is withdrawn
	expect(first, http.StatusUnauthorized, 2)
	expect(second, http.StatusOK, 2)
	expect(party.Token, http.StatusOK, 2)
}
