package client_test

import (
	"bytes"
	"errors"
	"net/http"
	"testing"

	"tieline.dev/tieline/client"
	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/lab/testnet"
	"tieline.dev/tieline/internal/protocol/signed"
	"tieline.dev/tieline/internal/wire"
)

func TestAStatementTakesNoAlteredOrMisplacedEncoding(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := pooltest.New(4, 3)
		first, second := p.Save(), p.Save()
		altered := pooltest.Changed(first, func(o *signed.Outcome) { o.Parts[0].Outputs.Prices[1].LMP++ })
		for _, served := range []*signed.Outcome{first, second, first.Summary(), altered} {
			n := testnet.New(t)
			replica := n.Serve(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(wire.Encode(served)) }))
			c, err := client.New(client.Config{Pool: p.Pool.Marshal(), URLs: []string{replica}, HTTPClient: n.HTTP})
			if err != nil {
				t.Fatal(err)
			}
			_, err = c.Statement(t.Context(), 0, 1, 1)
			encoding, _ := c.Encoding(t.Context(), 1)
			if genuine := served == first; genuine != bytes.Equal(encoding, wire.Encode(served)) || genuine == errors.Is(err, client.ErrUnverified) {
				t.Errorf("an outcome that is genuine (%v) gives %v", genuine, err)
			}
		}
	})
}
