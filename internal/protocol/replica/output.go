package replica

import (
	"errors"

	"tieline.dev/tieline/internal/protocol/machine"
	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/protocol/waits"
)

// ErrAgentsUnheard is the answer to a read that is [Output.Unvouched].
var ErrAgentsUnheard = errors.New("too few agents have been heard since the replicas started, and only they can show that the disks are not old")

// ErrRefusing is the answer to a read that is [Output.Noticed].
var ErrRefusing = errors.New("a refusal is waiting for the agents' confirmations, and the notice stands for it")

// Output is what one step asks of the node. Append and Repair, like Store, must
// be durable before anything is sent or served.
type Output struct {
	machine.Output
	Append []machine.Entry
	Newest *machine.Record // the last in Append, which must not be modified
	Repair []machine.Entry
	Jobs   []Job
	Read   uint64 // reads with tickets up to this may be served
	// Unvouched is a ticket up to which reads have passed the replicas' probe, but too few agents have been heard to say what is newest.
	Unvouched uint64
	// Noticed is one up to which reads may say what is in force, but not where history ends: the notice's refusal may be committed already.
	Noticed uint64
	// Accounts are of the intervals that it has just committed. They may be lost.
	Accounts []Account

	interval uint64 // the open one, which an event is about unless it names another
}

// An Account says whom the replica awaited in an interval.
type Account struct {
	Interval uint64 `json:"interval"`
	*waits.Account
}

// A Job is a machine.Job, and what it is for.
type Job struct {
	Task Task
	Run  machine.Job
}

// RunNow is that of machine.Job.
func (j Job) RunNow() { j.Run.RunNow() }

// A Task names a kind of job, for those who time a replica.
type Task string

const (
	Solving   Task = "solve"     // the leader's update
	Drafting  Task = "dispatch"  // making one, as the leader or beside it
	Checking  Task = "check"     // of the leader's round
	Screening Task = "screening" // ahead of a dispatch
	Surveying Task = "survey"    // of a new skeleton
	Trying    Task = "trial"     // no round waits for this
	Upkeep    Task = "upkeep"    // nor for this, which is of the ledger and the vaults
)

func (out *Output) start(task Task, jobs ...machine.Job) {
	for _, job := range jobs {
		out.Jobs = append(out.Jobs, Job{task, job})
	}
}

func (out *Output) event(e machine.Event) {
	if e.Interval == 0 {
		e.Interval = out.interval
	}
	out.Events = append(out.Events, e)
}

// reject notes something bad that proves nothing: it is counted and shown.
func (out *Output) reject(from pool.Party, err error) {
	if err != nil {
		out.event(machine.Event{Kind: machine.Rejected, Party: from, Detail: err.Error()})
	}
}
