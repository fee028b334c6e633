package proxy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/node/launch"
	"tieline.dev/tieline/internal/protocol/pool"
)

// RelayCommand is the hidden command of the program that calls ServeRelay.
const RelayCommand = "drill-relay"

const relayTimeout = time.Minute

// A Relay is a proxy in a process of its own, with no tap. A link costs a proxy
// two open files, so a pool of thousands of agents needs more than one.
type Relay struct {
	process *launch.Process
	conn    net.Conn

	mu      sync.Mutex
	answers *json.Decoder
}

// An order is what a relay is told. It answers each with its Traffic.
type order struct {
	Config     *Config      // in the first order only
	PoolDir    string       // if set, it reads the keys of Parties from there
	Parties    []pool.Party // the replicas, and the agents that it carries
	Conditions *Conditions
}

// StartRelay starts a relay for some parties of a whole-pool folder.
func StartRelay(spec launch.Spec, config Config, poolDir string, parties []pool.Party) (*Relay, error) {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, err
	}
	defer l.Close()
	spec.Args = []string{RelayCommand, l.Addr().String()}
	r := new(Relay)
	if r.process, err = launch.Start(spec); err != nil {
		return nil, err
	}
	_ = l.SetDeadline(time.Now().Add(relayTimeout)) // fails only if l is closed
	if r.conn, err = l.Accept(); err == nil {
		r.answers = json.NewDecoder(r.conn)
		_, err = r.tell(order{Config: &config, PoolDir: poolDir, Parties: parties})
	}
	if err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// ReloadKeys has the relay read the pool's folder again.
func (r *Relay) ReloadKeys(poolDir string) error {
	_, err := r.tell(order{PoolDir: poolDir})
	return err
}

// Set is Proxy.Set, and returns Proxy.Traffic. With nil it changes nothing.
func (r *Relay) Set(c *Conditions) (Traffic, error) { return r.tell(order{Conditions: c}) }

// Close ends the relay's process.
func (r *Relay) Close() {
	r.process.Kill()
	if r.conn != nil {
		r.conn.Close()
	}
}

func (r *Relay) tell(o order) (t Traffic, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err = errors.Join(r.conn.SetDeadline(time.Now().Add(relayTimeout)), json.NewEncoder(r.conn).Encode(o)); err == nil {
		err = r.answers.Decode(&t)
	}
	if err != nil {
		err = fmt.Errorf("%s does not answer (%s): %w", r.process.Spec.Name, r.process.LastWords(), err)
	}
	return t, err
}

// ServeRelay is a relay's process. It obeys the drill at address until that hangs up.
func ServeRelay(ctx context.Context, address string) error {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	orders := json.NewDecoder(conn)
	var first order
	if err := orders.Decode(&first); err != nil || first.Config == nil {
		return fmt.Errorf("%s is not a drill", address)
	}
	keys, err := readKeys(first.PoolDir, first.Parties)
	if err != nil {
		return err
	}
	p, err := Start(*first.Config, keys)
	if err != nil {
		return err
	}
	defer p.Close()
	for {
		var o order
		if err := json.NewEncoder(conn).Encode(p.Traffic()); err != nil {
			return err
		}
		if err := orders.Decode(&o); errors.Is(err, io.EOF) || ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		if o.PoolDir != "" {
			if keys, err = readKeys(o.PoolDir, first.Parties); err != nil {
				return err
			}
			p.SetKeys(keys)
		}
		if o.Conditions != nil {
			p.Set(o.Conditions)
		}
	}
}

func readKeys(poolDir string, parties []pool.Party) (*Keys, error) {
	p, err := folder.OpenPool(poolDir)
	if err != nil {
		return nil, err
	}
	keyrings := map[pool.Party]pool.Keyring{}
	for _, party := range parties {
		f, err := folder.Open(folder.Dir(poolDir, party))
		if err != nil {
			return nil, err
		}
		keyrings[party] = f.Keys
	}
	return NewKeys(p.Current(), keyrings), nil
}
