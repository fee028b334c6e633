package transport

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"tieline.dev/tieline/internal/sleep"
)

// Dial connects to a TCP address and makes a link of it, as Client does.
func Dial(ctx context.Context, addr string, self ed25519.PrivateKey, server Key, lim Limits) (*Link, error) {
	dialer := net.Dialer{Timeout: connectTimeout}
	raw, err := dialer.DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("cannot reach %s; check that it is running: %w", addr, err)
	}
	link, err := Client(ctx, raw, self, server, lim)
	if err != nil {
		return nil, fmt.Errorf("no link to %s: %w", addr, err)
	}
	return link, nil
}

// Maintain keeps one link to addr until ctx ends. It gives each link to handle,
// which should return when Receive fails; then it closes the link and dials
// again. onError, if not nil, hears of each dial that fails.
func Maintain(ctx context.Context, addr string, self Identity, server func() Key, lim Limits, handle func(*Link), onError func(error)) {
	for backoff := minBackoff; ctx.Err() == nil; backoff = min(2*backoff, maxBackoff) {
		link, err := Dial(ctx, addr, self(), server(), lim)
		if err == nil {
			started := time.Now()
			use(ctx, link, handle)
			// A peer that hangs up at once is no better than one that refuses.
			if time.Since(started) > maxBackoff {
				backoff = minBackoff
			}
		} else if onError != nil && ctx.Err() == nil {
			onError(err)
		}
		// The jitter spreads out those who lost the same peer at the same moment.
		sleep.For(ctx, backoff-rand.N(backoff/2))
	}
}

// use runs handle, and closes the link when it returns or ctx ends.
func use(ctx context.Context, link *Link, handle func(*Link)) {
	defer link.Close()
	defer context.AfterFunc(ctx, link.Close)()
	handle(link)
}
