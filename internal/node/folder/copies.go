package folder

import (
	"errors"
	"io/fs"
	"os"

	"tieline.dev/tieline/internal/protocol/pool"
)

// handoverFile asks the copy that runs in a folder to speak for its region.
const handoverFile = "handover"

// Copy is the party as its links and votes name it.
func (p *Party) Copy() pool.Party {
	if p.Site.Second {
		return pool.Standby(p.Config.Party.ID)
	}
	return p.Config.Party
}

// MakeSecondCopy is MakeStandby for a copy that runs beside the first, once the pool has adopted the enrolment that it returns.
func (p *Party) MakeSecondCopy(joined *pool.Pool, dir string) (*Enrolment, error) {
	listed := joined.Newest().Member(p.Config.Party)
	if listed == nil || p.Site.Second {
		return nil, errors.New("only the first copy of a member's agent can make its standby")
	}
	if err := p.copyTo(dir, Site{Second: true}); err != nil {
		return nil, err
	}
	m := *listed
	m.Standby = new(pool.StandbyKeys)
	secret := p.Keys.For(joined.Newest(), m.Party)
	if secret == nil {
		return nil, errors.New("the pool lists none of the folder's keys")
	}
	return p.enrol(joined.Founding.Name, m, secret)
}

// AskToSpeak leaves that request in the folder.
func (p *Party) AskToSpeak() error { return writeFile(p.Path(handoverFile), nil, public) }

// IsAskedToSpeak reports whether the request is there.
func (p *Party) IsAskedToSpeak() bool {
	_, err := os.Stat(p.Path(handoverFile))
	return err == nil
}

// NoteSpeaking removes it.
func (p *Party) NoteSpeaking() error {
	if err := os.Remove(p.Path(handoverFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
