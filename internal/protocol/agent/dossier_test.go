package agent

import (
	"slices"
	"testing"

	"tieline.dev/tieline/internal/lab/openbug"
	"tieline.dev/tieline/internal/protocol/limits"
	"tieline.dev/tieline/internal/protocol/message"
	"tieline.dev/tieline/internal/protocol/signed"
)

func (b *bench) shownHeaders() (list []signed.Header) {
	for _, m := range b.sent {
		if share, ok := m.(*message.Share); ok {
			list = append(list, share.Header)
		}
	}
	return list
}

func TestAHeaderOfAPastIntervalIsShownOnceAndOnlyIfItIsGenuine(t *testing.T) {
	b := ready(t)
	late, forged := b.update(), b.update(numbered(2))
	forged.Header.Signature[0]++
	b.commit(b.p.Refuse(1, "late"))
	if b.send(1, late, late, forged); !slices.Equal(b.shownHeaders(), []signed.Header{late.Header}) || !b.says("signature is not") {
		t.Errorf("the agent shows %v, and says %v", b.shownHeaders(), b.events)
	}
}

func TestAReplayOfOldHeadersNeitherFillsTheLineNorHidesAnothersLie(t *testing.T) {
	b := ready(t)
	lie := b.update()
	var replay []message.Message
	for round := range uint64(2 * limits.MaxShownPerSecond) {
		replay = append(replay, b.update(numbered(2+round)))
	}
	b.commit(b.p.Refuse(1, "late"))
	if b.send(2, replay...); len(b.shownHeaders()) > limits.MaxShownPerSecond {
		t.Errorf("the agent shows %d headers at once", len(b.shownHeaders()))
	}
	if b.send(1, lie); !slices.Contains(b.shownHeaders(), lie.Header) {
		t.Error("the lie is not shown")
	}
}

func TestAResultListsJustTheHeadersThatWereNotCertified(t *testing.T) {
	b := ready(t)
	lie := b.update(inTurn(2, 2))
	b.send(2, lie)
	if listed := b.close().run.Reports[0].Uncertified; !slices.Equal(listed, []signed.Header{lie.Header}) {
		t.Errorf("the result lists %v", listed)
	}
}

func TestAReportWithoutAResultListsNoHeaders(t *testing.T) {
	b := ready(t)
	b.send(2, b.update(inTurn(2, 2)))
	b.play()
	if rep := b.run.Reports[0]; rep.Result != nil || len(rep.Uncertified) > 0 {
		t.Errorf("the first answer has a result: %t; it lists %d headers", rep.Result != nil, len(rep.Uncertified))
	}
}

func TestAHeaderIsKeptUntilADispatchCoversTheRegion(t *testing.T) {
	for _, absent := range [][]int{nil, {1}} {
		b := readyWithout(t)
		lie := b.update(inTurn(2, 2))
		b.send(2, lie)
		b.commit(b.p.Save(absent...))
		b.restart()
		if shown := slices.Contains(b.shownHeaders(), lie.Header); shown != (absent != nil) {
			t.Errorf("with regions %v absent, the header is shown after a restart: %t", absent, shown)
		}
	}
}

func TestAResultListsALieThatIsBuriedUnderMoreHeaders(t *testing.T) {
	if openbug.Expect(t, `the result does not list the lie`) {
		return
	}
	b := ready(t)
	lie := b.update(inTurn(2, 2))
	b.send(2, lie)
	for k := range uint64(limits.UncertifiedReported) {
		b.send(2, b.update(inTurn(5+3*k, 2), numbered(2+k)))
	}
	for range limits.UncertifiedReported + 1 {
		b.play()
	}
	if !slices.Contains(b.close().run.Reports[0].Uncertified, lie.Header) {
		t.Error("the result does not list the lie")
	}
}
