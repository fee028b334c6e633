package pool

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"tieline.dev/tieline/internal/wire"
)

// A Role is what a party does in the pool.
type Role uint8

const (
	ReplicaRole Role = iota + 1
	AgentRole
	StandbyRole // the second copy of a region's agent: see standby.go
)

// A Party is a replica, numbered from 1, or one copy of a region's agent.
type Party struct {
	Role Role
	ID   int
}

// Replica names the replica with this number.
func Replica(id int) Party { return Party{ReplicaRole, id} }

// Agent names the agent of a region.
func Agent(region int) Party { return Party{AgentRole, region} }

// Standby names the second copy of a region's agent.
func Standby(region int) Party { return Party{StandbyRole, region} }

// IsStandby reports whether p is such a copy.
func (p Party) IsStandby() bool { return p.Role == StandbyRole }

// Member is the party whose enrolment lists p, and that answers for what p signs.
func (p Party) Member() Party {
	if p.IsStandby() {
		return Agent(p.ID)
	}
	return p
}

// IsReplica reports whether p is a replica rather than an agent.
func (p Party) IsReplica() bool { return p.Role == ReplicaRole }

// Compare orders replicas before agents, and each by number.
func (p Party) Compare(q Party) int {
	return cmp.Or(cmp.Compare(p.Role, q.Role), cmp.Compare(p.ID, q.ID))
}

func (p Party) String() string {
	switch p.Role {
	case ReplicaRole:
		return "replica-" + strconv.Itoa(p.ID)
	case StandbyRole:
		return "standby-" + strconv.Itoa(p.ID)
	}
	return "agent-" + strconv.Itoa(p.ID)
}

// ParseParty reads "replica-N", "agent-N" or "standby-N".
func ParseParty(text string) (Party, error) {
	_, number, _ := strings.Cut(text, "-")
	if id, err := strconv.Atoi(number); err == nil && id > 0 {
		for _, p := range []Party{Replica(id), Agent(id), Standby(id)} {
			if p.String() == text {
				return p, nil
			}
		}
	}
	return Party{}, fmt.Errorf("%.40q is not a party: write replica-N or agent-N", text)
}

func (p Party) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

func (p *Party) UnmarshalText(text []byte) (err error) {
	*p, err = ParseParty(string(text))
	return err
}

func (p *Party) Code(c *wire.Coder) {
	wire.Uint(c, &p.Role)
	wire.Uint(c, &p.ID)
	if p.Role < ReplicaRole || p.Role > StandbyRole || p.ID == 0 {
		c.Fail("no such party")
	}
}
