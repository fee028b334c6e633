package admin

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"strings"

	"tieline.dev/tieline/internal/plaintext"
	"tieline.dev/tieline/internal/power/register"
)

// An Interview gets the answers that a model needs: from a file if one is named, and otherwise from the person at the terminal.
//
// The file has a line "subject = answer" for each, and comments that begin with #. Its answers go by the case's rows,
// so it begins with a digest of the model, and is refused for any other.
type Interview struct {
	File  string
	Given register.Answers // by flags
	In    io.Reader
	Out   io.Writer
}

const modelSubject = "model"

// Run asks until match has no question.
func (v *Interview) Run(model Model, match func(register.Answers) ([]register.Question, error)) error {
	text, _ := json.Marshal(model.Region) // a valid region has an encoding
	digest := fmt.Sprintf("%.8x", sha256.Sum256(text))
	answers, err := v.read(digest)
	if err != nil {
		return err
	}
	maps.Copy(answers, v.Given)
	lines := bufio.NewScanner(v.In)
	for {
		open, err := match(answers)
		if err != nil || len(open) == 0 {
			return err
		}
		if v.File != "" {
			return cmp.Or(v.append(digest, open), fmt.Errorf("%s open, so nothing was written: answer in %s, and run this again",
				Plural(len(open), "question is", "questions are"), v.File))
		}
		answer, answered := v.prompt(lines, open)
		if !answered {
			return fmt.Errorf("%s open, so nothing was written: answer at the prompt, or add --answers FILE to have them listed there",
				Plural(len(open), "question is", "questions are"))
		}
		answers[open[0].Subject] = answer // which may settle the others
	}
}

func (v *Interview) prompt(lines *bufio.Scanner, open []register.Question) (answer string, answered bool) {
	q := open[0]
	fmt.Fprintf(v.Out, "\n%s", describeQuestion(q, ""))
	for {
		fmt.Fprintf(v.Out, "%s (%d open) = ", q.Subject, len(open))
		if !lines.Scan() {
			fmt.Fprintln(v.Out)
			return "", false
		}
		if answer := strings.ToLower(strings.TrimSpace(lines.Text())); q.Takes(answer) {
			return answer, true
		}
	}
}

func describeQuestion(q register.Question, margin string) string {
	text := margin + q.Text + "\n"
	for _, c := range q.Choices {
		text += fmt.Sprintf("%s  %-10s %s\n", margin, c.Answer, c.Meaning)
	}
	return text
}

// entries reads the file. An answer that is still blank is empty.
func (v *Interview) entries() (register.Answers, error) {
	all := register.Answers{}
	text, err := plaintext.ReadFile(v.File)
	if v.File == "" || errors.Is(err, fs.ErrNotExist) {
		return all, nil
	}
	for i, line := range strings.Split(string(text), "\n") {
		line, _, _ = strings.Cut(line, "#")
		subject, answer, found := strings.Cut(strings.ToLower(line), "=")
		subject, answer = strings.Join(strings.Fields(subject), " "), strings.TrimSpace(answer)
		switch {
		case strings.TrimSpace(line) == "":
		case !found:
			return nil, fmt.Errorf(`%s, line %d: write "subject = answer", or begin a comment with #`, v.File, i+1)
		case all[subject] != "" && answer != "" && all[subject] != answer:
			return nil, fmt.Errorf("%s, line %d: %q has another answer above", v.File, i+1, subject)
		default:
			all[subject] = cmp.Or(answer, all[subject])
		}
	}
	return all, err
}

func (v *Interview) read(digest string) (register.Answers, error) {
	answers, err := v.entries()
	if err != nil {
		return nil, err
	}
	if of := answers[modelSubject]; of != "" && of != digest {
		return nil, fmt.Errorf("%s has the answers for another model, whose rows may differ: name a new file", v.File)
	}
	maps.DeleteFunc(answers, func(subject, answer string) bool { return subject == modelSubject || answer == "" })
	return answers, nil
}

// append adds to the file those questions that it does not list yet.
func (v *Interview) append(digest string, open []register.Question) error {
	listed, err := v.entries()
	if err != nil {
		return err
	}
	old, _ := plaintext.ReadFile(v.File) // it may not exist yet
	text := string(old)
	if listed[modelSubject] == "" {
		text = fmt.Sprintf("%s = %s\n%s", modelSubject, digest, text)
	}
	for _, q := range open {
		if _, isListed := listed[q.Subject]; !isListed {
			text += fmt.Sprintf("\n%s%s =\n", describeQuestion(q, "# "), q.Subject)
		}
	}
	return os.WriteFile(v.File, []byte(text), 0o600)
}
