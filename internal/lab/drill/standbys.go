package drill

import (
	"context"
	"errors"
	"slices"

	"tieline.dev/tieline/internal/node/folder"
	"tieline.dev/tieline/internal/sleep"
)

// copies counts the agents and their standbys.
func (c *cluster) copies() int { return len(c.roster().Agents) + len(c.roster().Standbys) }

// handBack has every first copy speak, as 'tieline handover' does. A standby that started sooner may have claimed.
func (c *cluster) handBack(ctx context.Context) error {
	var asked []*folder.Party
	for _, m := range c.roster().Standbys {
		parties := c.hosts[m.Party.Member()].parties
		first := parties[slices.IndexFunc(parties, func(p *folder.Party) bool { return p.Copy() == m.Party.Member() })]
		if err := first.AskToSpeak(); err != nil {
			return err
		}
		asked = append(asked, first)
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for slices.ContainsFunc(asked, (*folder.Party).IsAskedToSpeak) {
		if !sleep.For(ctx, retryPause) {
			return errors.New("the pool did not become ready: a first copy has not come to speak")
		}
	}
	return nil
}
