package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"

	"tieline.dev/tieline/internal/protocol/waits"
	"tieline.dev/tieline/internal/publish/document"
)

// A Word is what one replica says of the waits in an interval: a [WaitAccount], or why it has none.
type Word = waits.Word

// A WaitAccount says whom a replica awaited in an interval, for how long, and for what.
type WaitAccount = waits.Account

// A Wait is one party's entry in a [WaitAccount].
type Wait = waits.Wait

// mostWordBytes is several times the longest account.
const mostWordBytes = 16 << 10

// Waits asks every replica whom it awaited in a committed interval, and returns one word for each URL. It waits two seconds at most.
// Nothing signs an account, and a replica may lie in its own. Honest replicas' accounts differ, since each has links of its own.
func (c *Client) Waits(ctx context.Context, interval uint64) []Word {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	replicas := c.replicas()
	words := make([]Word, len(replicas))
	var wg sync.WaitGroup
	for i, r := range replicas {
		wg.Go(func() {
			word, err := c.word(ctx, r, interval)
			if err != nil {
				word = Word{Missing: whyNoWord(err)}
			}
			word.URL = r.url
			// A replica must not speak in another's name. One at a URL that the roster lacks can be known only by that URL.
			word.Replica = c.listedAt(r.url)
			words[i] = word
		})
	}
	wg.Wait()
	return words
}

func (c *Client) word(ctx context.Context, r replica, interval uint64) (Word, error) {
	body, _, err := c.doWithin(ctx, r, request{path: fmt.Sprintf("/v1/intervals/%d/waits", interval)}, mostWordBytes)
	if err != nil {
		return Word{}, err
	}
	var answer waits.Words
	if err := document.Parse(body, mostWordBytes, &answer); err != nil {
		return Word{}, err
	}
	if answer.Interval != interval || len(answer.Words) != 1 {
		return Word{}, errors.New("its answer is not one replica's word on that interval")
	}
	word := answer.Words[0]
	if word.Account == nil {
		return Word{Missing: fmt.Sprintf("it says %.200q", word.Missing)}, nil
	}
	return Word{Account: word.Account}, word.Account.Check()
}

func whyNoWord(err error) string {
	if network, unreachable := errors.AsType[*net.OpError](err); unreachable {
		return network.Err.Error()
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return "it does not answer"
	}
	if _, declined := errors.AsType[*statusError](err); declined {
		return "it says " + err.Error()
	}
	return fmt.Sprintf("its answer is bad: %.200q", err)
}

// listedAt is the number of the one replica whose API the roster has at a URL, or else 0.
func (c *Client) listedAt(url string) (number int) {
	for _, m := range c.pool.Load().Current().Replicas {
		if strings.TrimRight(m.API, "/") != url {
			continue
		}
		if number != 0 {
			return 0
		}
		number = m.Party.ID
	}
	return number
}
