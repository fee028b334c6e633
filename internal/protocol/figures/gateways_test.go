package figures_test

import (
	"testing"

	"tieline.dev/tieline/internal/lab/pooltest"
	"tieline.dev/tieline/internal/protocol/figures"
)

func TestAWitnessSignsNoDispatchThatLacksAGateway(t *testing.T) {
	p := pooltest.New(4, 3)
	p.LoseGateway(1)
	run := p.Open().Finish()
	_, answers := run.Inputs()
	pooltest.WantError(t, figures.CheckDraft(run.Final().Draft, p.Pool, p.Pool.Current(), nil, nil, answers), "holds a gateway")
}
