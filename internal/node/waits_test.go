package node

import (
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tieline.dev/tieline/internal/lab/disktest"
	"tieline.dev/tieline/internal/lab/fakeclock"
	"tieline.dev/tieline/internal/node/disk"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/replica"
	"tieline.dev/tieline/internal/protocol/waits"
)

func TestALateAgentIsStillNamedAfterARestart(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		p := runningPool(t)
		p.save(1)
		inputs := noChanges()
		delete(inputs, 3)
		p.giveAtOnce(2, inputs)
		time.Sleep(4 * time.Second)
		check(<-p.put(3, 2, p.workload.Inputs(3, 2)))
		p.await(2)
		before := p.replicas[2].Waits(t.Context(), 2)
		if w := before[0].Account.Awaited[0]; w.Party != pool.Agent(3) || w.For != waits.Opening || w.LateMs < 3900 {
			t.Errorf("the longest wait is %+v", w)
		}
		p.stop(pool.Replica(2))
		p.save(3)
		p.start(pool.Replica(2))
		p.save(4)
		if after := p.replicas[2].Waits(t.Context(), 2); !reflect.DeepEqual(after, before) {
			t.Errorf("after the restart it says %+v", after)
		}
		if missed := p.replicas[2].Waits(t.Context(), 3)[0]; missed.Account != nil || missed.Missing == "" {
			t.Errorf("of an interval that it missed, it says %+v", missed)
		}
	})
}

func TestNoAccountIsShownForAnotherIntervalOrOnceDamaged(t *testing.T) {
	data := disktest.New()
	for _, n := range []uint64{5, 6, 5 + accountsKept} {
		check(writeAccount(data, replica.Account{Interval: n, Account: &waits.Account{ElapsedMs: int64(n)}}))
	}
	file := must(data.Open(accountsFile))
	if size := must(file.Size()); size != 7*accountSlotBytes {
		t.Errorf("the file has grown to %d bytes", size)
	}
	if a := readAccount(data, 5+accountsKept); a == nil || a.ElapsedMs != 5+accountsKept {
		t.Errorf("the newest is %+v", a)
	}
	digit := strings.LastIndex(string(disk.ReadUnchecked(data, accountsFile)), `:6,"steps"`) + 1
	must(file.WriteAt([]byte("9"), int64(digit)))
	for _, n := range []uint64{4, 5, 6, 7} {
		if a := readAccount(data, n); a != nil {
			t.Errorf("interval %d has %+v", n, a)
		}
	}
}

func TestTheLongestAccountFitsItsSlot(t *testing.T) {
	const year = 365 * 24 * 3600 * 1000
	wait := waits.Wait{Party: pool.Agent(math.MaxInt32), Ms: year, For: waits.Opening, LateMs: year, LeftOut: true}
	a := &waits.Account{
		ElapsedMs: year, MoreLate: pool.MaxAgents,
		Steps:   slices.Repeat([]waits.Spent{{Step: waits.Opening, Ms: year}}, 24),
		Awaited: slices.Repeat([]waits.Wait{wait}, waits.MostAgents+pool.MaxReplicas),
	}
	if err := writeAccount(disktest.New(), replica.Account{Interval: math.MaxInt64, Account: a}); err != nil {
		t.Error(err)
	}
}
