package corrections

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/publish/document"
)

// InputsDir is in an agent's folder. It has the true inputs of each correction that the region has proposed, as an export.
const InputsDir = "corrections"

// InputsFile is where an agent with this folder looks for the inputs that open a commitment.
func InputsFile(folder string, commitment pool.Hash) string {
	return filepath.Join(folder, InputsDir, commitment.String()+".export")
}

// ReadInputs reads that file.
func ReadInputs(folder string, commitment pool.Hash) (*document.Bid, error) {
	data, err := os.ReadFile(InputsFile(folder, commitment))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("the true inputs are not in this folder: copy them to %s", InputsFile(folder, commitment))
	}
	if err != nil {
		return nil, err
	}
	return document.ParseInputs(data)
}

// Open reads an export as an auditor would.
func Open(export *document.Inputs) (*document.Bid, error) {
	data, err := json.Marshal(export)
	if err != nil {
		return nil, err
	}
	return document.ParseInputs(data)
}
