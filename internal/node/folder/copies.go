package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"tieline.dev/tieline/internal/protocol/pool"
)

// handoverFile asks the copy that runs in a folder to speak for its region.
const handoverFile = "handover"

// Copy is the party as its links and votes name it.
func (p *Party) Copy() pool.Party {
	if p.Config.Standby {
		return pool.Standby(p.Config.Party.ID)
	}
	return p.Config.Party
}

// MakeStandby makes a copy that runs beside this one, once the pool has adopted the enrolment that it returns.
func (p *Party) MakeStandby(joined *pool.Pool, dir string) (*Enrolment, error) {
	if p.Config.Party.IsReplica() {
		return nil, errors.New("only an agent has a standby: the other replicas stand in for one that is lost")
	}
	if err := p.CheckFirstCopy(); err != nil {
		return nil, err
	}
	secret := p.Keys.For(joined.Newest(), p.Config.Party)
	if secret == nil {
		return nil, errors.New("the pool lists none of the folder's keys")
	}
	if err := p.makeCopy(joined, dir); err != nil {
		return nil, err
	}
	m := *joined.Newest().Member(p.Config.Party)
	m.Standby = new(pool.StandbyKeys)
	return p.enrol(joined.Founding.Name, m, secret)
}

// RemakeFirstCopy has a standby make a folder in place of a first copy that is lost. The pool need not be amended.
func (p *Party) RemakeFirstCopy(joined *pool.Pool, dir string) error {
	if !p.Config.Standby {
		return fmt.Errorf("%s is the first copy: only a standby can make that again", p.Dir)
	}
	return p.makeCopy(joined, dir)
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
