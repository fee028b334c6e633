package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/testnet"
)

// tcpPair returns the two ends of a loopback connection.
func tcpPair(t *testing.T) (near, far net.Conn) {
	n := testnet.New(t)
	l := n.Listener()
	defer l.Close()
	near, far = must(n.Dial(t.Context(), l.Addr().String())), must(l.Accept())
	t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

func TestAStrangerIsRefusedAndToldSo(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		near, far := tcpPair(t)
		accepted := make(chan error)
		go func() {
			_, err := Accept(t.Context(), far, serverSecret, only(clientSecret), Limits{})
			accepted <- err
		}()
		_, err := Client(t.Context(), near, strangerSecret, KeyOf(serverSecret), Limits{})
		wantError(t, err, ErrRefused)
		wantError(t, <-accepted, ErrWrongKey)
	})
}

func TestAnImpostorServerGetsNoSignature(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		near, far := tcpPair(t)
		dialled := make(chan error)
		go func() {
			_, err := Client(t.Context(), near, clientSecret, KeyOf(serverSecret), Limits{})
			dialled <- err
		}()
		Accept(t.Context(), far, strangerSecret, func(Key) bool { t.Error("the client proved its key"); return true }, Limits{})
		wantError(t, <-dialled, ErrWrongKey)
	})
}

// Each forgery is tried as a client and as a server. The first is none, and
// shows that the others fail for the reason that they name.
func TestForgedHandshakesFail(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		for name, forge := range map[string]func(*tls.Config){
			"none":               func(*tls.Config) {},
			"copied certificate": func(c *tls.Config) { c.Certificates[0].PrivateKey = strangerSecret },
			"no certificate":     func(c *tls.Config) { c.Certificates = nil },
			"TLS 1.2":            func(c *tls.Config) { c.MinVersion, c.MaxVersion = tls.VersionTLS12, tls.VersionTLS12 },
			"no protocol":        func(c *tls.Config) { c.NextProtos = nil },
			"member's certificate behind its own": func(c *tls.Config) {
				own := must(newConfig(strangerSecret)).Certificates[0]
				own.Certificate = append(own.Certificate, c.Certificates[0].Certificate[0])
				c.Certificates[0] = own
			},
		} {
			for _, forgerDials := range []bool{true, false} {
				near, far := tcpPair(t)
				config := must(newConfig(clientSecret))
				forge(config)
				go func() {
					forger := tls.Server(near, config)
					if forgerDials {
						near.Write(anyKnock())
						forger = tls.Client(near, config)
					} else {
						readKnock(near)
					}
					forger.Write(greeting{welcome: true}.encode())
					io.Copy(io.Discard, forger)
				}()
				var err error
				if forgerDials {
					_, err = Accept(t.Context(), far, serverSecret, only(clientSecret), Limits{})
				} else {
					_, err = Client(t.Context(), far, serverSecret, KeyOf(clientSecret), Limits{})
				}
				if (err == nil) != (name == "none") {
					t.Errorf("%s, forger dials %v: %v", name, forgerDials, err)
				}
			}
		}
	})
}

func anyKnock() []byte {
	k := newKnock(clientSecret, KeyOf(serverSecret), time.Now())
	return k[:]
}

func TestOtherProgramsAreCalledWhatTheyAre(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		web := script{says: strings.NewReader("HTTP/1.1 400 Bad Request\r\n\r\n")}
		_, err := Client(t.Context(), web, clientSecret, KeyOf(serverSecret), Limits{})
		wantError(t, err, ErrNotPeer)

		near, far := tcpPair(t)
		config := must(newConfig(serverSecret))
		config.NextProtos = []string{"h2"}
		go func() {
			readKnock(far)
			tls.Server(far, config).Handshake()
		}()
		_, err = Client(t.Context(), near, clientSecret, KeyOf(serverSecret), Limits{})
		wantError(t, err, ErrNotPeer)
	})
}

func TestAStrangerCannotMakeTheHandshakeBufferMuch(t *testing.T) {
	hello := slices.Concat(anyKnock(), []byte{22, 3, 1, 0x40, 0, 1, 0, 0xff, 0xff}, make([]byte, 1<<16))
	says := bytes.NewReader(hello)
	_, err := Accept(t.Context(), script{says: says}, serverSecret, only(clientSecret), Limits{})
	if wantError(t, err, ErrNotPeer); len(hello)-says.Len() > maxHandshakeBytes {
		t.Fatalf("read %d bytes", len(hello)-says.Len())
	}
}

func TestASilentConnectionIsDroppedAndALinkOutlivesItsHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server, _ := pair(t, Limits{})
		_, far := net.Pipe()
		_, err := Accept(t.Context(), far, serverSecret, only(clientSecret), Limits{})
		wantError(t, err, context.DeadlineExceeded)
		time.Sleep(handshakeTimeout)
		client.Send(nil)
		must(server.Receive())
	})
}

func FuzzGreetingHasOneEncoding(f *testing.F) {
	f.Add(greeting{welcome: true, idleTimeout: time.Second}.encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if g, err := readGreeting(bytes.NewReader(b)); err == nil && !bytes.HasPrefix(b, g.encode()) {
			t.Fatalf("%x reads as %v", b, g)
		}
	})
}
