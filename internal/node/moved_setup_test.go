package node

import (
	"context"
	"log/slog"
	"testing"

	"tieline.dev/tieline/internal/node/folder"
)

func (p *editedPool) takeOver() {
	p.stop(p.self)
	log := slog.New(slog.NewTextHandler(p.Output(), nil))
	p.agents[4] = must(TakeOver(context.Background(), p.party(p.self), Move{}, nil, log))
}

func TestATakeoverDoesNotBidAnEditThatTheAgentNeverRanOn(t *testing.T) {
	p := newEditedPool(t)
	p.startAll()
	p.expectBid(0)
	p.addLoad(5)
	p.takeOver()
	p.expectBid(0)
	p.restartAfter(func() { p.addLoad(2) })
	p.expectBid(2)
}

func TestAnEditThatNeverReachedTheVaultDoesNotOutrankAConfirmedOne(t *testing.T) {
	p := newEditedPool(t)
	p.startAll()
	p.expectBid(0)
	var restore func()
	p.restartAfter(func() { restore = p.copyFolder() }, func() { p.addLoad(5) })
	p.expectBid(5)
	p.restartAfter(restore, func() { // as a start leaves the folder, if its line stalls or its clock is ahead
		p.addLoad(1)
		party := p.party(p.self)
		_, lineage, err := party.Generation()
		check(err)
		const later = 1 << 60
		check(party.SaveLineage(later, lineage.Making(later)))
		check(party.SaveGeneration(later))
	})
	p.expectBid(5)
}

func TestAFolderIsAheadOfAVaultThatHasLostWrites(t *testing.T) {
	l := folder.Lineage{}.Making(10).Holding(10).Making(20).Holding(20).Making(40)
	if !l.Has(10) || !l.Away().Has(10) || l.Has(30) || l.Away().Has(20) {
		t.Errorf("%+v", l)
	}
}
